# A deep function before an overflowing chain got a sound record blamed

**Found by** an independent attack on [the fix for an endless recursion](an-endless-recursion-before-a-chain-is-not-quarantined.md), which caused it.

**How it showed.** A chain of 745 maps overflowed the stack for any row. The function before it passed a row on from a finite depth of 1,100 frames, and its record was quarantined.

**Cause.** `OperatorFailures.isOfChain` blamed the record if one function filled a trace of 1,024 frames, however much of the stack the chain had taken.

**Fix.** It adds up the frames of the other functions. From 32,768 on, the chain is to blame, and the run fails.

**Test.** `LargeShapesTest.norIfADeepFunctionComesBeforeThatChain`, and the script of this name.

**Cost.** An endless recursion before so deep a chain stops the run, and is not quarantined. A function that alone takes over 1,024 frames still does not count towards the chain.
