# A decimal lost its scale while a widening was built

**Found by** following the leads of earlier trials.

**How it showed.** A field went from `long` to `BigDecimal`. 100.00 that came before the cutover stayed 100 for good.

**Cause.** The joint schema had the narrow type, which was thought to refuse all that it cannot hold.

**Fix.** The version keeps the decimal, limited to the narrow type, as it keeps a double for a float.

**Test.** `WaitingJobTest.aDecimalKeepsItsScaleForTheJobThatWidensItsField`.

**Cost.** Such a field is parsed twice during the build. Files staged before the deployment must be staged again.
