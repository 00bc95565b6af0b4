# Rules for hangs and wrong clocks

Each of these known issues had survived a fix that detected more. A rule now ends it.

| problem | rule | what lost, and why |
| --- | --- | --- |
| With 20 poison records, a sliced build mapped 784% of its input | Shares leave poison records out. The last share quarantines them, and one more slice tries them again | Quarantining in each share shifts the places by which records are dealt out. Going on under the policy `fail` would report after hours what the first minute showed |
| One part of a batch outgrew the scratch disk at every try | The run turns into a full one, whose shares hold 64 records of a partition | Slices of lines would be cheaper in a large store. But they need ranges in every reader of parts, and cannot help a single line that fans out through a join |
| A sliced `verify` wrote to backups, and failed for jobs that need their whole input | It never slices, and takes `--scratch` | The scratch branch and its lease are deleted. A server with small disks can no longer verify a large store by itself |
| A rollback to a damaged body stopped all runs | Its bodies are read before it is accepted | Lines that failed only if nothing replaced them are deleted: they tied a whole backlog into one slice. After later damage, another rollback is the way out |
| A slow clock's refusal was final | That refusal is not kept | A 503 would have producers repeat a line of the year 9999 for ever |
| Two wrong clocks made `shrinksAtMost` forget its sizes | It keeps the last 25 distinct hours, in the order of versions | A count of versions alone spans seconds under `--every now`. A daily job now looks back 24 days |
| A takeover without `call` was refused for good | `call` is required | Without it, a late copy cannot be told from a new request |
| The test kit dropped its guard in doubt | Doubt is refused, unless the test says `unguarded()` | Requiring it for lambdas too would break sound tests, and nobody takes those for deployed jobs |

A rollback needs two more calls than a batch to get in beside a busy writer. Nothing promises equal pauses, so that test is gone.

`rowsAtLeast` now also learns from the versions of sinks and verifications. One header in every answer was rejected: a follower that forwards the leader's answer may not know that version yet.
