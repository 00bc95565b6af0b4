# Compaction between two reads hid a delete

**Found by** an independent trial of the known limits.

**How it showed.** A topic was compacted for a while, and a deleted key stayed.

**Cause.** Each gap in a topic that is not compacted now counted as a transaction's marker.

**Fix.** `Gaps` fetches the offsets again, and a true gap is judged whatever the policy is now. A reload that meets one asks about the keys that stay.

**Test.** `KafkaSourceIT.compactionThatWasOnOnlyBetweenTwoReadsHidesNoTombstone` and `transactionsAreNotTakenForCompactionHoweverLateTheyAreRead`.
