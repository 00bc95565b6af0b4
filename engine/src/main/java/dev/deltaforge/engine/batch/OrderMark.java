package dev.deltaforge.engine.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names, within a batch's content, the field that ordered its input when it was accepted. */
public final class OrderMark {
  /** The mark starts with this, and so does what follows the hash of the batch's stamps. */
  public static final String DELIMITER = "~";

  /** Is in the content of batches from format 6 on. Earlier ones had stamps without a mark. */
  public static final String SINCE_FORMAT_6 = "!!";

  private static final Pattern FIELD = Pattern.compile(DELIMITER + "([0-9a-f]+):");

  private OrderMark() {}

  public static String of(Optional<String> field) {
    return DELIMITER + HexFormat.of().formatHex(field.orElse("").getBytes(UTF_8)) + ":";
  }

  /** Returns false if no line of the batch has a {@link Stamp}. */
  public static boolean mayHaveStamps(String content) {
    return content.contains(DELIMITER) || !content.contains(SINCE_FORMAT_6);
  }

  public static Optional<String> fieldIn(String content) {
    Matcher mark = FIELD.matcher(content);
    return mark.find()
        ? Optional.of(new String(HexFormat.of().parseHex(mark.group(1)), UTF_8))
        : Optional.empty();
  }
}
