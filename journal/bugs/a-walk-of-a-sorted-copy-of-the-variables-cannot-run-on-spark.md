# A walk of a sorted copy of the variables could not run on Spark

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step passed on every variable from a `TreeMap` of them. Its workers differed in one that no row depends on, and every run failed.

**Cause.** Only a walk of the very map was known for one, so each name counted as a setting that rows depend on.

**Fix.** A name that is the map's own object counts like a library's, which may be only passed on.

**Test.** The script of this name.

**Cost.** Workers may differ in such a variable without stopping the run.
