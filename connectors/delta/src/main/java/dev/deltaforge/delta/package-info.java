/**
 * The source for Delta Lake. Delta Kernel lists a version's files and deletion vectors, and {@code
 * LakeBatch} compares two versions. The reasons are in journal/lake-sources.md.
 */
package dev.deltaforge.delta;
