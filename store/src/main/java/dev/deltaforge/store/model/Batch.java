package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/**
 * One change to the inputs: upserts and deletes whose files are durable, or an {@link Operation}.
 *
 * @param content identifies its decoded lines and their order, to tell a repeat from a reused id
 * @param snapshot whether it also deletes every record that it does not mention
 * @param parts its lines, in order
 * @param files for a snapshot, the files that those came from, in order
 * @param operation what it does besides its lines, or null for an ordinary batch. It is left out of
 *     the log when null, so version 0.1 still reads ordinary batches and refuses all others.
 */
@JsonIgnoreProperties("key_hashes") // Builds before 0.2 logged this hint for `submit --only-new`.
public record Batch(
    String id,
    String input,
    String content,
    boolean snapshot,
    Instant received,
    List<Part> parts,
    List<File> files,
    @JsonInclude(JsonInclude.Include.NON_NULL) Operation operation)
    implements Serializable {
  /** What a batch does, as it is shown to users. */
  public enum Kind {
    CHANGES,
    SNAPSHOT,
    QUARANTINE,
    RELEASE,
    ROLLBACK;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What the next snapshot must know to name a file's parts again, instead of parsing it. */
  public record File(String hash, int parts, String content, long skipped)
      implements Serializable {}

  public Batch(
      String id,
      String input,
      String content,
      boolean snapshot,
      Instant received,
      List<Part> parts) {
    this(id, input, content, snapshot, received, parts, List.of());
  }

  public Batch(
      String id,
      String input,
      String content,
      boolean snapshot,
      Instant received,
      List<Part> parts,
      List<File> files) {
    this(id, input, content, snapshot, received, parts, files, null);
  }

  /** Returns a batch that has no lines and only carries out an operation. */
  public static Batch of(
      String id, String input, String content, Instant received, Operation operation) {
    return new Batch(id, input, content, false, received, List.of(), List.of(), operation);
  }

  public Kind kind() {
    if (operation != null) {
      return operation.kind();
    }
    return snapshot ? Kind.SNAPSHOT : Kind.CHANGES;
  }
}
