# A `StringSource` of Spring could not be compiled

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A job that compiled a stylesheet from a `StreamSource` whose setters throw could not be loaded.

**Cause.** The engine put its hashing streams into the job's own source.

**Fix.** The compiler gets a new source.

**Test.** `RedeployTest.theTextThatDefineHasCompiledIsCompared`, and the script.

**Cost.** None.
