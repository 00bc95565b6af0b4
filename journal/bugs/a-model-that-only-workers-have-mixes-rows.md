# A model that only the workers had mixed rows

**Found by** an independent trial of the fixes for changed jobs, as a lead.

**How it showed.** The file was edited on the workers, and the next run on Spark published rows of both models.

**Cause.** Only the driver hashed files, and for it this one was always missing.

**Fix.** [As for a computed name](a-file-whose-name-is-computed-mixes-rows.md): the tasks hash and compare it.

**Test.** The script, and `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`.

**Cost.** An edit causes a full run, and workers with different files fail it.
