# A long chain of streams had sound records blamed

**Found by** an independent trial of [the limit of 750 steps](a-chain-of-a-thousand-maps-overflows-the-stack.md).

**How it showed.** 745 flatMaps that use streams overflowed the stack for every record, and each was named as poison. 745 unions overflowed it in `init`.

**Cause.** The limit was measured with filters. A task had the JVM's usual stack of 1 MB, and any overflow in the maps was the record's fault. Planning and signatures took more frames for a union than for a map.

**Fix.** A task's stack has at least 8 MB. An overflow whose trace is made of maps that call each other fails the run, and blames no record. Unions are walked by plain loops.

**Test.** `LargeShapesTest.soDoesTheLongestChainOfFunctionsThatUseStreams` and `noRecordIsBlamedForAChainThatOverflowsTheStack`, and the script of this name.

**Cost.** An endless recursion takes 8 MB outside the heap before it fails, and [one before a long chain](an-endless-recursion-before-a-chain-is-not-quarantined.md) was not quarantined until that was fixed.
