# Rollbacks

In 0.1 a mistaken `--snapshot --confirm` could only be undone by finding the data again, although the store still had it in an earlier version.
A rollback had to be an ordinary entry of the batch log, so that every version still equals a from-scratch run over the input that it names.
That left two decisions. In both, only the chosen option was built: the others lost on reasoning, not on measurements.

## Keeping the earlier version until the rollback is published

The pin belongs in the upkeep log and the batch in the batch log, and no commit spans both.

| option | verdict |
| --- | --- |
| a pin with a lease | A rollback may stay pending for days while the job fails. Once the lease ran out, an accepted batch could never be published |
| the cleaner reads the pending batches | It can read them, sleep while a rollback is accepted, and then move the fence |
| a pin without an end, which the run removes | A crash between the pin and the batch stops clean-up for ever. Ending such pins by the upload fence would take a day, and tie two protocols together |
| **a hold that ends at a place in the batch log** | Chosen. The log refuses the rollback beyond that place, so the cleaner needs only the published input version, which it reads anyway |

The limit on the place also gives the check for `--confirm` at the rollback's real position: an unconfirmed one must directly follow a published
input version. `model/rollbacks.pml` is safe in 4.8 million states, and has a counterexample for each of four safeguards. With four batches and three
versions it was also safe, in 61 million states, which takes too long to keep.

A confirmed rollback races with other batches for its place. At first it asked for one place, and for four times as many after each lost try.
Our first test of that let another process commit every 6 storage steps on average, and failed. At that rate an ordinary `submit` never gets in either, so
we halved the rate and concluded that the hold was not to blame. An independent review showed that this was only half true. These are the storage steps
that each request took, on four seeds, with a limit of 2,000:

| another commit every | `submit` | rollback, starting with one place |
| --- | --- | --- |
| 6.5 or 7.5 steps | never | never |
| 8.5 steps | 396, 158, never, 1,266 | 1,130, 310, never, 1,786 |
| 12.5 steps | 164, 92, 70, 112 | 297, 387, 308, 191 |

The rollback spent the gaps that a `submit` would have used on replacing its hold, and its version was not held between tries. Now it starts with 4,096 places,
and a test at the original rate requires it to get in during any single pause that is enough for a `submit`. The price is that the hold of a request that died
lasts longer, which in a quiet store could be months. So the cleaner does use the upload fence after all, to end such a hold after a day. That step has tests,
but is not in the Spin model.

**Backups needed a change.** They copy the upkeep log, then the versions, then the batches. A rollback that arrives in between is copied without its hold,
and perhaps without its version, whose number the copy would then give to another. So the backup checks its copy, and repeats it.

## Getting the records back

| option | verdict |
| --- | --- |
| the new version names the old version's segments | It would copy nothing, but clean-up rests on a dropped file never being named again, and derived state from other code would be wrong |
| publish the rollback by itself, then the later batches | If the present job fails on a restored record, no later delete could get the run past it |
| the sieve merges the difference into the pending lines | It would save one copy of the restored bodies, but every rule about a key's history would have to know two origins of a body |
| **a first stage writes the difference as ordinary parts** | Chosen. The rest of the run, the choice of mode included, sees only upserts and deletes |

Kept sets that no step maps, such as the records of an input that the job has dropped, get their difference added as a plain segment.

`webindex` on 200,000 generated pages, one `run` each in a new JVM with 4 threads, on a busy machine. CPU is that of the tasks:

| run | mode | CPU | of that, the first stage | read | written |
| --- | --- | --- | --- | --- | --- |
| the first build | full | 29.3 s | | 404 MB | 420 MB |
| 2% of the pages change | incremental | 5.5 s | | 201 MB | 20 MB |
| that is rolled back | incremental | 5.5 s | 0.5 s | 222 MB | 23 MB |
| a snapshot that deleted every page is rolled back | full | 32.0 s | 1.9 s | 771 MB | 589 MB |
| 2% are rolled back across those two | incremental | 6.8 s | 1.6 s | 776 MB | 23 MB |

So even when every page comes back, the first stage is 6% of the run's CPU, which leaves little for merging in the sieve to save. The last row shows the limit of "cost follows the difference": the
stage reads every segment that the two versions do not share, even if their rows cancel. Comparing fingerprints first would avoid that, but they are derived state, which may
be lost or come from other code. It is worth another look once bodies are kept apart from the sorted sets.
