# A waiting job's `body` dropped the live job's fetches

**Found by** an independent trial of the core.

**How it showed.** A preview added `body` to whole fetches. A 404 whose text was cut short was then skipped as failed, also after the cancellation, and the live table kept the page.

**Cause.** `FetchFields` went by the stored fields, which include those of a waiting job. Its headers changed the validators likewise.

**Fix.** [The live job's fields decide](../live-fields.md). A body that only a waiting job wants is left empty if it cannot be read.

**Test.** `RandomDeploymentsTest`.
