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
 * @param ticksADay how many such steps visit all pages, if a step visits only the next ones
 */
public record Load(Kind kind, double percent, int ticksADay) {
  static final int MOST_TICKS_A_DAY = 48;

  /** Half an hour of crawling. */
  public static final Load TICK = Kind.TICK.usual();

  /** A day's changes alone. */
  public static final Load DAY = Kind.DAY.usual();

  /** Every page again. */
  public static final Load RECRAWL = Kind.RECRAWL.usual();

  private static final Pattern SYNTAX =
      Pattern.compile(
          "(tick|day|recrawl|storm|cosmetic|noisy|realistic)(?::(\\d+(?:\\.\\d+)?))?(?:/(\\d{1,5}))?(?:x(\\d{1,5}))?");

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
    NOISY,
    /** As a tick, with 25% of the pages equal, 65% noisy and 10% slightly edited. */
    REALISTIC;

    Load usual() {
      return new Load(this, this == STORM ? 50 : this == REALISTIC ? 10 : 2);
    }
  }

  /** Checks the numbers. */
  public Load {
    if (!(percent >= 0 && percent <= 100)) {
      throw new IllegalArgumentException(
          "A load changes 0 to 100% of pages, not " + percent + "%.");
    } else if (ticksADay < 1 || MOST_TICKS_A_DAY % ticksADay != 0) {
      throw new IllegalArgumentException(
          "The ticks of a day must divide 48, unlike " + ticksADay + ".");
    } else if (ticksADay != MOST_TICKS_A_DAY && !isTick(kind)) {
      throw new IllegalArgumentException("Only tick, noisy and realistic take /TICKS.");
    }
  }

  /** Makes a load of which a day has 48, if it is a kind of tick. */
  public Load(Kind kind, double percent) {
    this(kind, percent, MOST_TICKS_A_DAY);
  }

  /**
   * Reads a list such as {@code tickx300,noisy/4x8,storm:25}: a kind, a percentage, the ticks of a
   * day, and repeats.
   */
  public static List<Load> parse(String list) {
    List<Load> loads = new ArrayList<>();
    for (String item : list.isBlank() ? new String[0] : list.split(",")) {
      Matcher parts = SYNTAX.matcher(item.strip());
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            """
            '%s' is no load. Write tick, noisy, realistic, day, recrawl, storm or cosmetic, then if \
            you like :PERCENT changed, /TICKS a day and xTIMES, as in tickx48,day,storm:25."""
                .formatted(item));
      }
      Kind kind = Kind.valueOf(parts.group(1).toUpperCase(Locale.ROOT));
      Load load =
          new Load(
              kind,
              parts.group(2) == null ? kind.usual().percent : Double.parseDouble(parts.group(2)),
              parts.group(3) == null ? MOST_TICKS_A_DAY : Integer.parseInt(parts.group(3)));
      loads.addAll(
          Collections.nCopies(parts.group(4) == null ? 1 : Integer.parseInt(parts.group(4)), load));
    }
    return List.copyOf(loads);
  }

  /** Returns whether the batch also holds the visited pages that did not change. */
  public boolean repeatsUnchanged() {
    return kind != Kind.DAY && kind != Kind.STORM;
  }

  /** Returns how many 48ths of the pages it visits. */
  int slots() {
    return isTick(kind) ? MOST_TICKS_A_DAY / ticksADay : MOST_TICKS_A_DAY;
  }

  private static boolean isTick(Kind kind) {
    return kind == Kind.TICK || kind == Kind.NOISY || kind == Kind.REALISTIC;
  }

  boolean renewsTokens() {
    return kind == Kind.COSMETIC || kind == Kind.NOISY;
  }

  /** Returns what {@link #parse} reads as this load. */
  @Override
  public String toString() {
    String name = kind.name().toLowerCase(Locale.ROOT);
    String share = ":" + BigDecimal.valueOf(percent).stripTrailingZeros().toPlainString();
    return name
        + (percent == kind.usual().percent ? "" : share)
        + (ticksADay == MOST_TICKS_A_DAY ? "" : "/" + ticksADay);
  }
}
