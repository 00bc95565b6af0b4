# A time zone such as UTC+3 becomes UTC

**Found by** an independent trial of changing a job.

**How it showed.** Under `--time-zone UTC+3`, sales were counted on the wrong day.

**Cause.** Java 17's `TimeZone` takes the id `UTC+03:00` for GMT.

**Fix.** Such an id is converted through its offset.

**Test.** `PlainJavaTest.anOffsetIsAZoneHoweverItIsSpelt`.

**Cost.** None.
