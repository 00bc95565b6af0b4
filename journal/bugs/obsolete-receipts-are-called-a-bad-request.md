# Obsolete receipts were called a bad request

**Found by** a review of the documented promises.

**How it showed.** Sound staged files got 400 if a deployment or a clean-up had overtaken them.

**Cause.** A plain retry cannot help, so 503 was out, and the codes for mistakes were used.

**Fix.** They get 410, `EXPIRED`. With 409, a sender could have taken its id for spent. Receipts that are forged or of another input, and lines that fail a check, still get 400.

**Test.** `SchemaChangesTest`, `OrderedInputTest` and `lifecycle`'s `MarkersTest` assert the code.

**Cost.** A sender that stages again on 400 must do so on 410. Our clients go by the message.
