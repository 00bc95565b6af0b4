package dev.deltaforge.engine.ingest;

import java.util.Optional;
import java.util.UUID;

/**
 * What is asked of a batch, apart from its lines.
 *
 * @param id the same id with the same lines is a duplicate; with other lines it is refused
 * @param input may be left out if the job has only one
 */
public record Submission(String id, Optional<String> input, Kind kind) {
  /** What becomes of the records that a batch does not mention. */
  public enum Kind {
    /** They stay. */
    CHANGES,
    /** They are deleted, but the batch is refused if they are most of the input. */
    SNAPSHOT,
    /** They are deleted, however many they are. */
    CONFIRMED_SNAPSHOT
  }

  /** Returns changes to the job's only input, under an id that no other batch has. */
  public static Submission fresh() {
    return new Submission(UUID.randomUUID().toString(), Optional.empty(), Kind.CHANGES);
  }

  public Submission withId(String newId) {
    return new Submission(newId, input, kind);
  }

  public Submission withInput(String name) {
    return new Submission(id, Optional.of(name), kind);
  }

  public Submission withKind(Kind newKind) {
    return new Submission(id, input, newKind);
  }
}
