# A slow web archive held what other uploads need

**Found by** an independent trial of uploads.

**How it showed.** Seventy slow archives that were mostly images stopped all other uploads. One with a large page that was not in UTF-8 stopped all large pages.

**Cause.** A chunk read until it had enough pages, so it waited for the client with its share of the buffers in hand. A large page waited for the client again once it had the one turn for large records.

**Fix.** One rule replaces the waits inside the reader: a record is read only once it has arrived whole. A chunk ends before any other, and the upload waits for it with nothing in hand.

Waiting for the whole archive, as for CSV, would have been shorter. But then no parsing would overlap the transfer, and each archive would need its size on the temporary disk.

**Test.** `WarcTest.aClientIsNeverAwaitedWhileItsChunkHasAShareOrTheTurn`.

**Cost.** A large record that is skipped, such as a video, now waits on the temporary disk too.
