package dev.deltaforge.store.model;

import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Every file that a version names.
 *
 * @param sets the segments of each Z-set, by its name; one that is not here is empty
 * @param blobs by the name of a set, exactly the blob files that its rows point to
 * @param notes small things that the engine remembers between runs, and the delta of the version's
 *     tables, which is the only one that the store reads
 * @param manifests the files in which a saved state's lists lie. One that is made from it has none
 */
public record State(
    Map<String, List<Segment>> sets,
    Map<String, List<BlobFile>> blobs,
    Map<String, byte[]> notes,
    List<String> manifests) {
  public static final State EMPTY = new State(Map.of(), Map.of(), Map.of());

  /** Starts the names of the notes that outlive a full run. */
  public static final String LASTING = "lasting/";

  public State(
      Map<String, List<Segment>> sets,
      Map<String, List<BlobFile>> blobs,
      Map<String, byte[]> notes) {
    this(sets, blobs, notes, List.of());
  }

  public List<Segment> segments(String set) {
    return sets.getOrDefault(set, List.of());
  }

  public List<BlobFile> blobFiles(String set) {
    return blobs.getOrDefault(set, List.of());
  }

  /** Returns the paths of its files. */
  public Set<String> files() {
    Set<String> files = new HashSet<>(manifests);
    sets.values().forEach(segments -> segments.forEach(segment -> files.add(segment.file())));
    blobs.values().forEach(ofSet -> ofSet.forEach(blob -> files.addAll(blob.paths())));
    return files;
  }

  /** Returns those of the files that hold none of its rows or bodies. */
  public Set<String> unusedAmong(Collection<String> files) {
    Set<String> unused = new HashSet<>(files);
    // The files that callers ask about tend to be new, and so late in the lists.
    for (List<BlobFile> ofSet : blobs.values()) {
      for (int i = ofSet.size() - 1; i >= 0 && !unused.isEmpty(); i--) {
        ofSet.get(i).paths().forEach(unused::remove);
      }
    }
    for (List<Segment> ofSet : sets.values()) {
      for (int i = ofSet.size() - 1; i >= 0 && !unused.isEmpty(); i--) {
        unused.remove(ofSet.get(i).file());
      }
    }
    return unused;
  }

  /** Returns its notes, with the segments and blob files that overlap these partitions. */
  public State within(int first, int last) {
    return new State(
        filtered(sets, segment -> segment.overlaps(first, last)),
        filtered(blobs, file -> file.overlaps(first, last)),
        notes);
  }

  private static <T> Map<String, List<T>> filtered(
      Map<String, List<T>> lists, Predicate<T> wanted) {
    Map<String, List<T>> left = new TreeMap<>();
    lists.forEach((set, list) -> left.put(set, list.stream().filter(wanted).toList()));
    return left;
  }

  public Digest digest(String set) {
    return SegmentList.of(segments(set)).digest();
  }

  /**
   * Returns the digest that the set would have with all bodies inline. Unlike {@link #digest}, it
   * stays the same when bodies move to other files.
   */
  public Digest contentDigest(String set) {
    return BlobFile.usageOf(blobFiles(set)).inline(digest(set));
  }

  /** Returns the size of a set's segments and of the bodies that its rows point to. */
  public long bytesOf(String set) {
    return SegmentList.of(segments(set)).bytes() + BlobFile.usageOf(blobFiles(set)).bytes();
  }

  /** Returns the size of its segments, without the blob files. */
  public long bytes() {
    return sets.values().stream().map(SegmentList::of).mapToLong(SegmentList::bytes).sum();
  }
}
