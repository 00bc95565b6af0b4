# Class archives and the guard

**The problem.** In a rehearsal on ten workers, every executor crashed in its first task, inside Java 17's `klassVtable::update_inherited_vtable`. No cluster of more than five machines could have run `webindex`.

**The cause.** A class archive holds classes compiled for Java 5, such as ASM's, without linking them. Once the guard has redefined any class, Java builds the method table of each archived class as it loads it.
We infer from the stack that it crashes if the superclass was loaded before the redefinition and is still not linked. Our rewriting of a job loads ASM's visitors early, and [the shared sort](sorting-once.md) had just begun to load their subclasses on executors.

**Why no test saw it.** Clusters on one machine make no archive, to start sooner. [An earlier crash](wide-ingest.md#a-crash-that-the-trial-found) had the same blind spot, and its test covered only the JDK's classes.

**The fix.** The archive leaves out every listed class that was compiled for Java 5 or earlier, in 25 lines. `ClassArchiveIT` now runs the demo on the executors' archive; without the fix, that demo crashes in the same place.
To drop the archive would have removed the cause, but it [shortens the start of executors](cold-workers.md) by a quarter.
