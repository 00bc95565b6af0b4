# A batch that was refused for a revisit was accepted by its first try

**Found by** an independent trial of [the check of revisits](warc-revisit-of-an-earlier-batch-leaves-a-stale-page.md), which had brought it.

**How it showed.** A server froze after it had checked a batch's revisits, and another crawler sent a new page for one of them. The second server refused the batch, and the first woke up and accepted it.

**Cause.** The check was made once, some time before the commit.

**Fix.** It is a precondition of the commit, as a snapshot's is. It is made again if a batch that came meanwhile has one of the revisited keys, or is a snapshot or a rollback, or if over 100,000 lines came.

**Test.** `RevisitTest.theCheckHoldsUntilTheCommit`, and the script of this name.

**Cost.** If other batches came during the check, the commit reads their keys and the revisits once more. A batch that is overtaken in that way at every check gets 503, and is sent again.
