package dev.deltaforge.engine.operator;

import dev.deltaforge.store.model.Part;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/** The lines of a part that one lane reads: from {@code first}, up to but without {@code end}. */
public record Slice(Part part, long first, long end) implements Serializable {
  /** Unpacking a line, only to skip it, is about this share of the work of fetching it. */
  private static final double SKIPPING_SHARE = 0.25;

  public static Slice whole(Part part) {
    return new Slice(part, 0, part.lines());
  }

  /**
   * Cuts an archive into at most so many slices, none of them empty. Each reader has to unpack it
   * from its start, so a later slice has fewer lines, and takes about as long as an earlier one.
   */
  public static List<Slice> ofArchive(Part part, int count) {
    double ratio = 1 - SKIPPING_SHARE;
    List<Slice> slices = new ArrayList<>();
    long first = 0;
    for (int i = 1; i <= count; i++) {
      double share = (1 - Math.pow(ratio, i)) / (1 - Math.pow(ratio, count));
      long end = i == count ? part.lines() : Math.round(share * part.lines());
      if (end > first) {
        slices.add(new Slice(part, first, end));
        first = end;
      }
    }
    return slices;
  }
}
