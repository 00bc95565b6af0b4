# A temporary file of `define` makes every run a new job

**Found by** an independent trial of changing a job.

**How it showed.** A step captured a temporary file of `define`. Every run was full, and no approval counted.

**Cause.** The file's random name was part of the plan's hash.

**Fix.** Temporary files are numbered while `define` runs. Later ones keep random names, which a costly map may send to a service.

**Test.** `PlainJavaTest.aTemporaryFileOfDefineLeavesTheJobTheSame`.

**Cost.** None.
