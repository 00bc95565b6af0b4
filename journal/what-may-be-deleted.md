# What may be deleted

An independent review made 0.1 delete three things that were not its to delete: the files behind a link, the files of an inbox folder that the
batch had passed over, and (through a hard link) an accepted batch. The common cause was that clean-up deleted by place, "all in this folder",
where the folder had come from somebody else. The options below were weighed on paper, since they differ in what they can lose and not in speed.

## Folders from the inbox

| option | verdict |
| --- | --- |
| Refuse a folder that has hidden files | every folder that Spark writes has some, and a file can still arrive between the look and the rename |
| Rename each file, and leave the folder | a retry after a crash would have to piece the batch together from two places, and a batch of 10,000 files costs 10,000 journalled renames |
| At clean-up, keep the names that a submit passes over | deletes a data file that arrived late, or grew |
| List the files in the batch's log entry | a snapshot's upload outlives its entry, and every reader of the log would pay for the list |
| **List the files beside them, and delete only those** | chosen. It costs one small file for each inbox batch, and one listing for each upload that is cleaned up |

On a MiniDFSCluster on a busy machine, listing 1,000 uploads one after another took 244 to 792 ms in three tries, more than the 174 to 216 ms of
deleting them. Sixteen at a time, as they are now made, the listings took 90 to 104 ms.

The first sketch had one list for each upload. That is wrong: if a try dies after taking `a` and `b`, and the producer writes a new `b`, the retry
names the old `a` and the new `b`, and the old `b` was never accepted. So each try writes its own list, and the batch log says which one counts.

An upload of 0.1 has no list, so all that it took goes back. At first it went back as `unaccepted-…`, which invites an operator to submit old
records over newer ones. Clean-up now marks such an upload before it renames it, and returns its files as `published-…`.

A file counts as unchanged by its size and modification time. A checksum would make one cleaner read the whole batch again. In a restored
backup every time is new, so there (seen by a new file id) the size alone decides; otherwise a restore would return whole accepted batches.

A producer that still holds a file open could overwrite it after it is accepted, or append to it after it is deleted. Copying would mend only the
first, so such a batch is refused. On a local disk that needs `/proc`, which hides other users' processes; for those the rule "submit only whole
files" remains, and an append that comes before clean-up is at least returned.

## The same mistake elsewhere

Reading every delete in the product found these, each of which now has a test:

- The trash emptied all of `.trash`, also in a folder that an export went to, and also if `.trash` was a link.
- `input/1-old` and `uploads/2024-01` looked like the store's own names. Ours always have 13 random characters, so no store needs converting.
- A draft or an exported table that had been moved and linked was emptied through the link.
- `demo --out` replaced the parts of a crawl that was there.

A stranger's file *inside* a draft or an upload still goes with it. Those folders are deleted in one step, which is what shuts out a late writer.
Links are checked before a delete and not atomically with it, so this guards against accidents, not against an attacker who may write in the store.

## The launcher's repairs

The launcher skipped the headers of ZooKeeper's and the JournalNodes' logs, so a newer format looked torn and was set aside. Now a header
that names another version stops the repair. The first attempt stopped at every header that was neither the known one nor padding. An independent
review planted half a header, and a block of stale bytes: 0.1 set both aside, but now they blocked the daemon and its peers until an operator came.
So a header counts as another version only if it has ZooKeeper's magic number, or a layout version from −2 to −255. A flipped bit in the version
number itself still needs an operator, since we cannot tell it from a new format.

ZooKeeper pads its log with zeros, so 0.1 cut it before every start. Copying at every cut would soon have pushed the one interesting copy out of
the eight that are kept. Padding is now left as it is, which is how ZooKeeper itself leaves it. On a full disk the repair waits: cutting without
a copy would destroy evidence for a daemon that could not write its log anyway.
