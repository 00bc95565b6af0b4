package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * One change to the inputs: upserts and deletes whose files are durable, or an {@link Operation}.
 *
 * <p>A batch may have lines of several inputs. Whoever cares about one input reads {@link
 * #byInput}.
 *
 * @param input empty for a rollback, and for a batch over several inputs
 * @param content identifies its decoded lines and their order, to tell a repeat from a reused id
 * @param snapshot whether it also deletes every record that it does not mention, of any input
 * @param parts its lines, in order
 * @param operation what it does besides its lines, or null for an ordinary batch.
 * @param source how it moves the source that it came from, or null
 */
// Builds before 0.2 logged these hints, for `submit --only-new` and for the next snapshot.
@JsonIgnoreProperties({"key_hashes", "files"})
public record Batch(
    String id,
    String input,
    String content,
    boolean snapshot,
    Instant received,
    List<Part> parts,
    @JsonInclude(JsonInclude.Include.NON_NULL) Operation operation,
    @JsonInclude(JsonInclude.Include.NON_NULL) SourceMove source)
    implements Serializable {
  /** Starts the content of a run's quarantine, and is followed by its version and its job. */
  public static final String AUTOMATIC_QUARANTINE = Kind.QUARANTINE + "-for-version-";

  /** What a batch does, as it is shown to users. */
  public enum Kind {
    CHANGES,
    SNAPSHOT,
    QUARANTINE,
    RELEASE,
    ROLLBACK;

    /** The content of every batch of one input, but one of changes, starts with its kind. */
    public static Kind ofContent(String content) {
      return Stream.of(values())
          .filter(kind -> content.startsWith(kind + "-"))
          .findAny()
          .orElse(CHANGES);
    }

    /** Returns whether it is a quarantine or a release. */
    public boolean namesRecords() {
      return this == QUARANTINE || this == RELEASE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Batch(
      String id,
      String input,
      String content,
      boolean snapshot,
      Instant received,
      List<Part> parts) {
    this(id, input, content, snapshot, received, parts, null, null);
  }

  /** Returns this batch as one of a source. */
  public Batch moving(SourceMove move) {
    return new Batch(id, input, content, snapshot, received, parts, operation, move);
  }

  /** Returns a batch that has no lines and only carries out an operation. */
  public static Batch of(
      String id, String input, String content, Instant received, Operation operation) {
    return new Batch(id, input, content, false, received, List.of(), operation, null);
  }

  /** Returns one batch with the lines of these, which have one id and different inputs. */
  public static Batch joining(List<Batch> shares) {
    Batch first = shares.get(0);
    if (shares.size() == 1) {
      return first;
    }
    return new Batch(
        first.id,
        "",
        JointContent.of(shares),
        shares.stream().anyMatch(Batch::snapshot),
        first.received,
        shares.stream()
            .flatMap(it -> it.parts.stream().map(part -> part.withInput(it.input)))
            .toList());
  }

  /** Returns batches of one input each, which together have the effect of these. */
  public static List<Batch> byInput(List<Batch> batches) {
    return batches.stream().flatMap(Batch::shares).toList();
  }

  private Stream<Batch> shares() {
    return JointContent.isJoint(content)
        ? JointContent.byInput(input, content).entrySet().stream()
            .map(it -> share(it.getKey(), it.getValue()))
        : Stream.of(this);
  }

  private Batch share(String name, String itsContent) {
    return new Batch(
        id,
        name,
        itsContent,
        snapshot && Kind.ofContent(itsContent) == Kind.SNAPSHOT,
        received,
        parts.stream().filter(part -> part.input().equals(name)).toList());
  }

  /** Returns the oldest version that its markers need, or {@link Long#MAX_VALUE}. */
  public long oldestBasis() {
    return Part.basesOf(parts).stream().findFirst().orElse(Long.MAX_VALUE);
  }

  /** Returns how many parts it has, but at least one. The heap that it takes goes by that. */
  public int weight() {
    return Math.max(1, parts.size());
  }

  /** Returns the sum of {@link Part#recordBytes}. */
  public long recordBytes() {
    return parts.stream().mapToLong(Part::recordBytes).sum();
  }

  /** Returns the size of its records before compression, without those of markers. */
  public long rawBytes() {
    return parts.stream().mapToLong(Part::rawBytes).sum();
  }

  public Kind kind() {
    if (operation != null) {
      return operation.kind();
    }
    return snapshot ? Kind.SNAPSHOT : Kind.CHANGES;
  }
}
