package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.ErrorCode;
import java.time.Instant;
import java.util.Map;

/**
 * How a source or a sink stands.
 *
 * @param paused whether this store is a copy, or has moved, and nobody has synced the connector
 *     here; or whether a rollback has paused the source
 * @param failure why its last try failed; null if it did not
 * @param position how far a sink has come
 * @param source how far a source has come; null before its first batch
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ConnectorStatus(
    ConnectorSpec spec,
    boolean paused,
    Failure failure,
    ConsumerStatus position,
    SourceState source) {
  /**
   * How far a source has come.
   *
   * @param position in the source's own terms
   * @param batches how many batches have moved the position
   * @param at when the last of them was made
   * @param rolledBack whether the source waits for the operator to choose between replay and skip
   */
  public record SourceState(
      Map<String, String> position, long batches, Instant at, boolean rolledBack) {}

  /** A failure, and when it was first seen. */
  public record Failure(Instant at, ErrorCode code, String message) {}
}
