# An accepted batch of 0.1 was called unaccepted

**Found by** an independent trial of the operator's tools.

**How it showed.** A server of 0.1 accepted staged files, and was stopped for the upgrade before it had answered. The new server refused the repeat with "None of the batch was accepted". A producer that then took a new id would apply the batch twice.

**Cause.** Receipts are read before `Ingest` looks the id up, so their refusal lacked the words that all others have.

**Fix.** It too says that the id was accepted before, and that its batch stands.

**Test.** `RefusedBatchesTest.theRefusalOfAnOldReceiptSaysThatItsIdWasAccepted`, and the script of this name.

**Cost.** One more look at the batch log for each such refusal.
