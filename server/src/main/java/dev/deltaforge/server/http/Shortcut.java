package dev.deltaforge.server.http;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.eclipse.jetty.util.Attributes;

/** Answers some requests of a route from memory. It must never wait, not even for a file. */
public interface Shortcut {
  /**
   * Returns the JSON that the route would answer. If it returns nothing or fails, the route takes
   * the request, and finds any {@code notes} among the request's attributes.
   *
   * @param path the parameters in the route's path
   * @param thread where to go on after a wait
   */
  CompletableFuture<Optional<byte[]>> answer(
      Map<String, String> path, RequestParameters query, Attributes notes, Executor thread);
}
