package dev.deltaforge.server.election;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.RecordAtFault;
import dev.deltaforge.protocol.RunStatus;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What the leader tells everyone. Each part is null where there is none.
 *
 * @param building the build of a new job, which goes on beside the runs
 * @param verifying the verifications under way, oldest first; never null
 * @param lastFailure kept across leaders, until a run succeeds
 * @param lastFreshnessS the longest that a batch waited for this leader's last version
 */
public record Activity(
    RunStatus running,
    RunStatus building,
    List<RunStatus> verifying,
    Failure lastFailure,
    Double lastFreshnessS) {
  public static final Activity NONE = new Activity(null, null, List.of(), null, null);

  Activity withoutWork() {
    return new Activity(null, null, List.of(), lastFailure, lastFreshnessS);
  }

  /** Returns how long the older of the run and the build has taken, by the leader's clock. */
  long workSeconds(Instant now) {
    return Stream.of(running, building)
        .filter(Objects::nonNull)
        .mapToLong(work -> Duration.between(work.started(), now).toSeconds())
        .reduce(0, Math::max);
  }

  /** Why a run failed, and how many have failed in a row, and which input records are to blame. */
  public record Failure(
      Instant at,
      ErrorCode code,
      String message,
      int attempts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecordAtFault> records) {}
}
