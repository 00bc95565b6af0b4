# An archive's video had to fit the scratch disk

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** An upload with a video of 600 MB never ended on a server with 300 MB of scratch space. No release had this.

**Cause.** [The fix for slow archives](a-slow-web-archive-holds-what-others-need.md) gathered each record whole, also one that is too large to be read.

**Fix.** Such a record is passed over as it arrives, before the chunk takes its share of the buffers. Only its first 128 KiB are held.

**Test.** `HeapLimitsTest.aRecordThatIsTooLargeToBeReadIsNotGatheredEither`.

**Cost.** A response of over 68 MiB whose header has over 128 KiB is listed as lost.
