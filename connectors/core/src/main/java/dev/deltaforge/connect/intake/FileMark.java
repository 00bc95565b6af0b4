package dev.deltaforge.connect.intake;

import dev.deltaforge.connect.intake.WatchedFolder.Found;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/**
 * What a folder's source did with a file. Format 6 saved only the stamp.
 *
 * @param stamp {@linkplain WatchedFolder#stampOf tells} the file from a later one of its name
 * @param checksum of its decompressed bytes, or {@link #NO_CHECKSUM}
 */
record FileMark(String stamp, Fate fate, Place place, String checksum) {
  static final String NO_CHECKSUM = "-";

  private static final String NO_STAMP = "- -";
  private static final Pattern TEXT = Pattern.compile("[-\\w]+ [-\\w]+( [A-Z]+ \\d*:\\S+ \\S+)?");

  enum Fate {
    TAKEN,
    /** It was taken, a rollback undid that, and the operator went on without it. */
    SKIPPED,
    /** Format 7 wrote this for a taken file that a reload went without. */
    GONE,
    /** It was skipped as a repeat. */
    COPY,
    /** The operator left it out. */
    OUT,
    /** Format 6 does not say. */
    UNKNOWN
  }

  /**
   * A file's place in the order in which files count.
   *
   * @param step in which the file was first taken, or {@link #NEXT}
   * @param rank its turn in that step. Until then, and in format 6, its time of modification when
   *     it was first found finished
   */
  record Place(long step, long rank) implements Comparable<Place> {
    static final long NEXT = Long.MAX_VALUE;

    static Place ofNew(Found file) {
      return new Place(NEXT, file.status().modifiedNanos());
    }

    static Place parse(String text) {
      String[] parts = text.split(":", -1);
      return new Place(
          parts[0].isEmpty() ? NEXT : Long.parseLong(parts[0]), Long.parseLong(parts[1], 36));
    }

    boolean isNew() {
      return step == NEXT;
    }

    String text() {
      return (isNew() ? "" : Long.toString(step)) + ":" + Long.toString(rank, 36);
    }

    @Override
    public int compareTo(Place other) {
      return step == other.step ? Long.compare(rank, other.rank) : Long.compare(step, other.step);
    }
  }

  /** A bare stamp needs the step at which it was first saved, and what gives its time. */
  static FileMark parse(String text, long step, ToLongFunction<String> timeOf) {
    String[] words = text.split(" ", -1);
    String stamp = words[0] + " " + words[1];
    if (words.length == 2) {
      return new FileMark(
          stamp, Fate.UNKNOWN, new Place(step, timeOf.applyAsLong(stamp)), NO_CHECKSUM);
    }
    return new FileMark(stamp, Fate.valueOf(words[2]), Place.parse(words[3]), words[4]);
  }

  /** Returns whether it is a file's mark. A source of another kind may have had the same name. */
  static boolean isOne(String text) {
    return TEXT.matcher(text).matches();
  }

  boolean gaveRecords() {
    return fate != Fate.COPY && fate != Fate.OUT;
  }

  FileMark as(Fate other) {
    return new FileMark(stamp, other, place, checksum);
  }

  /** Returns a mark that fits no file, so that one which comes under its name stops the source. */
  FileMark leftOut() {
    return new FileMark(NO_STAMP, Fate.OUT, place, checksum);
  }

  boolean fitsAFile() {
    return !stamp.equals(NO_STAMP);
  }

  /** Returns whether a later replay or reload has put other records, or none, in this place. */
  boolean wasReplacedBy(FileMark later) {
    return gaveRecords()
        && place.equals(later.place)
        && !(fate == later.fate && checksum.equals(later.checksum));
  }

  boolean wasEmpty() {
    return stamp.startsWith("0 ");
  }

  String text() {
    return String.join(" ", stamp, fate.name(), place.text(), checksum);
  }
}
