# Retrying a batch from the inbox, and copying a live store

Both are about files that a log names while clean-up runs. The options were weighed on paper; only the chosen ones were built.

## The inbox

A batch took its files from the inbox by a rename, and only then was accepted. After a crash between the two, a retry found
nothing, and clean-up deleted the user's only copy a day later. The first version knew this, and only documented it.

| option | why not |
| --- | --- |
| Copy instead of rename | a second copy of a whole crawl is what the inbox is there to avoid |
| Accept first, then rename | after a crash, an accepted batch depends on files that the user still owns. A retry under a new id would take them away from it |
| A retry moves the files out of the dead upload | the first try may not be dead, and its commit may still land, naming the old place |
| **A retry names them where they lie** | chosen: the log already lets a batch adopt another upload, once, and not behind the fence |

That made two older conveniences unsafe. A failed try may not give its files back, and a try that learns it is a duplicate
may not delete its upload: in both cases the winner may have named those very files. So only clean-up touches an upload that
has taken something, and it renames the upload before it looks inside, so that a writer that slept for a day cannot slip a
file in between the look and the delete. `InboxRetryTest` dies after each of the three steps, and lets a retry overtake.

## Backups

The plan was a recipe: pin a version, copy the logs, copy the rest. It is wrong. A pin keeps versions, but not the uploads
of pending batches, which go as soon as a later version has them, and not the files of folded ids. Making pins keep those too
would double the disk under every long export. So `backup` is a command, which copies the logs and those two folders again
until no version came between, and then the pinned bulk once. `BackupTest` publishes and cleans up at each of its steps.

That starved. Under ten batches a second on a busy cluster, no copy fitted between two versions, and the fault checker gave a backup up after
eight minutes; on a local store one took 15 to 81 s. Now a second pin halts clean-up, but only while the logs and those two folders are copied. A cleaner
that overrides it, by its clock, first strikes it from the record. So the backup can tell, and copies again.
