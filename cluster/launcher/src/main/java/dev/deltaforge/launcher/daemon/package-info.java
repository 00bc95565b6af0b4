/**
 * What each kind of daemon needs before it starts, how it is started, and how it is asked whether
 * it works. There is one {@link dev.deltaforge.launcher.daemon.Program} for each role.
 *
 * <p>Here and in {@code process} and {@code watch}, an {@code IOException} means "not yet", and its
 * message completes the sentence "waiting for …". A {@code DeltaForgeException} means that an
 * operator must act.
 */
package dev.deltaforge.launcher.daemon;
