# A front for another class's cache mixed rows

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A costly map and a step shared a helper that loads labels on first use, and keeps them through an object without fields, which calls another class. After an edit a version had rows of both.

**Cause.** An object was taken for one that keeps nothing if its own methods read no changing static field.

**Fix.** The methods that they call count too.

**Test.** `RedeployTest.norDoesOneThatItKeepsForAStep`, and the script.

**Cost.** A token that a shared helper gives to a parser counts again if that parser's callees have a static cache.
