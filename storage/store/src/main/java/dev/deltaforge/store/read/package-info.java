/**
 * Output tables for readers, straight from the sorted files and with none of the job's code.
 *
 * <p>Start from {@link dev.deltaforge.store.read.TableReader}. One answer is of one version. Files
 * never change, so whatever is read is right; a file that clean-up took away makes the read fail as
 * {@code EXPIRED}, and never makes it end early.
 *
 * <p>A lookup reads one block of each segment in its key's partition. The changes between two
 * versions cost one pass over the segments that they do not share.
 */
package dev.deltaforge.store.read;
