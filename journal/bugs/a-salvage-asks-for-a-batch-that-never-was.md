# A salvage asked for a batch that never was

**Found by** hand, and then shown by a test.

**How it showed.** The batch log's last entry was damaged, and its only batch was published. A step said to repeat the batch after that, and that a receipt had its number.

**Cause.** Such an entry holds one place beyond the newest version, since it may also have had a pending batch. The two cases leave the same readable bytes.

**Fix.** The place stays, and the step asks for the batch only if a receipt had that number.

**Test.** `SalvageStepsTest.noStepClaimsABatchThatALostLastEntryOnlyMayHaveHad`.

**Cost.** None.
