# A file that a costly map put in a library's cache mixed rows

**Found by** an independent trial of the fixes around what a job reads.

**How it showed.** A method that a step calls too asked a Guava cache, and on a miss read the file and put it there. After an edit a version had rows of both contents.

**Cause.** Only the JDK's containers were known [to keep something](a-file-that-a-costly-map-loads-lazily-mixes-rows.md).

**Fix.** Any field of the job's may, unless its type is known to hold nothing, as a path, a logger or a mapper is.

**Test.** `RedeployTest.norDoesOneThatItKeepsForAStep`, and the script.

**Cost.** More of the files that a function reads through a helper of the steps count.
