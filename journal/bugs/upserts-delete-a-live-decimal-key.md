# Upserts delete a live decimal key

**Found by** an independent trial of reading and the clients.

**How it showed.** Rows under 1.5 and 1.50 passed as unique. When one went, the follower deleted the other.

**Cause.** Keys were told apart by their bytes, which also choose their partition.

**Fix.** `DecimalKeys` gathers 8 MB of changed keys, and counts their rows in all partitions. A lookup for each key would cost a seek in every partition, a merge of all partitions a block of each segment, and a reader has no scratch disk to sort on. After the first 8 MB it learns the table's scales, and seeks only keys that could have another spelling. Sinks still keep the spellings apart.

**Test.** `UpsertsTest.twoSpellingsOfADecimalAreOneKey`.

**Cost.** With a decimal as the first field, each step reads in every partition. A table that mixes spellings is scanned for each 50,000 such keys that change. A respelled key no longer has a delete.
