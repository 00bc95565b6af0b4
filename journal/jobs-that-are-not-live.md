# A job that is not live

**Partly replaced** by [Only the live job judges](live-fields.md).

An independent review found six ways in which a job that was building, failed, cancelled or retired harmed the live one. Two of them gave wrong tables:
a new delete marker turned deletes into upserts, and an upgrade made a cancelled job live. Three fixes needed a design.

## Retiring a schema version

A job declared `Optional<Long> lang` for a member that was a string. Its deployment was cancelled before any batch was accepted. Batches were still refused,
and so was the corrected job, for good. To drop the version, we must know that no batch has it and that none will, but schemas and batches are in different logs.

| option | why not |
| --- | --- |
| Keep the retired versions in each entry of the batch log | One commit decides, but the schemas must follow in a second one. After a crash in between, writers parse in a version that the log refuses, so every writer needs a repair step. It also changes the format of the busiest log. |
| Mark the version as closing, write a barrier entry, search, then finish | Writers must read the deployment log for each slot that they try, and a crash leaves the version half closed. |
| Fence all uploads that began before now | Upload numbers come from clocks, so a writer whose clock is ahead gets through. It also refuses every staged upload at every `cancel`. |
| A writer marks the version as used before its batch | One commit, and safe. But a writer that dies after its mark keeps the version for good, though no batch has it. |
| **A writer claims the version with its upload's number** | Chosen. It is the last option made exact: the fence that clean-up already has can void a claim. |

We compared these on paper and built only the last, since they differ in what a crash leaves and not in speed. It costs two commits to the deployment log for the first batch of a version,
and one for each upload that overlaps that batch. [The store's page](../docs/internals/store.md) has the protocol. `model/schemas.pml` finds a counterexample for each of
five changes: no claim, one claim for all writers, no fence, the search before the fence, and an unconditional commit. `RetirementEveryStepIT` fails on the real code without the claim, the fence or the search.

Only the newest versions can be retired. A batch stores each record in the oldest version that can hold it, so a version may have records though no batch was parsed in it.

A version that has a batch stays the one for new batches after its job fails. We could go back to the live job's schema, but that would silently drop a field which producers are sending,
and which the corrected job was promised. Keeping it can only refuse a batch, which is seen, and deploying the live job again ends it.

**What is left.** A job can go live just after it was cancelled. If a third job has meanwhile given its field another type, and a batch has that, its runs fail until the third job is live.
Nothing wrong is published: a record that does not convert fails the run, and so does a key that differs.

The first version searched all receipts, so that it could also retire the versions of a release that makes no claims. An independent review pointed out that a writer of that release could
still commit after the search. Those versions now stay, and the search is made only after an open claim.

## Borrowing an input without its job

The old job stores the batches of a new job's input. It used to load the new job for the declaration, and so built each record with that job's constructor. To skip the constructor alone
would have left `define` and the static initializers, which may also throw or fill the heap. The store already records each input's format, so a borrowed input is now only a name, a shape and a key.

## Unloading

The cache of jobs was emptied when it had more than eight. A smaller limit cannot know which job is the retired one, and soft references would keep dead jobs until the heap is full.
Now a process holds the jobs whose deployments are live or building, and refers to the others weakly, so that a `verify` under way shares one copy. An executor does not read the deployments,
so each task names the jobs that its driver holds. On a cluster of one worker, the leader and the executor each had one job's class loader after each of four deployments, and after a `verify` of the first job and one more run.

The review also gave the job a static `ThreadLocal`, as Jackson and jsoup have. A server with 1 GiB and a table of 140 MiB then ran out of heap at the fifth deployment, because the task threads kept every class loader,
and each loader kept its job. A loader now refers to its job softly, and the local task threads are replaced when the job changes. To clear another thread's locals would need `--add-opens`.

## Reading a line for two jobs

Lines were read by the newest job, and only checked by the live one. Trials found that this changed the live job's order, letter case and fields. The options were compared on paper.

| option | why not |
| --- | --- |
| Refuse such a deployment | To respell a field or to add an order is sound use. |
| Refuse each line that the two jobs read differently | With two orders that is every line, so producers would stop for the whole build. |
| Keep each job's own records | Doubles the input, and the catch-up rests on both jobs having the same records. |
| **The live job reads; a waiting job adds its fields and checks** | Chosen. The new job already lives with records from before its deployment. |

`RandomDeploymentsTest` compares a store that gets deployments with one that gets none.

**What is left.** A failed job's field can still refuse a batch, as described above. That is seen, and changes no row.
