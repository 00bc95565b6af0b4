# A fast producer stopped a quiet topic's source for good

**Found by** an independent trial of the fixes to the Kafka source.

**How it showed.** A producer's clock was always ten minutes ahead. After a quiet spell, the next gap stopped the source until it truly lagged.

**Cause.** The position had the newest message's time, which our clock caught up with.

**Fix.** A look that finds nothing moves that time on, so the producer keeps its lead. A single message far ahead now weakens the messages' evidence for longer.

**Test.** `TombstoneGuardTest.aProducerStaysAheadWhileTheTopicIsQuiet`.
