# An accessor was applied twice in the next module

**Found by** an independent trial of the core engine.

**How it showed.** A sale of 500 and a refund of 200 added up to 700.

**Cause.** `ModuleCopier` filled the copy's fields from the accessors.

**Fix.** `RowCopier` serves modules too, and reads fields. Codecs write by accessor, and [are checked](a-saved-record-comes-back-changed.md).

**Test.** `ModulesTest.aRowBehavesInTheNextModuleAsInItsOwn`.

**Cost.** Reflection replaces a method handle. This was not measured.
