/**
 * Keeps daemons running ({@link dev.deltaforge.launcher.watch.DaemonSupervisor}), and reports on
 * their health ({@link dev.deltaforge.launcher.watch.ClusterStatus}). A daemon never depends on its
 * supervisor: when that ends, the daemon runs on.
 */
package dev.deltaforge.launcher.watch;
