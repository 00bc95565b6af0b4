/**
 * Cuts work that is too large for one run into slices, each of which outlasts a crash.
 *
 * <p>Not sliced are {@code verify}, a job with a costly map, a backfill that keeps some steps, and
 * a small change that turns into a full run. A snapshot makes its deletions in its last slice.
 * Files that later slices compact away stay until the version is published.
 */
package dev.deltaforge.engine.slice;
