# A token that ended in a newline was printed

**Found by** an independent trial of the clients.

**How it showed.** With a `DELTAFORGE_TOKEN` that ends in a newline, as one from the file of a secret may, the command ended with "Unexpected failure", and printed the token.

**Cause.** The server strips its tokens, but the client did not, and the JDK quotes a header that it refuses.

**Fix.** The client strips it too. A later trial saw a token with a second line or a byte order mark printed as well. The client now refuses one that no header can hold, without quoting it.

**Test.** `ClientTest.aTokenMayEndInANewlineAsTheFileOfASecretDoes` and `aTokenThatNoHeaderCanHoldIsRefusedAndNotQuoted`.

**Cost.** None.
