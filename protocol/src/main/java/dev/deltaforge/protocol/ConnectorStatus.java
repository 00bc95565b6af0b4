package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.ErrorCode;
import java.time.Instant;

/**
 * How a source or a sink stands.
 *
 * @param paused whether this store is a copy, or has moved, and nobody has synced the connector
 *     here
 * @param failure why its last try failed; null if it did not
 * @param position how far a sink has come
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ConnectorStatus(
    ConnectorSpec spec, boolean paused, Failure failure, ConsumerStatus position) {

  /** A failure, and when it was first seen. */
  public record Failure(Instant at, ErrorCode code, String message) {}
}
