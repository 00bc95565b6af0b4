# An edited request kept a costly map's answers

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** `deploy` accepted another URI in a captured `HttpRequest.Builder` under the same label.

**Cause.** An object that cannot be inspected counted by its class alone.

**Fix.** A function that captures one counts as changed by any edit of the job.

**Test.** `CostlyVersionsTest.anEditOfAClosedObjectThatTheFunctionCapturesIsRefused`.

**Cost.** Such a function needs `--keep-answers` after every edit.
