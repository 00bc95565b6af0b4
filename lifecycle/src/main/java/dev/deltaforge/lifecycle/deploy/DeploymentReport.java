package dev.deltaforge.lifecycle.deploy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.errors.RecordAtFault;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * One {@code deploy}, and what became of it.
 *
 * @param number counts the store's deployments from 1
 * @param job the identity that its versions name; null if that is not known yet
 * @param change how it differs from the next in the list, which came before it; null for the last
 * @param deployed an ISO 8601 instant
 * @param failure why it failed, or why the last attempt to build it did; or null
 */
@JsonNaming(SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public record DeploymentReport(
    long number,
    Phase state,
    String pipeline,
    String job,
    String change,
    String deployed,
    Failure failure,
    BundleReport bundle) {

  /** Where a deployment stands. The names are part of the store's format. */
  public enum Phase {
    /** Its state is being built, or is about to be, while an earlier job publishes. */
    BUILDING,
    /** As {@link #BUILDING}, but a check holds its cutover. It is stored as that phase. */
    HELD,
    /** It publishes the versions. */
    LIVE,
    /** It failed or was cancelled before it published a version. */
    FAILED,
    /** Another was deployed before it published a version. */
    SUPERSEDED,
    /** It was live, until a later one was. */
    RETIRED;

    /** Returns whether it may yet go live. */
    public boolean waits() {
      return this == BUILDING || this == HELD;
    }

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** {@code at} is an ISO 8601 instant. */
  public record Failure(
      String at,
      ErrorCode code,
      String message,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RecordAtFault> records) {
    /** A job's exception may quote a whole page. */
    private static final int MAX_MESSAGE_LENGTH = 4000;

    /**
     * What a failed run says of its batches and of the record at fault. A build is a run, but the
     * live job goes on publishing those batches, and has no trouble with that record.
     */
    private static final Pattern ONLY_TRUE_OF_A_RUN =
        Pattern.compile(
            " ?Nothing was published[a-z ]*, and the batches stay pending\\.| ?"
                + Pattern.quote(PoisonRecordException.ADVICE)
                + "(?s:.*)");

    public Failure {
      records = Objects.requireNonNullElse(records, List.of());
    }

    /** Returns it without the text and the records, which may quote what has been deleted. */
    Failure erased() {
      return code == ErrorCode.CANCELLED
          ? this
          : new Failure(at, code, "A full run has erased the reason.", List.of());
    }

    public static Failure of(DeltaForgeException cause) {
      String message = ONLY_TRUE_OF_A_RUN.matcher(cause.getMessage()).replaceAll("");
      return new Failure(
          Instant.now().toString(),
          cause.code(),
          message.length() <= MAX_MESSAGE_LENGTH
              ? message
              : message.substring(0, MAX_MESSAGE_LENGTH) + "…",
          RecordAtFault.in(cause));
    }
  }
}
