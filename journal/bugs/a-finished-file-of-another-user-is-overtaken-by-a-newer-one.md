# A finished file of another user is overtaken by a newer one

**Found by** an independent trial of a new user.

**How it showed.** A file that waited out its quiet minute was overtaken, and then undid the newer one.

**Cause.** Files that might be unfinished were simply left out.

**Fix.** A batch ends at the first file that may be finished and cannot be taken yet.

**Test.** `UnseenWritersTest.newerFilesWaitBehindOneInItsQuietMinute`.

**Cost.** Newer files wait up to a minute.
