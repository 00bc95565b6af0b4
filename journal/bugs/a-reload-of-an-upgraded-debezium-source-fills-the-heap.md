# A reload of an upgraded Debezium source filled the heap

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** Release 0.4.0 reloaded 1.5 million rows in 256 MB, and its successor ran out of memory.

**Cause.** The bound on a reload's marks counted from the source's position, but after an upgrade all earlier events get marks too.

**Fix.** It counts from the offsets that have marks.

**Test.** `RowHistoryTest.aReloadMarksAllOffsetsThatWereNotJudged`.
