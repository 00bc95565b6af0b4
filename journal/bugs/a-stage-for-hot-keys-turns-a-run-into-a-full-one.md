# A stage for hot keys turned a run into a full one

**Found by** a rehearsal of `webindex` on 60 workers.

**How it showed.** A run that brought back a giant site's pages was thrown away two stages before its end, after 47 s, and began again as a full run of 64 s. Nothing was logged.

**Cause.** [A stage predicts the later ones](../fan-out.md) by how many rows they handled, in the last full run, for each row that it sent. A stage for hot keys sends a few survivors, while nearly all later rows pass it by.
So each survivor seemed to lead to thousands of rows, and a change with a few times the build's survivors seemed to cost more than the build.

**Fix.** Such a stage only reduces, and gets no limit. The next stage still has one. A restart is now logged.

**Test.** `FanOutTest.theRowsOfLaterStagesAreNotPutDownToAStageForHotKeys`, in which 2,000 new records were expected to make 343,639 rows. We did not repeat the rehearsal.
