package dev.deltaforge.server.election;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.error.RecordAtFault;
import java.time.Instant;
import java.util.List;

/**
 * What the leader tells everyone. Each part is null where there is none.
 *
 * @param lastFailure kept across leaders, until a run succeeds
 * @param lastFreshnessS the longest that a batch waited for this leader's last version
 */
public record Activity(Running running, Failure lastFailure, Double lastFreshnessS) {
  public static final Activity NONE = new Activity(null, null, null);

  /** A run in progress, and which of its stages, counted from 0, has begun last. */
  public record Running(Instant started, int stage, int stages, String name) {}

  /** Why a run failed, and how many have failed in a row, and which input records are to blame. */
  public record Failure(
      Instant at,
      ErrorCode code,
      String message,
      int attempts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecordAtFault> records) {}
}
