# A repeated archive was refused once the input was ordered

**Found by** an independent trial of sending data.

**How it showed.** After a deployment added `orderedBy`, the same file was "other content".

**Cause.** A repeat was read with today's order, which fills a field from the date. `@CaseSensitive` had the same fault.

**Fix.** A repeat gets the order and the letter case that its receipt names.

**Test.** `RepeatTest.anArchiveIsReadInItsFirstOrder` and `namesMatchAsTheyDidAtFirst`.

**Cost.** After a change of order, one process parses the repeat. Each receipt has 10 more bytes.
