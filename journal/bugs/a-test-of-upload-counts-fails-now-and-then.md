# A test of upload counts failed now and then

**Found by** `.ci/run` on a busy machine.

**How it showed.** `ElectionIT.aCountThatIsDeletedOrOverwrittenIsWrittenAgain` said "No node held the count".

**Cause.** The test was wrong. It waited for a count of 1, which its set-up's upload had also announced, and then looked at the node just as that upload's 0 had arrived.

**Fix.** It uses a count of 5, which only it can announce. What it asserts is unchanged.

**Test.** That test.

**Cost.** None.
