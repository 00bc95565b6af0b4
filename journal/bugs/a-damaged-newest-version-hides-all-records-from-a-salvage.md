# A damaged newest version hid all records from a salvage

**Found by** an independent trial of the operator's tools.

**How it showed.** With only the newest version's entry damaged, the salvage wrote no record, and asked for every batch since the backup.

**Cause.** It stepped back from the newest version by number, and only that entry says which numbers there are.

**Fix.** It steps back by slots, and takes each number from its entry.

**Test.** `RepairCommandTest.aLogWhoseLastEntryIsGivenUpNeverGoesBackAndCanBeSalvaged`, for the version log.

**Cost.** None.
