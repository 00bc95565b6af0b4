# A repeat spent its id on other files than the first try took

**Found by** an independent trial of the clients and connectors (also as `reused-inbox-name-is-accepted-under-the-old-id`). A trial of the first fix found that a repeat with no inbox path left was not checked (`repeated-glob-beside-an-outside-file-accepts-part-of-the-batch`).

**How it showed.** `submit inbox/day/*` died among its renames. The same command then named only the rest, and exited with 0. Or the producer had used a taken name again, and the next file was accepted under the old id.

**Cause.** Taken files were found only by a hash of the id and all paths together, and a file in the inbox won over a taken one.

**Fix.** Taken names start with a hash of the id alone. A try that names paths is refused if an earlier one at its id holds anything that it does not use, unless that one had read the same lines. Names of earlier releases are still found. An upload under that id does not look.

**Test.** `InboxRetryTest.aRetryThatNamesOnlyWhatIsLeftIsRefused` and `aRetryDoesNotTakeTheNextFileOfTheSameNameForItsOwn`. `whatOnlyAFailedTryHasReadIsNotDeletedWithItsUpload` asserted the bug, and now writes the same lines again.

**Cost.** Each batch of paths lists all uploads once; not measured. Taken names and their list have a new form. A corrected file needs a new id.
