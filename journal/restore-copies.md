# A restore copies, and never replays

**Problem.** If the old store had lost files that the backup lacked, `restore` replayed its batches on the backup. To end at the same input, it had to repeat each rollback, quarantine, approval, source position and change of order.
That took about 2,000 lines, and notes in every version and in three logs. 51 pages in [the bugs](bugs/README.md) have "restore" in their name, and two wrong answers were still open. The replay needed the producers' files for every published batch anyway.

| option | verdict |
| --- | --- |
| mend the two open bugs | [Earlier](replay-notes.md) [rounds](replay-and-inventory.md) did that, and each added a note that the next bug missed |
| replay only plain batches, and refuse the rest | It keeps a second way to accept a batch, with its own markers, schema versions and positions |
| bring the deployments, and leave the batches | Saved answers must then be kept apart by label, and a job is live that has made no version. An ordinary `deploy` checks both |
| write out the difference between the two stores' inputs | Wrong if the backup has pending batches: a key that they change, and that the old store changed back, is in no difference |
| **copy, or list what to send again** | Chosen. Whatever is sent again passes the ordinary checks |

`--salvage` is explicit, since NEW then lacks confirmed batches. With `--take-over` the list is made after the seal, and clean-up waits until there is a successor, so the list is final.
If the old store has lost ids, nothing shows that the backup is of its history, so it is not sealed. A pending batch is written whole or not at all.

**Cost.** A copy with other partitions needs paused producers, and a rehearsed store cannot catch up. Either is accepted as it is if it lacks nothing.

## A sealed store

After a takeover, the old store still gave its last version as the newest, so followers stayed behind, and its sink loaded an emptied target. Now its status and its newest version answer `SEALED` (410), also on its own files, and it runs no connector.
We did not close it wholly: `history`, `batches`, `backup` and reads by number are how an operator gets at what a salvage left behind.

## A frozen clean-up

A clean-up checks the store's identity and then deletes. In between, a copy with the same paths may take the store's place. Linux and HDFS hold the folder before the check.

| option | verdict |
| --- | --- |
| a random prefix for new files alone | The victims are the copied files |
| a random prefix in every storage | It changes each path that operators and tools know, where holding the folder is already safe |
| **in a bucket, a random name in each folder of each store and copy** | Chosen. It costs a process two requests. A plain copy keeps the name: see below |
| **outside Linux, garbage leaves through a folder with a random name** | Chosen. That folder is made before the check, so the successor lacks it |

A store without logs now fails the check, since it may be a copy in the making. And a commit in a bucket also looks for the charter, in the same round trip: once a sealed store is deleted, the seal's slot is free again.

### A plain copy in a bucket

A plain copy has its original's keys. If it is put in the original's place while a clean-up is frozen after its check, that clean-up deletes files which the older copy needs.
No program can stop that delete: the request may have left already, and it is the same request as a sound one. What a program can decide is whether anything depends on those keys.

| option | verdict |
| --- | --- |
| a conditional delete | The copy has the same ETag. Only directory buckets take a time as the condition |
| sign the delete before the check, so that it expires | It narrows the gap to minutes, and depends on clocks |
| the copy moves its files to a new name when it first opens | It is `backup` a second time, in place and with several servers at once |
| refuse only a copy at its original's place | A copy that replaces an earlier copy, as in a staging bucket, is just as exposed, and shows no trace of it |
| **no plain copy in a bucket is a store** | Chosen. Only `backup`, `restore` and `repair --from` read it. The first two fail if a file is missing, and draw a new name |

So a name is cleaned by one store only, and nothing is ever confirmed on files that another store's clean-up can reach. The cost is a second copy after a failover to a replicated bucket.
A bucket that is rolled back with its objects' own times, as by removing delete markers, answers every request as the original once did. No program can tell it from the original.
