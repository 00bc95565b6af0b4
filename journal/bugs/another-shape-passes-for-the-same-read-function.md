# Another shape passed for the same read function

**Found by** an independent trial of the core.

**How it showed.** Two `@Named` marks were swapped. `deploy` asked for no `--reread`, and rows were stale.

**Cause.** The hash covered code, but neither annotations nor type arguments.

**Fix.** It covers the shapes of the record and the result, and a function that calls `Codec` counts as using reflection. If a stored hash differs, `deploy` hashes the live job anew, so an upgrade asks for no consent.

**Test.** `LiveFieldsTest.anotherShapeOfAFunctionsRecordOrResultNeedsConsent`, and the test after it.
