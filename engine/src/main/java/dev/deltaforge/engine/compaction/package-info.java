/**
 * Compaction, as in an LSM tree: rewrites some of a version's segments as fewer, for the next
 * version to use. It changes no Z-set's contents, so it is correct whatever else happens, and may
 * be dropped at any time.
 *
 * <p>{@code CompactionPolicy} picks {@code CompactionJob}s, and {@code Compactor} runs them in
 * {@code CompactionTask}s and checks their digests. It does so in the pauses between runs. Without
 * pauses, a run does the short jobs that are overdue, and {@code LongRounds} does the long ones
 * beside the runs.
 */
package dev.deltaforge.engine.compaction;
