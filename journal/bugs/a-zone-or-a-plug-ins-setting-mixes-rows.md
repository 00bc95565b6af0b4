# A zone, or a plug-in's setting, mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** After a restart, `%tF` in another zone, or a property that a class loaded by name reads, gave mixed rows.

**Cause.** Both were compared only if followed code plainly asked for them.

**Fix.** The zone is compared for every job. For a step that reflects or binds, so are all settings that the job's own classes name.

**Test.** `RedeployTest.norDoesATimeZone…` and `norDoesASetting…`.

**Cost.** A driver in another time zone rebuilds every step.
