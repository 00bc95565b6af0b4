package dev.deltaforge.corpus;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One step in the life of a crawl, which makes one batch.
 *
 * @param percent how many in a hundred of the pages that the step visits change
 */
public record Load(Kind kind, double percent) {
  /** Half an hour of crawling. */
  public static final Load TICK = Kind.TICK.usual();

  /** A day's changes alone. */
  public static final Load DAY = Kind.DAY.usual();

  /** Every page again. */
  public static final Load RECRAWL = Kind.RECRAWL.usual();

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(tick|day|recrawl|storm|cosmetic|noisy)(?::(\\d+(?:\\.\\d+)?))?(?:x(\\d{1,5}))?");

  /** Which pages a load visits, and which of those its batch holds. */
  public enum Kind {
    /** The next 48th of the pages, changed or not. */
    TICK,
    /** Only the pages that changed. */
    DAY,
    /** All pages, changed or not. */
    RECRAWL,
    /** As a day, with half the pages changed unless told otherwise. */
    STORM,
    /** As a recrawl, and each page that has no other change has an invisible one. */
    COSMETIC,
    /** As a tick, and each page that has no other change has new invisible tokens. */
    NOISY;

    Load usual() {
      return new Load(this, this == STORM ? 50 : 2);
    }
  }

  /** Checks the percentage. */
  public Load {
    if (!(percent >= 0 && percent <= 100)) {
      throw new IllegalArgumentException(
          "A load changes 0 to 100% of pages, not " + percent + "%.");
    }
  }

  /** Reads a list such as {@code tickx300,day,storm:25}: a kind, a percentage, and repeats. */
  public static List<Load> parse(String list) {
    List<Load> loads = new ArrayList<>();
    for (String item : list.isBlank() ? new String[0] : list.split(",")) {
      Matcher parts = SYNTAX.matcher(item.strip());
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            """
            '%s' is no load. Write tick, noisy, day, recrawl, storm or cosmetic, then if you like \
            :PERCENT changed and xTIMES, as in tickx48,day,storm:25."""
                .formatted(item));
      }
      Kind kind = Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT));
      Load load =
          parts.group(2) == null
              ? kind.usual()
              : new Load(kind, Double.parseDouble(parts.group(2)));
      loads.addAll(
          Collections.nCopies(parts.group(3) == null ? 1 : Integer.parseInt(parts.group(3)), load));
    }
    return List.copyOf(loads);
  }

  /** Returns whether the batch also holds the visited pages that did not change. */
  public boolean repeatsUnchanged() {
    return kind != Kind.DAY && kind != Kind.STORM;
  }

  boolean visitsOneSlot() {
    return kind == Kind.TICK || kind == Kind.NOISY;
  }

  boolean renewsTokens() {
    return kind == Kind.COSMETIC || kind == Kind.NOISY;
  }

  /** Returns what {@link #parse} reads as this load. */
  @Override
  public String toString() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    return equals(kind.usual())
        ? name
        : name + ":" + BigDecimal.valueOf(percent).stripTrailingZeros().toPlainString();
  }
}
