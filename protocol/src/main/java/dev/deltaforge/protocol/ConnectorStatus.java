package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.ErrorCode;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How a source or a sink stands.
 *
 * @param paused whether this store is a copy, or has moved, and nobody has synced the connector
 *     here; or whether a rollback has paused the source
 * @param failure why its last try failed; null if it did not
 * @param position how far a sink has come
 * @param source how far a source has come; null before its first batch
 * @param notices what else a source has to tell; null if nothing
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ConnectorStatus(
    ConnectorSpec spec,
    boolean paused,
    Failure failure,
    ConsumerStatus position,
    SourceState source,
    Notices notices) {
  /**
   * What an operator should know of a source.
   *
   * @param waiting what its last read found and did not take, and why
   * @param warnings the latest of its batches, oldest first
   */
  public record Notices(List<String> waiting, List<String> warnings) {
    public static final Notices NONE = new Notices(List.of(), List.of());
    private static final int MOST_WARNINGS = 20;
    private static final int LONGEST_WARNING = 1000;

    public Notices withWaiting(List<String> now) {
      return new Notices(now, warnings);
    }

    /** Returns these notices with some more warnings, and perhaps without the oldest. */
    public Notices plus(List<String> more) {
      List<String> all =
          Stream.concat(warnings.stream(), more.stream())
              .map(it -> it.substring(0, Math.min(it.length(), LONGEST_WARNING)))
              .distinct()
              .toList();
      return new Notices(waiting, all.subList(Math.max(0, all.size() - MOST_WARNINGS), all.size()));
    }
  }

  /**
   * How far a source has come.
   *
   * @param position in the source's own terms
   * @param batches how often the position was saved, which is mostly with a batch
   * @param at when the last batch was made
   * @param rolledBack whether the source waits for the operator to choose between replay and skip
   */
  public record SourceState(
      Map<String, String> position, long batches, Instant at, boolean rolledBack) {}

  /** A failure, and when it was first seen. */
  public record Failure(Instant at, ErrorCode code, String message) {}
}
