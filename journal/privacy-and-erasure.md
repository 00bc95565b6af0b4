# Private stores, and a full run that erases

**Problem.** A user whom the server gave 403 could read the store's folder and its backups. Outside Linux every local user was an admin. And 32 bytes that were removed from a record outlasted a full run and all their versions, as part of the base of a difference.

## Who may enter

One mode, that of the store's directory, decides. It is set before the first data is written.

| option | why not |
| --- | --- |
| A mode for each file | Every writer would need to know the store's group, on each kind of storage. |
| Leave an existing folder's mode alone | `mkdir backup` before `backup` is the usual case. Only 770 passes for a decision, and becomes 750 once the inbox has it, so `--group` needs no stored setting. |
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

## Outside the versions

Trials then found erased records in holds, in failed deployments, in quarantines' reasons, and among answers that no state names. Or a build kept them, and nothing said so.

| option | verdict |
| --- | --- |
| Move all such text out of the logs, into one folder | It would need a write before each commit, and a place in backups. The stores that exist would still have to be scrubbed, and a quarantine's keys must be in the batch log. |
| Overwrite old entries | A bucket replaces nothing, and a slot that is empty for a moment can be filled by a late writer. |
| Take the text out of the newest entry, and fill the epoch with entries that change nothing | Chosen. The logs' own rule then drops the epoch, on every storage, and nothing new is stored. It costs up to 32 commits a log, and only if that log has quoted something. |
| End builds, pins and unfinished uploads | A full run is also a repair, and must not break other people's work. They are reported. |
| Sweep the answers before the run, as before | The run then imports a failed run's answers, also those of deleted records. A sweep after the import would delete those of pending records. So it follows the run, and spares what the version before uses. |

`RandomErasureTest` plants a secret by each route, checks that its search finds it, and erases.

## Keys in the version log

An expired version's entry stays until its epoch of 32 ends. It quotes hot keys, and the start of the key at which the sample of the determinism check stands. The options were compared on paper.

| option | verdict |
| --- | --- |
| Keep these keys in a file of the version | One more file to sync on the way to nearly every version |
| Encrypt them with a key that an erasure replaces | Routing needs the hot keys, so that key would be one more thing whose loss stops the runs |
| Jump to the next epoch | A jump skips numbers, and not slots |
| **Fill the epoch with versions that change nothing** | Chosen (`QuotedKeys`). Ordinary runs pay nothing |

Such versions would push others out of those that are kept, and a full run is also a repair. So they come only if the run's base is the only kept version, as it is in the erasing steps, and if the epoch quotes a key that is gone. If any version has expired but more is kept, the run says `NOT erased`.
