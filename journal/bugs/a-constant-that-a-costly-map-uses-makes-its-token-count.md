# A constant that a costly map used made its token count

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A costly function called `FEE.add(price)` on a `BigDecimal` that a step reads too. Each change of the price's file caused a full run.

**Cause.** A call was taken to store something by its name alone.

**Fix.** None stores anything in the JDK's immutable classes.

**Test.** `RedeployTest.aTokenThatItStoresElsewhereIsNoReasonToRebuild`, and the script.

**Cost.** None.
