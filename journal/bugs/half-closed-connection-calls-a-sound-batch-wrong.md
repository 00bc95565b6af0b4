# A half-closed connection called a sound batch wrong

**Found by** an independent trial of sending data.

**How it showed.** A connection that ended inside the list of receipts got 400, "Early EOF", and `submit` exited with 2.

**Cause.** Jetty's own status was passed on.

**Fix.** A request that breaks off gets 503.

**Test.** `RequestHeadersTest.aRequestThatBreaksOffIsWorthRepeating`.

**Cost.** None.
