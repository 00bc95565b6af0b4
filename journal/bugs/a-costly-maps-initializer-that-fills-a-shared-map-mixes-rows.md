# A costly map's initializer that filled a shared map mixed rows

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A class that only the function used loaded labels in its initializer, and a step got them through a map. After an edit a version had rows of both.

**Cause.** An initializer that no step reached did not count.

**Fix.** That saving is undone.

**Test.** `RedeployTest.norDoesOneThatAnInitializerOfTheFunctionsPassesOn`, and the script.

**Cost.** [A static token causes full runs](a-costly-clients-static-token-makes-runs-full.md) again.
