# A constructor was applied twice in the next module

**Found by** an independent trial of the open leads.

**How it showed.** A constructor decoded a URL, so `a%2Bb` and `a+b` became one key once the job was divided.

**Cause.** Only its constructor can make a record, and `ModuleCopier` never looked at the result.

**Fix.** The copy is compared with the original's fields. If they differ, the run stops, names the record's class, and blames no input record. See [exact rows](../exact-rows.md).

**Test.** `ModulesTest.aRowThatItsConstructorWouldChangeAgainIsRefusedByName`.

**Cost.** Such a job needs an edit.
