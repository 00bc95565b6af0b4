package dev.deltaforge.server.schedule;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.server.election.Order;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The orders of one term. Equal orders share one result for as long as the work has not begun, and
 * no longer: a run that has begun may have missed a batch that a later asker knows is accepted.
 */
final class Orders {
  private final Map<Order, CompletableFuture<JsonNode>> waiting = new LinkedHashMap<>();
  private final Set<CompletableFuture<JsonNode>> unanswered = new HashSet<>();
  private boolean cancelled;

  synchronized CompletableFuture<JsonNode> add(Order order) {
    CompletableFuture<JsonNode> result =
        waiting.computeIfAbsent(order, first -> new CompletableFuture<>());
    unanswered.add(result);
    if (cancelled) {
      cancelAll();
    }
    return result;
  }

  /** Takes the order that has waited longest. */
  synchronized Optional<Map.Entry<Order, CompletableFuture<JsonNode>>> take() {
    unanswered.removeIf(CompletableFuture::isDone);
    return waiting.keySet().stream()
        .findFirst()
        .map(order -> Map.entry(order, waiting.remove(order)));
  }

  /** Cancels every order, begun or not, and all that are added later. */
  synchronized void cancelAll() {
    cancelled = true;
    waiting.clear();
    unanswered.forEach(result -> result.cancel(false));
    unanswered.clear();
  }
}
