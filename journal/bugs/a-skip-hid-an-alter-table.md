# A skip hid an ALTER TABLE

**Found by** an independent trial, by reading.

**How it showed.** After `skip` of one bad message, a column with a new type passed, and so did a rewritten row. A column could also return to an earlier type unchecked.

**Cause.** Any skip ended both histories, since the operator may have submitted a snapshot. Any layout that had been taken counted as that of a repeated event.

**Fix.** Only a skip of all messages from offset 0 says that, and the messages now spell that range out. Another skip forgets only its own row, if it names one. An earlier layout passes only in an event that is no newer than the one which brought the latest.

**Test.** `RowHistoryTest.aSkippedMessageHidesNoChangeOfColumnsOrOfOtherRows` and `aColumnMayNotReturnToAnEarlierType`.

**Cost.** An operator who submits a snapshot, and skips only from the failing message on, is stopped once more.
