/**
 * Copies of a store's files on local disk, and open files that many readers share. Blocks are
 * cached by {@link dev.deltaforge.zset.BlockCache}.
 *
 * <p>The store's files never change, so a copy is never stale, only absent or damaged. Nothing here
 * is synced or locked, and no failure of the local disk reaches a caller: a page that cannot be
 * verified is a cache miss. Processes and stores may share one folder.
 */
package dev.deltaforge.store.cache;
