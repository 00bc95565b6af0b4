# An upload without a length was accepted as an empty batch

**Found by** an independent trial of the clients and connectors, as a lead.

**How it showed.** A `PUT` with a body but no `Content-Length` got 200, spent its id and added nothing. The id `zz/` was taken for `zz`.

**Cause.** HTTP gives such a request no body. The router drops a slash at the end of a path.

**Fix.** Both get 400. The second holds for the ids of quarantines and rollbacks too.

**Test.** `BatchesTest.aBodyWithoutALengthOrAnIdThatEndsInASlashSpendsNoId`. Requests of `BatchesTest` and `ReadsTest` that had no length now state 0, and expect what they did.

**Cost.** An empty batch needs `Content-Length: 0`.
