/**
 * Keeps a job's code from taking its process down: limits the CPU time of one record, finds out
 * which record exhausted the heap, and stops tasks that are no longer wanted.
 *
 * <p>A runner runs each task under a {@code TaskSupervisor}. The task reports its position to a
 * {@code TaskMonitor}, which the {@code Watchdog} samples from another thread. {@code JobRewriter}
 * makes the job's classes call {@code JobHooks}, so that they can neither exit nor ignore a stop.
 *
 * <p>A record is blamed only once its failure has recurred: an exception in freshly loaded classes,
 * a full heap with the task alone in its process, or a third death of a process. No record is
 * blamed for a failed scratch disk, a class that cannot be loaded, a leak that leaves the heap over
 * 60% full, or a call that only waits.
 *
 * <p>A function that fails half-way through updating a static cache could spoil later records. So
 * the process then loads the job's classes afresh, and repeats every task that used the old
 * classes. Their native memory, listening ports and busy threads stay.
 */
package dev.deltaforge.engine.watch;
