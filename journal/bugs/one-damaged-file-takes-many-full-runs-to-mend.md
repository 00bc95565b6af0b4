# One damaged file could take many full runs to mend

**Found by** an independent trial of [the mending of older versions](a-damaged-derived-file-leaves-kept-versions-unreadable.md).

**How it showed.** A server had published seven versions since its last clean-up. Each `run --mode full` mended two of them.

**Cause.** A version was read only from a mended one up to its base, and until clean-up has seen it, it is its own base.

**Fix.** It is read from the next mended version that deltas lead to.

**Test.** `KeptVersionsTest.oneMendedVersionServesThoseThatCleanUpHasNotSeenYet`, and the script of this name.

**Cost.** Such a read may subtract more than 64 deltas.
