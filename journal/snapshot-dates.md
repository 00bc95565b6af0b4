# A snapshot dates its deletes

**Problem.** A key that a snapshot lacked kept its old record's order value. A line from between that record and the snapshot brought the key back, though the same line just before the snapshot would have been deleted. [The clients' record](clients-record.md) met that in 71 of 5,738 checks.

**Decision.** The snapshot's content names its newest value, and `KeyOrder` gives that to the deleted keys. It is the date that the snapshot's guard already assumed. The options were compared on paper.

| question | option | verdict |
| --- | --- | --- |
| keys that the store has never seen | one floor for the whole input | It would drop a backfill, or each new row of a table whose versions start at 1 |
| | no date | Chosen. Nothing was deleted |
| numbers | date them like times | A row that is made again at 1, or at its next version, would be dropped silently |
| | leave them undated | With one counter for all keys, the late line still revives the record |
| | refuse a lesser upsert of just the keys that a snapshot deleted | Chosen. A late line and a new row have the same bytes, so the producer must say, by leaving it out or by a null |
| a later dump has the key, with its old time | refuse it | A dump that once missed a row would need `--reset-order` ever after |
| | compare the two dumps' newest values | Chosen, so a mark tells a snapshot's date from a line's |
| `--reset-order` | dates its own deletes | It reads no earlier line, so the outcome would depend on how batches fall into runs |

**What went wrong.** The first version missed quarantined records that the snapshot lacked, since no line made the run visit them. `RandomOrdersTest` found it.

**Cost.** With times, each snapshot rewrites the rows of all remembered deletes. With numbers, a batch looks up its keys if it has a value below any snapshot's newest. That is rare with one counter, and usual with one for each key. Other batches read nothing more.

**Exports** [mark such a date](bugs/an-export-forgets-that-a-date-is-a-snapshots.md).
