# A library's computed name escaped `--reread`

**Found by** reading.

**How it showed.** A library loaded a class of the job by a name from a record, and the line was taken for noise. No run sees such a line, so an edit of that class would have passed for the same function.

**Cause.** `ModuleReach` expects a library to compute only the names of its own classes. Without that, nearly every edit would need `--reread`.

**Fix.** Uploads check that expectation. Once a module has loaded a class by name, and has one that `ModuleReach` misses, its lines stay whole.

**Test.** `EditedModulesTest.aLineIsNoNoiseIfALibraryLoadsTheJobsClassByAComputedName`.

**Cost.** Such a job stores its noise, also if its runs load that class too. A module that loads any class by name has its jars read once in each process that compares lines.
