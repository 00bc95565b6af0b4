package dev.deltaforge.protocol;

import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;

/**
 * What is asked of a batch, apart from its lines.
 *
 * @param id the same id with the same lines is a duplicate; with other lines it is refused
 * @param input may be left out if the job has only one, or if the id has been accepted
 * @param ignoresTableLog whether its files may lie in a table with a log, such as one of Delta
 *     Lake, because the caller knows that they all count
 */
public record Submission(
    String id, Optional<String> input, Kind kind, boolean ignoresTableLog, Noise noise) {
  /** Stands in a URL for an input that was left out. */
  public static final String UNNAMED_INPUT = "-";

  private static final int LONGEST_ID = 1024;

  /** What becomes of the records that a batch does not mention. */
  public enum Kind {
    /** They stay. The batch is refused if a web archive in it has a revisit of another URL. */
    CHANGES,
    /**
     * They are deleted, but the batch is refused if they are most of the input, if a web archive in
     * it has a failed fetch, or if it would undo newer records or deletes.
     */
    SNAPSHOT,
    /** They are deleted, however many they are, unless that would undo newer records or deletes. */
    CONFIRMED_SNAPSHOT,
    /** As {@link #SNAPSHOT}, but it forgets all earlier order values and deletes. */
    RESET,
    /** Both of those: the input becomes what the batch says, unchecked. */
    CONFIRMED_RESET,
    /** They stay, and revisits of another URL are skipped. */
    CHANGES_SKIPPING_REVISITS;

    /** Returns the query parameter that names the inputs of this kind in a batch over several. */
    public String parameter() {
      return switch (this) {
        case CHANGES -> "input";
        case SNAPSHOT -> "snapshot_of";
        case CONFIRMED_SNAPSHOT -> "confirmed_snapshot_of";
        case RESET -> "reset_of";
        case CONFIRMED_RESET -> "confirmed_reset_of";
        case CHANGES_SKIPPING_REVISITS -> "skip_revisits_of";
      };
    }

    public boolean isSnapshot() {
      return this == SNAPSHOT || isConfirmed() || resetsOrder();
    }

    public boolean isConfirmed() {
      return this == CONFIRMED_SNAPSHOT || this == CONFIRMED_RESET;
    }

    public boolean resetsOrder() {
      return this == RESET || this == CONFIRMED_RESET;
    }

    /** Returns this kind of snapshot, with the consent to what it deletes. */
    public Kind confirmed() {
      return switch (this) {
        case SNAPSHOT -> CONFIRMED_SNAPSHOT;
        case RESET -> CONFIRMED_RESET;
        default -> this;
      };
    }
  }

  public Submission {
    checkId(id);
    noise = Objects.requireNonNullElse(noise, Noise.IGNORED);
  }

  public Submission(String id, Optional<String> input, Kind kind, boolean ignoresTableLog) {
    this(id, input, kind, ignoresTableLog, Noise.IGNORED);
  }

  public Submission(String id, Optional<String> input, Kind kind) {
    this(id, input, kind, false);
  }

  /** Returns the input that a name in a URL stands for. */
  public static Optional<String> inputOf(String name) {
    return Optional.of(name).filter(it -> !it.equals(UNNAMED_INPUT));
  }

  /** Refuses an id that no batch may have. */
  public static void checkId(String id) {
    if (id.isEmpty() || id.length() > LONGEST_ID) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          "A batch's id has from 1 to %,d characters. Nothing was accepted.".formatted(LONGEST_ID));
    }
  }

  /** Returns changes to the job's only input, under an id that no other batch has. */
  public static Submission fresh() {
    return new Submission(UUID.randomUUID().toString(), Optional.empty(), Kind.CHANGES);
  }

  public Submission withId(String newId) {
    return new Submission(newId, input, kind, ignoresTableLog, noise);
  }

  public Submission withInput(String name) {
    return new Submission(id, Optional.of(name), kind, ignoresTableLog, noise);
  }

  public Submission withKind(Kind newKind) {
    return new Submission(id, input, newKind, ignoresTableLog, noise);
  }

  public Submission ignoringTableLog() {
    return new Submission(id, input, kind, true, noise);
  }

  public Submission with(Noise other) {
    return new Submission(id, input, kind, ignoresTableLog, other);
  }

  /**
   * What becomes of a line for which its input's function gives the same as for the kept record.
   */
  public enum Noise {
    /** It need not be stored. */
    IGNORED,
    /** It is stored, and the function is not called until the run: it may have ended a process. */
    KEPT,
    /** As {@link #KEPT}, and no later line brings back the record that it replaces. */
    EXACT
  }
}
