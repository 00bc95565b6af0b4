/**
 * Brings a daemon's disk up to date before the daemon starts.
 *
 * <p>A ZooKeeper server or a JournalNode cannot tell that its disk is empty or restored from an old
 * copy. It would vote as if it had never confirmed what it has lost, and with one peer that lags it
 * would make a majority that forgets. Whatever it confirmed is on some peer too, but on which one
 * is unknown. So its disk is compared with every peer's, and the peers need not be running, which
 * is why a cold start of all works.
 */
package dev.deltaforge.launcher.catchup;
