package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletionException;

/** Waits for a leader in this process. */
final class Results {
  private Results() {}

  static DeltaForgeException stopping() {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "This server is stopping, and may not have done what was asked. Accepted batches are safe. Ask again.");
  }

  /** Returns the order's result, or nothing if the term ended first. */
  static Optional<JsonNode> await(Leader leader, Order order) {
    try {
      return Optional.of(leader.obey(order).join());
    } catch (CancellationException deposed) {
      return Optional.empty();
    } catch (CompletionException e) {
      throw e.getCause() instanceof DeltaForgeException cause ? cause : e;
    }
  }
}
