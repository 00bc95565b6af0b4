# An endless recursion before a long chain is not quarantined (open)

**Found by** an independent trial of [the fix for long chains](a-long-chain-of-streams-blames-sound-records.md), which caused it.

**How it shows.** A recursive `flatMap` passes on a row at each level, and one record makes it recurse without end. With 150 small maps behind it, every run fails, even with `--on-poison quarantine`. Nothing wrong is published.

**Cause.** The overflow strikes at the far end of the chain, and `OperatorFailures.isOfChain` sees only the innermost 1,024 frames.

**Why it is open.** No fix has been tried. The one to try takes a trace in each `CallbackGuard` as the error passes, and reads them once the stack is free: a class that is first used on a full stack may stay broken. The fix for chains stays, since the old bug left sound records out.

**Test.** The script of this name, as an expected failure.
