package dev.deltaforge.store.model;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Some consecutive lines of a batch. Their keys and fingerprints are kept apart from their bodies,
 * so that a run reads only the bodies that changed.
 *
 * @param rawBytes the size of its records before compression, without those of markers
 * @param original what was kept as it came and holds the bodies, or null
 * @param input its input in a batch over several, and otherwise null
 * @param markers its lines whose bodies were not written, or null
 * @param echo whether it only repeats lines of the batch's earlier parts
 */
@JsonIgnoreProperties("lacks_captures") // Format 5 wrote this.
public record Part(
    Segment index,
    Segment bodies,
    long rawBytes,
    Original original,
    @JsonInclude(JsonInclude.Include.NON_NULL) String input,
    @JsonInclude(JsonInclude.Include.NON_NULL) Markers markers,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean echo)
    implements Serializable {
  /**
   * So many upserts have no body, since the version {@code basis} has the very same records.
   *
   * @param bytes about the size of those records before compression
   * @param noise how many of them have instead a record that gives the same result
   * @param function the hash of the function that gave those results, or 0
   */
  public record Markers(
      long basis,
      int count,
      long bytes,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) int noise,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long function)
      implements Serializable {}

  /**
   * Bytes as their producer wrote them: so many, from {@code start} on, of a file somewhere under
   * the folder that holds the part's segments.
   */
  public record Original(String file, long start, long size) implements Serializable {}

  public Part(
      Segment index,
      Segment bodies,
      long rawBytes,
      Original original,
      String input,
      Markers markers) {
    this(index, bodies, rawBytes, original, input, markers, false);
  }

  /** Returns the part as it is once its bytes have been copied to these places. */
  public Part movedTo(Segment newIndex, Segment newBodies, Original newOriginal) {
    return new Part(newIndex, newBodies, rawBytes, newOriginal, input, markers, echo);
  }

  Part withInput(String name) {
    return new Part(index, bodies, rawBytes, original, name, markers, echo);
  }

  /** Returns the part with another basis, which must have the records of all its markers. */
  public Part withBasis(long version) {
    return new Part(
        index,
        bodies,
        rawBytes,
        original,
        input,
        new Markers(version, markers.count, markers.bytes, markers.noise, markers.function),
        echo);
  }

  /** Returns the versions that the markers of these parts need. */
  public static NavigableSet<Long> basesOf(Collection<Part> parts) {
    NavigableSet<Long> bases = new TreeSet<>();
    parts.stream().filter(it -> it.markers != null).forEach(it -> bases.add(it.markers.basis));
    return bases;
  }

  /** Returns the most that a run may have to read for it, since a marker's key may have changed. */
  public long recordBytes() {
    return rawBytes + (markers == null ? 0 : markers.bytes);
  }

  /** Returns how many lines of these parts differed from their kept records only in noise. */
  public static long noiseIn(Collection<Part> parts) {
    return parts.stream().mapToLong(it -> it.markers == null ? 0 : it.markers.noise).sum();
  }

  /** Returns how many of its lines are no markers. */
  public long wholeLines() {
    return lines() - (markers == null ? 0 : markers.count);
  }

  /** Returns a position near most of its bytes. */
  public FilePosition position() {
    return original == null
        ? new FilePosition(bodies.file(), bodies.rootOffset(), index.bytes() + bodies.bytes())
        : new FilePosition(original.file(), original.start(), original.size());
  }

  /** Returns whether its bodies are uncompressed, so that any one of them is cheap to read. */
  public boolean hasPlainBodies() {
    return original == null && bodies.bytes() >= rawBytes;
  }

  public long lines() {
    return index.entries();
  }

  /** Returns about what these parts take in the storage. Several may share one original. */
  public static long storedBytes(List<Part> parts) {
    Stream<Original> originals = parts.stream().map(Part::original).filter(Objects::nonNull);
    return originals.distinct().mapToLong(Original::size).sum()
        + parts.stream().mapToLong(it -> it.index.bytes() + it.bodies.bytes()).sum();
  }

  /** Returns by path how long each file of these parts must be. */
  public static Map<String, Long> endsOfFiles(List<Part> parts) {
    Map<String, Long> ends = new HashMap<>();
    for (Part part : parts) {
      for (Segment segment : List.of(part.index(), part.bodies())) {
        ends.merge(segment.file(), segment.rootOffset() + segment.rootSize(), Math::max);
      }
      Original original = part.original();
      if (original != null) {
        ends.merge(original.file(), original.start() + original.size(), Math::max);
      }
    }
    return ends;
  }
}
