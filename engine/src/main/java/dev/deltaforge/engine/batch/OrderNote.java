package dev.deltaforge.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.RowWriter;
import java.util.HexFormat;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Names, within a batch's content, the field that ordered its input when it was accepted. */
public final class OrderNote {
  /** The mark starts with this, and so does what follows the hash of the batch's stamps. */
  public static final String DELIMITER = "~";

  /** Is in the content of batches from format 6 on. Earlier ones had stamps without a mark. */
  public static final String SINCE_FORMAT_6 = "!!";

  /** Is in the content of a snapshot that lowers no value. Before format 7, each reset them all. */
  public static final String KEEPS_VALUES = "#values:kept#";

  private static final Pattern FIELD = Pattern.compile(DELIMITER + "([0-9a-f]+):");

  private static final Pattern NEWEST = Pattern.compile("#newest:([0-9a-f]{32})#");

  private static final String DATED = "#dated:";

  private OrderNote() {}

  public static String of(Optional<String> field) {
    return DELIMITER + HexFormat.of().formatHex(field.orElse("").getBytes(UTF_8)) + ":";
  }

  /** Returns false if no line of the batch has a {@link Stamp}. */
  public static boolean mayHaveStamps(String content) {
    return content.contains(DELIMITER) || !tellsOrder(content);
  }

  /** Returns false for a rollback's own lines, and for batches from before there were orders. */
  public static boolean tellsOrder(String content) {
    return content.contains(SINCE_FORMAT_6);
  }

  /** Returns what says that a batch has values of this kind. */
  public static String ofKind(Stamp.Kind kind) {
    return "/" + kind.name();
  }

  /** Returns the kinds of values that outlast a snapshot with this content. */
  static Set<Stamp.Kind> keptKinds(String content) {
    return Stream.of(Stamp.Kind.values())
        .filter(kind -> content.contains(KEEPS_VALUES) && !content.contains(ofKind(kind.other())))
        .collect(Collectors.toUnmodifiableSet());
  }

  public static Optional<String> fieldIn(String content) {
    Matcher mark = FIELD.matcher(content);
    return mark.find()
        ? Optional.of(new String(HexFormat.of().parseHex(mark.group(1)), UTF_8))
        : Optional.empty();
  }

  /** Adds to a snapshot's content the value of its newest line, if that has one. */
  public static String withNewest(String content, Stamp newest) {
    if (!newest.hasValue()) {
      return content;
    }
    RowWriter bytes = new RowWriter();
    newest.withValidators().appendTo(bytes);
    return content.replace(
        KEEPS_VALUES, KEEPS_VALUES + "#newest:" + HexFormat.of().formatHex(bytes.toArray()) + "#");
  }

  /** Adds the highest number that any of the batch's deletes passes on as a snapshot's date. */
  public static String withHighestDate(String content, long date) {
    return content.replace(SINCE_FORMAT_6, SINCE_FORMAT_6 + DATED + date + "#");
  }

  /** Returns what {@link #withHighestDate} has added. */
  public static OptionalLong highestDateIn(String content) {
    int start = content.indexOf(DATED) + DATED.length();
    return start < DATED.length()
        ? OptionalLong.empty()
        : OptionalLong.of(Long.parseLong(content, start, content.indexOf('#', start), 10));
  }

  /**
   * Returns the value that dates a snapshot's deletes. Before format 9, and in a reset, none did.
   */
  public static Stamp newestIn(String content) {
    Matcher note = NEWEST.matcher(content);
    return note.find()
        ? Stamp.read(HexFormat.of().parseHex(note.group(1)), 0, Stamp.VALUE_BYTES)
        : Stamp.NONE;
  }
}
