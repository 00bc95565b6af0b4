# A finished export stopped clean-up for an hour

**Found by** an independent trial of the clients' record.

**How it showed.** After an export of a second, no version from the exported one on could expire for an hour.

**Cause.** The client took one pin of an hour, and neither ended nor renewed it.

**Fix.** It pins for 45 s, and renews that every 10 s. So an export of over an hour keeps its pin too.

**Test.** `ExportDownloadTest.thePinOfAnExportEndsSoonAfterIt`.

**Cost.** A commit every 10 s. A client that stalls for 45 s, or a cleaner whose clock is that far ahead, may end the pin, and the export then fails as expired.
