/**
 * Agreement between processes that share nothing but a directory: a numbered log, in which each
 * slot is filled once. Knows nothing of batches or versions. The protocol is given in
 * docs/store.md.
 */
package dev.deltaforge.store.log;
