/**
 * Makes a new store from a backup and from what is left of the store that the backup was made of.
 *
 * <p>{@link dev.deltaforge.lifecycle.restore.Restore} copies the old store with the backup's files
 * in place of its own, which keeps its whole history. It never replays a batch. If a file is lost
 * from both, {@link dev.deltaforge.lifecycle.restore.Salvage} lists what must be sent again.
 */
package dev.deltaforge.lifecycle.restore;
