/**
 * Agreement between processes: a numbered {@link dev.deltaforge.store.log.CommitLog}, in which each
 * entry is written once. Knows nothing of batches or versions. A {@link
 * dev.deltaforge.store.log.LogStore} keeps logs on a file system or in a bucket, by the protocols
 * in docs/internals/store.md.
 */
package dev.deltaforge.store.log;
