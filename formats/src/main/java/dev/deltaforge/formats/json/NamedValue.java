package dev.deltaforge.formats.json;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.Stamp;

/**
 * One field of a record, as the reader of a format other than JSON hands it over. It fits the same
 * types as the JSON value that it stands for, and is refused in the same words.
 */
public final class NamedValue {
  private static final byte[] TRUE = "true\n".getBytes(US_ASCII);
  private static final byte[] QUOTE = "\"\n".getBytes(US_ASCII);

  private final String name;
  private final byte[] json;
  private final byte[] text;
  private final Stamp stamp;

  private NamedValue(String name, byte[] json, byte[] text, Stamp stamp) {
    this.json = json;
    this.stamp = stamp;
    this.name = name;
    this.text = text;
  }

  /** Takes over {@code utf8}, which must be valid: nothing checks it again. */
  public static NamedValue ofText(String name, byte[] utf8) {
    return new NamedValue(name, QUOTE, utf8, Stamp.NONE);
  }

  public static NamedValue ofTrue(String name) {
    return new NamedValue(name, TRUE, null, Stamp.NONE);
  }

  /** Takes a short value in JSON. */
  public static NamedValue ofJson(String name, String json) {
    return new NamedValue(
        name, (json + "\n".repeat(1 + LineReader.PADDING)).getBytes(UTF_8), null, Stamp.NONE);
  }

  /**
   * Returns the same field, to be the first of a line with this stamp. If it is the only one, the
   * line is a touch.
   */
  public NamedValue stamped(Stamp lineStamp) {
    return new NamedValue(name, json, text, lineStamp);
  }

  Stamp stamp() {
    return stamp;
  }

  boolean isDeleteMarker() {
    return json == TRUE;
  }

  /** Returns how many bytes its value holds in memory. */
  public int size() {
    return text == null ? json.length : text.length;
  }

  String name() {
    return name;
  }

  /** An encoder sees that a string comes next, and gets the text when it asks for that string. */
  JsonScanner open() {
    if (text == null) {
      return new JsonScanner(json);
    }
    return new JsonScanner(json) {
      @Override
      void string(RowWriter out) {
        if (out != null) {
          out.writeUtf8(text, 0, text.length);
        }
      }
    };
  }
}
