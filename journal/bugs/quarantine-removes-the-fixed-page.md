# The printed `quarantine` command removes the fixed page

**Found by** an independent trial of the operator's tools. Another showed the same with no race, when the command was printed for a failed retraction.

**How it showed.** A fixed page arrived between a failure and the pasting of its command. The fixed page was quarantined, and stayed out however often it was crawled.

**Cause.** The command named no fingerprint, and so took the key's newest.

**Fix.** It names the fingerprint of the revision that failed, and so does `last_failure.records`.

**Test.** `TargetContract.thePrintedCommandSparesARecordThatWasFixedMeanwhile`.

**Cost.** One more field in the status, for admins.
