/**
 * Starts a whole cluster from one description: {@link dev.deltaforge.launcher.LocalCluster} on this
 * machine, {@link dev.deltaforge.launcher.NodeLauncher} on each of many.
 *
 * <p>The layers, lowest first: {@code description} says which daemons there are; {@code settings}
 * configures each; {@code catchup} repairs a disk that may be old; {@code process} starts and finds
 * JVMs; {@code daemon} knows each role; {@code watch} keeps them running. There is no central order
 * of starting: each daemon waits for what it needs.
 */
package dev.deltaforge.launcher;
