package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.Storage;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Knows which hosts have the parts of uploads. Their writers report that, so a run need not ask the
 * storage about each file. It only decides who reads a part. Thread-safe.
 */
public final class PartHolders {
  /** To ask where a smaller upload lies takes longer than to read it from afar. */
  private static final long LEAST_BYTES_TO_LOCATE = 1 << 20;

  private static final long MOST_REPORTS = Runtime.getRuntime().maxMemory() / (64 << 10);

  private final Storage storage;
  private final Map<FilePosition, Set<String>> reported = new LinkedHashMap<>();

  PartHolders(Storage storage) {
    this.storage = storage;
  }

  /** Returns what the writer of these parts is to report, which may be nothing. It never fails. */
  public List<Set<String>> toReport(List<FilePosition> parts) {
    try {
      return areSmall(parts) ? List.of() : storage.holders(parts);
    } catch (DeltaForgeException unknown) {
      return List.of();
    }
  }

  /** Takes what {@link #toReport} has returned in any process. */
  public synchronized void note(List<FilePosition> parts, List<Set<String>> holders) {
    for (int i = 0; i < holders.size(); i++) {
      if (!holders.get(i).isEmpty()) {
        reported.put(parts.get(i), holders.get(i));
      }
    }
    while (reported.size() > MOST_REPORTS) {
      reported.remove(reported.keySet().iterator().next());
    }
  }

  /** As {@link Storage#holders}, but it names no host for small parts. */
  public List<Set<String>> of(List<FilePosition> parts) {
    if (areSmall(parts)) {
      return Collections.nCopies(parts.size(), Set.of());
    }
    List<Set<String>> known = reportsOf(parts);
    Iterator<Set<String>> located =
        storage
            .holders(
                IntStream.range(0, parts.size())
                    .filter(i -> known.get(i).isEmpty())
                    .mapToObj(parts::get)
                    .toList())
            .iterator();
    return known.stream().map(hosts -> hosts.isEmpty() ? located.next() : hosts).toList();
  }

  private synchronized List<Set<String>> reportsOf(List<FilePosition> parts) {
    return parts.stream().map(it -> reported.getOrDefault(it, Set.of())).toList();
  }

  private static boolean areSmall(List<FilePosition> parts) {
    return parts.stream().mapToLong(FilePosition::bytes).sum()
        < LEAST_BYTES_TO_LOCATE * parts.size();
  }
}
