# A map that ignores case found nothing in the next module

**Found by** an independent trial of the core engine.

**How it showed.** Three HTML responses were counted as one, once the job was divided.

**Cause.** `ModuleCopier` made every map a `LinkedHashMap`.

**Fix.** `RowCopier` serves modules too. Unless a set or map is known to find by `equals`, the next module's look-ups go to the original. See [exact rows](../exact-rows.md).

**Test.** `ModulesTest.aRowBehavesInTheNextModuleAsInItsOwn`.

**Cost.** A key that is a record is copied for each such look-up.
