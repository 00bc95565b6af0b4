# A slow sender of a long line held up other uploads

**Found by** an independent trial of the known crashes.

**How it showed.** While one client trickled the end of a line of 12 MB, another's batch with such a line got no answer.

**Cause.** Only one line at a time may outgrow its array, and its reader kept that turn while it waited for the client.

**Fix.** A line that fills a whole array gives the array back, and waits until the longest possible line has arrived, or the upload has ended. Only then does it take the turn.

**Test.** `HeapLimitsTest.aClientIsNeverAwaitedWhileItsLongLineHasTheTurn`.

**Cost.** After a line of over 2 MiB, up to 400 MiB of an upload wait in the temporary folder; not measured.
