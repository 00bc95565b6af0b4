# A file that the JDK opens by itself mixes rows

**Found by** an independent trial of the comparison of what a job reads.

**How it showed.** An included stylesheet was edited, and a version had rows of both.

**Cause.** Only the job's classes are rewritten, so only their calls are noted. A folder that a library lists is left out on purpose, since libraries list the temporary folder.

**Fix.** Open. To see the JDK's own calls takes an agent in every JVM, or a security manager, which later versions of Java lack.

**Test.** The script is expected to fail.

**Cost.** None.
