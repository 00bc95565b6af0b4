# A proxy's 429 deletes an accepted batch's file

**Found by** an independent trial of earlier trials' leads.

**How it showed.** A proxy delivered a follower's handover, lost the reply, and answered 429. The batch was confirmed, and its file was gone.

**Cause.** `OVERLOADED` counted as proof that the upload would never be accepted.

**Fix.** It no longer does, so the file is left to clean-up. See [verdicts](../verdicts.md).

**Test.** `RemoteAcceptorTest`.

**Cost.** The file of an upload that meets a full backlog only at its commit stays for a day.
