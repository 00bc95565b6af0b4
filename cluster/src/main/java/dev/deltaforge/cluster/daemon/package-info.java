/**
 * Starts, finds, asks and stops daemons. There is one {@link dev.deltaforge.cluster.daemon.Program}
 * for each role.
 *
 * <p>Throughout, an {@code IOException} means "not yet", and its message completes the sentence
 * "waiting for …". A {@code DeltaForgeException} means that an operator must act.
 */
package dev.deltaforge.cluster.daemon;
