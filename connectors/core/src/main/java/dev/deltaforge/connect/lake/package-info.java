/**
 * Follows a lake table by comparing two of its snapshots. A format's module lists their files as a
 * {@link LakeTable}, and {@link LakeBatch} does the rest. The reasons are in
 * journal/lake-sources.md.
 */
package dev.deltaforge.connect.lake;
