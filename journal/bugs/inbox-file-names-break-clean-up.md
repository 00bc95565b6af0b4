# An inbox batch's file names broke clean-up for good

**Found by** an independent trial of reading and access.

**How it showed.** After a batch of 1,000 files whose names held the same numbers in other orders, `clean` and `run` exited 1, and the files stayed.

**Cause.** The list of taken files has paths as field names, which collided as [a map's keys did](map-keys-make-a-table-unreadable.md).

**Fix.** `SavedJson` parses without the table of names, which also heals a store that has such a list.

**Test.** `SavedJsonTest`.

**Cost.** Each name is a new string; not measured. The format is the same.
