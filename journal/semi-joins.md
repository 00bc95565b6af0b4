# Semi and anti joins

`semiJoin` and `antiJoin` were added by someone who knew Spark and had not seen this code. That made them a test of the claim that a new operator touches only
an operator, a plan rule, the API and the test kit. This page has the design, and then what the test found.

## The design

Suppose that 400,000 links point to one missing page. When the page arrives, all of them must leave the anti join. When a second page with that URL arrives, nothing may happen.

So the right side is sent as bare keys. Equal rows add up, and the one saved row of a key has the count as its weight. The left rows are read only if that weight leaves or reaches zero.
What remained to choose was where this rule runs. We built four ways, and ran an anti join of 600,000 left rows (400,000 under one key, the rest under 100,000 keys) with 500,000 right rows under 50,000 keys, on 64 partitions.
The machine was busy, so we counted rows and bytes, and took no times.

| way | saved by the steps | stages of the first run | longest pass when the hot key gets its first partner | and its second |
| --- | --- | --- | --- | --- |
| `leftJoin` and a filter, as a job had to before | 8.8 MB | 8 | 12,998 rows, in each bucket | 6,499 |
| reduce the right side to its keys, then the same | 4.9 MB | 9 | 12,998, in each bucket | 0 |
| an operator of its own, like `Zip` | 3.0 MB | 6 | 400,000, in one task | 0 |
| **the join's three operators, with another delta rule** | 4.5 MB | 8 | 6,499, in each bucket | 0 |

The operator of its own is the smallest and has the fewest stages, but it keeps a hot key in one task. The architecture promises that only `reduceWhole` does so, and a popular missing page is the ordinary case for an anti join.
To give it a skew path would have been to write `BucketRouter` again. The second way needs no change to the engine, but it has one more shuffle, saves each right key twice, and shows in `explain` as two steps of other kinds.

So `Join`, `BucketRouter` and `BucketJoin` now take a `JoinType`, which gives them a `Matcher`: `JoinMatcher` as before, or `SemiJoinMatcher`. Three things in them did not suit a count:

- **The larger side of a hot key is split, and sizes are weights.** A count of a million would have been the "big" side, and the left rows would have been copied to every bucket. A semi join always splits the left.
  That is also needed for exactness, since each bucket must see the whole count and only its share of the left rows.
- **A sender that sees a key often makes it hot,** which moves its saved rows. Many new partners would thus have read the left rows. The right side goes straight to the owning partition; its rows add up before they are sent.
- **After a costly pass, the key's next change moves it to the buckets.** For a semi join that waits if the change only moves a count that stays above zero. A change to one left row does still pay for the move, once, as in other joins.

Smaller choices:

- A `Node.SemiJoin`, and not two more `JoinKind`s as in Spark. `Node.Join` needs a codec for the right rows and a function of pairs, and both would have been dummies. Now the right rows need no codec.
- Whether it is a semi or an anti join is the node's `finisher`, so a job that turns one into the other replays the step and does not rebuild it.
- A new `Operator.Kind`, because what `explain` says of a join ("one row for each partner", "reduce that side first") would be false.
- There is no condition besides equal keys, as Spark allows. That would need the right rows, and not their count.
- `STATE_FORMAT` stays, as no existing job's plan or state changes.

What it still costs: each change to a hot key's count is a row and a lookup in each bucket, and such a job's runs are sized for the buckets' bytes, as for other joins. Like them, it does not prefetch on a cold cache.

## What had to be touched

**Nothing in `engine.run` or `lifecycle`,** and nothing in the Spark runner, the protocol or the command line. The audit, `verify`, signatures, backfill and `explain` all worked the first time.
The rejected operator of its own tests the claim more directly. It followed [the six steps](../CONTRIBUTING.md#adding-an-operator), took about 20 lines besides the delta rule, and passed 39 seeds each of the random pipelines and edits at once.

| files | why | expected? |
| --- | --- | --- |
| `Groups`, `Node` | the two methods, and their node | yes |
| `Rows` | the result has the left rows' class, which had no accessor | a detail |
| `SemiJoinMatcher` | the delta rule | yes |
| `JoinRule`, `Planner` | the rule, which shares the wiring of the three operators | yes |
| `Operator` | a `Kind`, with its two sentences for `explain` | no: the steps do not name it |
| `Join`, `BucketJoin`, `BucketRouter`, `HotKeyStats`, `JoinMatcher`, the package's comment; new `JoinType` and `Matcher` | to reuse the handling of hot keys | no |
| `Rerun`, `RandomJob`, `EditedJob` | the plain meaning, and random coverage | yes |
| `RandomPipelinesTest`, `RandomEditsTest`, `PlanRulesTest` | their lists of the kinds and rules that the seeds must reach | no |
| `AuditedStateTest`; new `SemiJoinTest` and `SemiJoinIT` | lost state is refused; meaning and cost; Spark | yes |
| the architecture, `changing-a-job.md`, the page on Z-sets, the changelog, the journal's index | documentation | yes |

So the claim holds for the run. It does not hold for hot keys: their handling belongs to the join's operators, or to the reducers', and a new operator gets none.

## Found out the hard way

- **A new case in `RandomJob`'s switch gives every seed another pipeline,** in over a dozen test classes. `KeptVersionsTest` then failed on one seed, not on an answer, but on its check that clean-up had freed an old version's files.
  We left that test alone, and draw the semi joins after all other steps. The price is that only one step follows a semi join there, and never `totals`. `EditedJob` puts them anywhere, so its seeds did change.
  [The cause was found later](bugs/empty-tables-keep-old-state.md), and some seeds now draw them anywhere.
- **`PlanRulesTest` lists every rule by name.** Only its failure told us.
- **`Signatures` compares a `finisher` with the node's own components, by identity.** One that lies deeper is silently ignored. That is the safe direction, but our first planted bug in the signature therefore planted nothing.
- **The three points above about hot keys** are in no page. They came from reading `Join` line by line.
- **`-Dseeds=4000`, as the rules ask, also multiplies a test that runs its seeds one after another** (`soDoesEveryVersionWhoseRunStartedAgain`). On a busy machine, 1,000 seeds had not ended after 13 minutes, and we stopped them.

## What misled

- "`Zip` is a short example to copy." It is, but it is the one keyed operator that cannot have a hot key, and the six steps never mention skew. Who follows them breaks "hot keys need no hint" without being told.
  Its `WITH_SENDERS` placement must not be copied either. The steps now point to `SemiJoinMatcher` for joins.
- "Its signature and its entry in `explain` follow from that." The cost and the advice come from the closed enum `Operator.Kind`.
- `Rerun.evaluate` ends in a cast to `Zip`, so a node that it does not know would fail as a `ClassCastException` about zips.
- `Node.finisher` was documented as a function, though any component will do. `HotKeyStats.plus` also chose the big side; that is now `rebalanced`.
- "Rows" in `HotKeyStats` and in `explain`'s hot keys are weights. For a semi join they include the count of partners.
- "Document it where joins are documented" has no good answer: no page describes the API's steps. `leftJoin` and `outerJoin` appear only in the Javadoc, so the example went into the architecture.

## Planted bugs

| the bug | caught by |
| --- | --- |
| a key that flips retracts its rows' new weights, and not their old | `SemiJoinTest`, 29 of 79 random pipelines, 25 of 40 random edits |
| the right side may be the one that is split | `SemiJoinTest`, 1 of 79 random pipelines |
| a change of the count alone moves the key to the buckets | `SemiJoinTest` alone, as the answers stay right |
| the right side is left out of the signature | 5 of 40 random edits |

Without a planted bug, 600 seeds each of two tests of the random pipelines pass, and 400 of the random edits. The 4,000 that the rules ask for were not run.

## An independent review

It found no wrong answer, and stores of the existing jobs keep their digests. It changed the tests and the recipe:

- **Semi joins now have seeds of their own, the negative ones.** Drawn last, they kept each seed's other steps, but they still changed half of the fault tests' cases: a crash strikes at the n-th call to storage, and damage hits a drawn file.
  Every former seed of `RandomJob` now gives its former pipeline, and the fault tests run half as many seeds again with semi joins. `RandomEditsTest` runs 48 seeds instead of 40, as a sixth of its steps are now semi joins.
- **The bug that splits the right side** needs a hot key whose count outweighs its left rows. Repeating the right rows was not enough (0 of 39 pipelines caught it), as 120 items seldom make a key hot.
  With twelve different left rows for each item as well, 12 of 80 do.
- **One of the new seeds, -4, failed `FaultyRunnerTest`:** a block was delivered twice, and the run was not refused. Its change had fanned out, so it had dropped that work and started again, and its tables were exact.
  The test assumed that a run has one start. It now delivers the block twice in the new start too, and still demands the refusal.
- **The six steps** now say first that a new operator gets no handling of hot keys.
