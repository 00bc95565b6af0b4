/**
 * Keeps daemons running ({@link dev.deltaforge.cluster.watch.Keeper}), and reports on their health
 * ({@link dev.deltaforge.cluster.watch.Status}). A daemon never depends on its watcher: when that
 * ends, the daemon runs on.
 */
package dev.deltaforge.cluster.watch;
