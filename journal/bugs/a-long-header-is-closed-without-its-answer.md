# A header that was too long lost its connection without an answer

**Found by** `RequestHeadersTest.aLongFieldIsRefusedBeforeItEnds`, once, on a crowded machine.

**How it showed.** The client read a clean end of the connection in place of 431. The 429 for too many long URLs at once took the same path.

**Cause.** `LongHeaderLimiter` refused in the parser's call after the one that had passed the limit. That call has no bytes if the client is slower than the server, and after such a call Jetty waits for more bytes without asking whether the request has failed.
If they came before another thread had written the refusal, Jetty found its parser ended, and closed the socket.

**Fix.** The call that passes a limit refuses.

**Test.** `RequestHeadersTest.aLongFieldThatArrivesInPiecesIsAnsweredToo` sends 500 such requests. With six copies on two cores, all six failed before the fix, and none of twelve after it. On idle cores it passed before the fix too.

**Cost.** None.
