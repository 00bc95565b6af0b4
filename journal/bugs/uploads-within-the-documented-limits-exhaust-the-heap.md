# Uploads within the documented limits exhausted the heap

**Found by** an independent trial of the limits on requests.

**How it showed.** With 512 MB, lines of 58 MiB got 500 beside a Parquet file with pages of 90 MB. So did one line of 28 MB with a list of doubles, and a `byte[]` of 43 MB.

**Cause.** The turn of a long line and the budget of the Parquet readers knew nothing of each other. Only the length of a line was limited by the heap, not that of its encoded record. Buffers were kept after their last use.

**Fix.** A record is charged while it is encoded (`RecordMemory`). A large one takes the turn of a long line, and one that is larger than a line may be gets 400. One of over a 24th of the heap also takes three quarters of the readers' budget. Large buffers are let go at once, and Base64 is decoded in pieces. We rejected smaller shares, which would refuse what the documents allow.

**Test.** `HeapLimitsTest.aRecordIsChargedForWhatItIsEncodedTo` and `aHugeLineAndLargePagesExcludeEachOther`, and `LargeRecordsIT`.

**Cost.** An upload of a huge record gets 429 if large Parquet files keep their memory for 20 s. A file that is not uploaded goes on after that wait, as before, since the others may be of its own batch. Records of over a 256th of the heap, and over 2 MiB, are encoded one at a time. Speed was not measured.
