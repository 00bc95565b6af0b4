/**
 * Parses the files of a batch and writes their records as parts, the files that a run reads.
 *
 * <p>{@link Parser} cuts each file into chunks, and shares them among {@link HelperThreads}. {@link
 * PartWriter} writes a chunk's records with their fingerprints, by which a run detects the records
 * that did not change. The result for each file is a {@link ParsedFile}.
 */
package dev.deltaforge.formats.parse;
