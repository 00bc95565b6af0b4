# One outcome for each request

**The problem.** A server freezes with a request. The producer repeats it at another server, is refused, and goes on with other batches. The first server wakes, finds that the request would pass now, and undoes those batches.
The first fix numbered refusals, kept the last 100, and shut out only tries that were older. To know a try's age it needed two headers. Scripts then showed four ways round it: plain curl, 100 other refusals, a refusal by a job that was later replaced, and a store just after an upgrade.

**The rule.** The same request under the same id has one outcome. A refusal goes through the committer of batches before anyone hears of it, and is archived beside the receipts. A server cannot tell a delayed copy from a new try, so it no longer tries to.

## What makes two requests the same

| option | verdict |
| --- | --- |
| The id alone | Simplest, but every typo and every `--confirm` would cost a producer its id |
| The lines' hash, as in receipts | A line that the job refuses has no fingerprint, and the hash changes with the schema |
| A checksum of the bytes | Works under any job. But Python's `gzip.compress` writes the time into each archive, so a retry may have other bytes |
| **Both of those** | Chosen. A refusal keeps both keys, and either shuts a request out |

A CRC-32C with the length is enough, since a collision only asks for a new id. An upload is summed as it passes. A file is read again only if it is refused or its id has a refusal. A file on HDFS is known by its stamp, because one process cannot read a cluster's batch.
A staged file's refusal also shuts out every batch under that id that includes the file, since an earlier command's receipts may wait at a frozen server.

The message is not kept, because it may quote a record for ever. While the cause lasts, a repeat is judged again and gets the same message. Once the cause has gone, the repeat is told to use a new id.

## What went wrong on the way

- Not every 400 is a verdict. Receipts that a deployment made obsolete, and files that changed while they were read, must be sent again under the same id. They now throw `SendAgainException`.
- A local file's stamp is only its inode, so a file that was corrected in place would have stayed refused.
- A release without keys and a release of all records have the same content. An existing test showed that the refusal of the first shut out the second.

## Cost and evidence

718 lines of the product came and 419 went, so the rule is 300 lines longer than the special cases were. Most of that identifies files. An accepted upload pays for one checksum and two lookups in a set that is usually empty; that was not timed.
A refusal costs one shared commit, and its repeats cost none. Users pay with a new id when they send an unchanged batch after its cause has gone.

`refusals.pml` is safe in 476,340 states, and breaks without each of its four safeguards. The fault checker now holds every refusal to be final, where it used to excuse repeated requests.
`RefusedBatchesTest`, `RefusalsAcrossDeploymentsTest` and `RollbackTest` replace `RefusalsAtAnUpgradeTest` and the script `a-once-refused-batch-gets-503-for-ever`, which required the old rule.

## A copy that was compressed anew

A request that is refused for a bad line has no hash of its lines. It was at first known only by its stored bytes, less the time in a gzip header, and a pipe was not remembered at all.
So a frozen server's copy in zstd could undo later batches, after a copy in gzip had been refused and a deployment had dropped the check. Now the decompressed bytes are summed too, as the parser reads them, and a refused upload or pipe is read to its end.
The stored bytes stay as a second key, because a process with a small heap refuses a zstd window that another can read. That cost 140 lines, and a second CRC-32C of each upload.

Lines with a bad one among them that are divided into other files are another request, as are files on HDFS that were written again.
