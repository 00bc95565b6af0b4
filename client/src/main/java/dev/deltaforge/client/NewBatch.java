package dev.deltaforge.client;

import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submission.Noise;
import java.util.UUID;

/**
 * A batch to submit, without its lines. However often it is sent, it is accepted at most once.
 *
 * @param id the same id with the same lines is a duplicate; with other lines it is refused
 */
public record NewBatch(String input, String id, Kind kind, Noise noise) {
  public NewBatch(String input, String id, Kind kind) {
    this(input, id, kind, Noise.IGNORED);
  }

  /** Returns a batch of changes with an id that no other batch has. */
  public static NewBatch of(String input) {
    return new NewBatch(input, UUID.randomUUID().toString(), Kind.CHANGES);
  }

  /**
   * Returns this batch under an id of the caller's, so that another process can safely repeat it.
   */
  public NewBatch withId(String newId) {
    return new NewBatch(input, newId, kind, noise);
  }

  /** Returns this batch as another kind, such as a snapshot. */
  public NewBatch withKind(Kind newKind) {
    return new NewBatch(input, id, newKind, noise);
  }

  /**
   * Returns it as a batch whose lines replace the kept records, noise and all, as to redact them.
   */
  public NewBatch exact() {
    return new NewBatch(input, id, kind, Noise.EXACT);
  }
}
