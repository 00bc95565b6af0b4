# Private stores, and a full run that erases

**Problem.** A user whom the server gave 403 could read the store's folder and its backups. Outside Linux every local user was an admin. And 32 bytes that were removed from a record outlasted a full run and all their versions, as part of the base of a difference.

## Who may enter

One mode, that of the store's directory, decides. It is set before the first data is written.

| option | why not |
| --- | --- |
| A mode for each file | Every writer would need to know the store's group, on each kind of storage. |
| Leave an existing folder's mode alone | `mkdir backup` before `backup` is the usual case. Only 770 passes for a decision, so `--group` needs no stored setting. |
| Always require a token, kept in the store | It would end a bare `curl` on Linux, which does tell a connection's user. |

## Erasing

Removed bytes lay in four places: uncancelled rows of segments, dead parts of shared files, bases, and dictionaries. Only the last had a remedy. Now a full run on request writes all sources of truth anew, with the code that repartitions a backup, less its sort. That replaced the repacking path of blob compaction.

| option | why not |
| --- | --- |
| Rewrite only the blob files with differences | Small records would stay in segments. |
| Rewrite only the sets that changed | One task's file holds several sets, so a clean set would keep the others' dead bytes. |
| Skip the rewrite if the set's digest is unchanged | A record that changes and changes back has the old digest, and the bytes in between. The note names files instead. |
| Delete at once the answers that the new version does not use | A rollback to a kept version would pay for them again, and might get other rows. |
| Fail if the disk is too small | A full run is also the repair for damaged state. Its reason says that nothing was erased. |
| Take dropped fields out | That changes fingerprints, which markers and quarantines name. |

**Cost.** Such a run copies the kept input once, unless no file of it has changed since a first load or the last erasure.
