package dev.deltaforge.store.model;

import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Every file that a version names.
 *
 * @param sets the segments of each set, by its name; a set that is not here is empty
 * @param notes small things that the engine remembers between runs, and the delta of the version's
 *     tables, which is the only one that the store reads
 */
public record State(Map<String, List<Segment>> sets, Map<String, byte[]> notes) {
  public static final State EMPTY = new State(Map.of(), Map.of());

  public List<Segment> segments(String set) {
    return sets.getOrDefault(set, List.of());
  }

  /** Returns the paths of its files. */
  public Set<String> files() {
    Set<String> files = new HashSet<>();
    sets.values().forEach(segments -> segments.forEach(segment -> files.add(segment.file())));
    return files;
  }

  public Digest digest(String set) {
    return Segment.digestOf(segments(set));
  }

  public long bytes() {
    return sets.values().stream().mapToLong(Segment::bytesOf).sum();
  }
}
