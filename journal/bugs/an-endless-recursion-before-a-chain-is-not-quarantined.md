# An endless recursion before a long chain was not quarantined

**Found by** an independent trial of [the fix for long chains](a-long-chain-of-streams-blames-sound-records.md), which caused it.

**How it showed.** A recursive `flatMap` passes on a row at each level, and one record makes it recurse without end. With 150 small maps behind it, every run failed, even with `--on-poison quarantine`. Nothing wrong was published.

**Cause.** The overflow struck at the far end of the chain, and `OperatorFailures.isOfChain` saw only the innermost 1,024 frames.

**Fix.** Each `CallbackGuard` takes a trace as the error passes. They are read once the stack is free, since a class that is first used on a full stack may stay broken. If one function fills such a trace, its record is to blame.

**Test.** `LargeShapesTest.aRecordIsBlamedForAnEndlessRecursionBeforeAChain`, and the script of this name.

**Cost.** One trace for each map in the chain, only when the stack overflows.
