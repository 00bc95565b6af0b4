/**
 * A store as a service. {@link dev.deltaforge.server.Server} puts together:
 *
 * <ul>
 *   <li>{@code routes}, the API, which stands on {@code http};
 *   <li>{@code schedule}, what the leader does, which stands on {@code election};
 *   <li>{@code metrics}, and the console in this module's resources.
 * </ul>
 *
 * <p>A server keeps nothing of its own. Any server takes any request, and any may be killed.
 */
package dev.deltaforge.server;
