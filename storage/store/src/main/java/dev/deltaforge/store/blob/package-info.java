/**
 * Key-value separation, as in RocksDB's blob files. A large record's body is compressed alone and
 * written once, and its row in the Z-set holds a pointer in its place. So compaction and
 * retractions handle a few dozen bytes, however large the record is.
 *
 * <p>{@link dev.deltaforge.store.blob.BlobWriter} moves a body to a {@link
 * dev.deltaforge.store.blob.BlobFile}, and ends its row in a {@link
 * dev.deltaforge.store.blob.BlobPointer}. {@link dev.deltaforge.store.blob.BlobReader} turns such a
 * row back into the record.
 *
 * <p>For each blob file, a version holds the count and digest of the rows that point into it, and
 * lets the file go when both are zero. Compaction copies the live bodies out of a file that is less
 * than half live. A row may instead hold a difference from a base of 4 KiB to 4 MiB, if that takes
 * at most 64 KiB and an eighth of the stored base.
 */
package dev.deltaforge.store.blob;
