/**
 * Starts a daemon's JVM, finds it again among this machine's processes, and asks it questions over
 * the network. No process id is ever saved, so a launcher can be killed, and the next one finds the
 * same daemons.
 */
package dev.deltaforge.launcher.process;
