# A clock that was days behind lost each long upload

**Found by** an independent trial of the clocks.

**How it showed.** Staged receipts kept getting 503. In a test, each upload of a process three days behind failed if a clean-up came while it was under way.

**Cause.** An upload's number is its time of beginning, and clean-up fences off those that are over a day old.

**Fix.** With sound clocks that fence stays far behind. Once it is within twelve hours of a process's clock, the process asks the storage for the time, and numbers its uploads by that (`UploadNumbers`). So only its first uploads are lost, and their senders are told to repeat them.

**Test.** `UploadNumbersTest`.

**Cost.** None with sound clocks, except one probe in ten minutes after an abandoned rollback.
