# `batches` counted an early revisit twice

**Found by** an independent trial of the journal's leads.

**How it showed.** A batch of a revisit and then its fetch was listed with three lines. No table was wrong.

**Cause.** A last part repeats such revisits, so that a run meets them after their fetch. The list summed all parts.

**Fix.** That part is marked as an `echo`, and the list leaves it out.

**Test.** `RevisitTest.aRevisitBeforeItsFetchIsListedAsOneLine`.

**Cost.** One optional field in format 7.
