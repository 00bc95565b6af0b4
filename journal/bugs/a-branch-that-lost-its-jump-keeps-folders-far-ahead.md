# A build that lost its jump kept folders far ahead

**Found by** an independent trial of copies, by reading.

**How it showed.** Only in a test. A process saved a jump of version numbers and began a build, whose folders were named after the jump. A server from before the jump then published the next version, with the old numbers. The build cut over all the same, as version 3 with folders of a version in the far future.
Clean-up never looks at such folders. After a second jump it would judge them by later versions only, and delete derived files that older kept ones need.

**Cause.** Clean-up takes a folder's number for the first version that may name its files, and nothing checked that.

**Fix.** A commit refuses folders whose number is above its version's. The build starts again.

**Test.** `PlainCopyTest.aBranchWhoseJumpWasLostStartsAgain`.

**Cost.** That build is made twice. Folders that an earlier build has published so stay as they are.
