# A gateway's 403, 302, 499 or page of HTML called a batch refused that may have been accepted

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** A gateway passed a batch on and then answered by itself. `submit` exited with 2, which says that nothing was accepted.

**Cause.** The client listed the statuses that are no refusal, and each trial found another.

**Fix.** The rule is turned round: only a problem document with a known `code` and a `detail` refuses a write. Any other error is retried if an earlier try may have arrived, and so is a 499. Otherwise, and after a 200 that is not a server's, the write ends at once as `UNAVAILABLE`, so a wrong URL still fails fast. A server's own 401 or 403 after a lost answer ends so too, as it says nothing of the earlier try.

**Test.** `ClientTest.onlyAServersOwnAnswerIsARefusal` and `aTokenThatIsWithdrawnAfterALostAnswerDoesNotRefuseTheBatch`, and the script of this name.

**Cost.** A write to a wrong URL, or one that a gateway turns away for its size, exits with 1 where it exited with 2.
