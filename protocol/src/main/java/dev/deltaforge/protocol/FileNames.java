package dev.deltaforge.protocol;

import java.io.Serializable;
import java.util.List;

/**
 * The files from which a source made a batch. Part of the store's format.
 *
 * @param names the first few, since the store's logs must stay small
 */
public record FileNames(long count, List<String> names) implements Serializable {
  private static final int MOST = 20;

  /** Returns null if there are none. */
  public static FileNames of(List<String> all) {
    return all.isEmpty() ? null : new FileNames(all.size(), all.stream().limit(MOST).toList());
  }

  /** Lists so many of the names, and counts the others. */
  public String text(int most) {
    List<String> shown = names.subList(0, Math.min(most, names.size()));
    return String.join(", ", shown)
        + (count > shown.size() ? " and " + (count - shown.size()) + " more" : "");
  }
}
