# A file that the JDK opened by itself mixed rows

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** An included stylesheet was edited, and a version had rows of both.

**Cause.** Only the job's classes are rewritten, so only their calls were noted.

**Fix.** The JDK's XML classes open every stylesheet, schema, DTD and entity as a `file:` URL. `FileUrls` stands in for the handler of those, and notes the file if a job's class has called the parser. The places that a `URLClassLoader` is given are noted too.
An agent would see every file, but needs a jar on each executor before its JVM starts. A resolver for each of the six XML interfaces would be lost as soon as the job sets its own.
A file that another part of the JDK finds, such as a font, is still not seen.

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows` and `aClassThatAStepLoadsFromAnotherJarMixesNoRows`, and the script, on Java 17 and 25.

**Cost.** The command opens `java.net`, as Spark does. It starts no slower.
