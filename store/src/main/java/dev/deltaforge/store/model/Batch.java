package dev.deltaforge.store.model;

import java.io.Serializable;
import java.time.Instant;
import java.util.List;

/**
 * Upserts and deletes for one input, whose files are durable.
 *
 * @param content identifies its decoded lines and their order, to tell a repeat from a reused id
 * @param snapshot whether it also deletes every record that it does not mention
 * @param parts its lines, in order
 * @param files for a snapshot, the files that those came from, in order
 */
public record Batch(
    String id,
    String input,
    String content,
    boolean snapshot,
    Instant received,
    List<Part> parts,
    List<File> files)
    implements Serializable {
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
}
