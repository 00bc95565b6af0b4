# A put that a gateway repeated failed a backup

**Found by** an independent trial of stores in a bucket.

**How it showed.** A put took effect, and its answer was 412 or 409. The backup failed with "it exists already".

**Cause.** The object's mark was read only if the SDK had counted several attempts. A gateway's repeat is not counted.

**Fix.** The mark is read after every 412.

**Test.** `S3Contract.aPutThatAGatewayHasRepeatedKnowsThatItWon`.

**Cost.** One more request for each lost race for a log's slot.
