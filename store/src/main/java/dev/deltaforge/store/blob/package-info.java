/**
 * Key-value separation, as in RocksDB's blob files. A large record's body is compressed alone and
 * written once, and its row in the sorted set holds a pointer in its place. So compaction and
 * retractions handle a few dozen bytes, however large the record is.
 */
package dev.deltaforge.store.blob;
