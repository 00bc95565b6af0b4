# `repair` installed a file that a backup had caught half written

**Found by** an independent trial of earlier leads.

**How it showed.** It said "Still lost: 0", and the batch could not be published.

**Cause.** It compared the copy's size with that of the lost file, which was gone. The backup's check reads only the files that the backup needs.

**Fix.** A file is fetched only if that check has read it, or if it is as long as the store's own.

**Test.** `RepairCommandTest.halfAFileIsNotFetched`.

**Cost.** A file that was whole but not yet accepted when the backup was made is no longer fetched.
