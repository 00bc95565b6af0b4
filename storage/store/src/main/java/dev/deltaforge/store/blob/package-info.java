/**
 * Key-value separation, as in RocksDB's blob files. A large record's body is compressed alone and
 * written once, and its row in the Z-set holds a pointer in its place. So compaction and
 * retractions handle a few dozen bytes, however large the record is.
 *
 * <p>{@link dev.deltaforge.store.blob.BlobWriter} moves a body to a {@link
 * dev.deltaforge.store.blob.BlobFile}, and ends its row in a {@link
 * dev.deltaforge.store.blob.BlobPointer}. {@link dev.deltaforge.store.blob.BlobReader} turns such a
 * row back into the record.
 */
package dev.deltaforge.store.blob;
