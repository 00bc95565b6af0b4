# A file that native code writes makes every run full (open)

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step gives native code the path of a trace or a cache, which that appends to. Each run is a full one, unless the name ends in `.log`. The rows are right.

**Cause.** [The files that a step names for native code](a-file-that-a-step-names-for-native-code-mixes-rows.md) are compared, and nothing shows who has written one.

**Fix.** Open. To undo the comparison would mix rows again after a model is replaced. So would a rule that a file which changes during a run is the job's own, if the model is replaced just then.

**Test.** The script is expected to fail.

**Cost.** None.
