# A chain of a thousand maps overflowed the stack

**Found by** the author of the fix for 600 filters.

**How it showed.** `init` died of a bare `StackOverflowError`, from about 900 steps in a row.

**Cause.** Planning and running recurse for each step, and nothing bounded their number.

**Fix.** `define` refuses a table that is more than 750 steps from an input. 750 filters, and 250 splits of three steps, are deployed and run.

**Test.** `LargeShapesTest.aChainThatNoStackWouldHoldIsRefusedInDefine`.

**Cost.** A job of 751 to about 900 steps in a row, which only the last build could run, no longer loads.
