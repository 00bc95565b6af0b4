/**
 * What a process that serves many readers keeps at hand: open files, and the blocks that are read
 * most. Both are bounded, and neither can go stale, because a store's files never change.
 */
package dev.deltaforge.store.cache;
