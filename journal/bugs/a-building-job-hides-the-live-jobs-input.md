# A job that was being built hid the live job's input

**Found by** an independent trial of the operator's tools.

**How it showed.** After `deploy` of a job that drops an input, `quarantined` said that the live version had no record of it in quarantine. `submit`, `quarantine`, `release` and `export --input` knew no such input, so a poison record stopped the live job for the whole build.

**Cause.** These commands went by the newest deployment alone.

**Fix.** For an input that the newest job lacks, they go by the job that publishes. An export goes by the latest remembered job that declares it, so it also works after the cutover.

**Test.** `DroppedInputTest`.

**Cost.** To export a dropped input loads the job that declared it.
