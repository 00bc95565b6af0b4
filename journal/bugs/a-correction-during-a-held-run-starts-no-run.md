# A correction that came during a held run started no run

**Found by** an independent trial of the core.

**How it showed.** Under `--every now`, a run published one batch and was held at the next, while the correcting batch arrived. That stayed pending for ten minutes.

**Cause.** The next run waited until the count of pending batches differed from that before the run. One had gone, and one had come.

**Fix.** The count leaves out what the failed run has published.

**Test.** `SchedulerTest.aBatchThatComesDuringARunThatPublishesOneAndIsThenHeldStartsAnother`.

**Cost.** None.
