# A Parquet upload's temporary copy had no checksum

**Found by** an independent trial of the fixes to the engine.

**How it showed.** One flipped bit in that copy had 250,065,536 published for 250,000,000.

**Cause.** Parquet's own checksums are optional, and the copy had none.

**Fix.** Each 64 KiB has a CRC32C in memory. A mismatch is `UNAVAILABLE`, so the client sends the file again.

**Test.** `TemporaryCopyTest`.

**Cost.** Not measured.
