# A linked inbox took a file that was being written

**Found by** an independent trial of the clients and connectors.

**How it showed.** The inbox, or a folder in it, was a link. Half of an open file was accepted.

**Cause.** With its links resolved the path was outside the inbox, where nothing looks for writers.

**Fix.** A file that is in the inbox or is named through it is checked for writers and changes, also if it is only copied.

**Test.** `InboxLeftoversTest.aWriterIsSeenBehindALinkedFolder`.

**Cost.** A few more calls for each local file. Not measured.
