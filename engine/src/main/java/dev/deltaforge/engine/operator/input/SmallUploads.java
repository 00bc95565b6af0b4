package dev.deltaforge.engine.operator.input;

import dev.deltaforge.engine.operator.Slice;
import dev.deltaforge.store.io.FileSystem;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Segment;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Prefetches the small files among a lane's parts. On a cluster each of them would cost {@link
 * Scan} and {@link Fetch} several round trips, one file after another and each to other machines.
 */
final class SmallUploads {
  /** For a larger file, the round trips matter less than the bodies that need not be read. */
  private static final int MOST_BYTES = 16 << 20;

  private SmallUploads() {}

  /** Asks for the files in the order of their parts, up to so many bytes in all. */
  static void prefetch(Collection<Slice> slices, FileSystem files, long budgetBytes) {
    Map<String, Long> ends = new LinkedHashMap<>();
    for (Slice slice : slices) {
      Part part = slice.part();
      for (Segment segment : List.of(part.index(), part.bodies())) {
        ends.merge(segment.file(), segment.rootOffset() + segment.rootSize(), Math::max);
      }
      Part.Original original = part.original();
      if (original != null) {
        ends.merge(original.file(), original.start() + original.size(), Math::max);
      }
    }
    long room = budgetBytes;
    for (var file : ends.entrySet()) {
      long length = file.getValue();
      if (length <= Math.min(room, MOST_BYTES)) {
        room -= length;
        files.prefetch(file.getKey(), (int) length);
      }
    }
  }
}
