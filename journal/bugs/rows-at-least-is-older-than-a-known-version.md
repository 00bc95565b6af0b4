# `rowsAtLeast` is older than a known version

**Found by** an independent trial of reading and the clients.

**How it showed.** After `history` or `inputRecord`, 25 to 29 of 30 reads were of an older version.

**Cause.** Only `status`, `run` and `rows` noted their version.

**Fix.** The other reads of versions, tables, inputs, batches and consumers note theirs too.

**Test.** `JavaClientCasesIT.aReadIsNeverOlderThanAVersionThatAnyAnswerNamed`.

**Cost.** None.
