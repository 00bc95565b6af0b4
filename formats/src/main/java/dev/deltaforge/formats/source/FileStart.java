package dev.deltaforge.formats.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.deltaforge.formats.stream.BulkStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.regex.Pattern;

/** A file's decompressed bytes, of which the first have been read ahead to tell what it is. */
final class FileStart extends BulkStream {
  private static final int BYTES = 512;
  private static final String BLANK = "(\\xEF\\xBB\\xBF)?\\s*";
  private static final String BINARY = "[\\x00-\\x08\\x0E-\\x1F]";
  private static final String RECOMPRESS = ". Decompress it, or use gzip or zstd";
  private static final String CONVERT = ". Save it as JSON Lines, CSV or Parquet";
  private static final String ONE_A_LINE =
      ", but JSON Lines has one whole object on each line. Convert it, as with jq -c ";

  private static final Pattern JSON_LINES = Pattern.compile(BLANK + "(\\{[ \\t]*([!-~]|\\z)|\\z)");
  private static final Pattern PARQUET = Pattern.compile("PAR[1E]" + BINARY);
  private static final Pattern UTF_16 = Pattern.compile("\\xFF\\xFE|\\xFE\\xFF");

  private static final List<Unread> BINARY_FORMATS =
      List.of(
          new Unread("BZh[1-9](1AY&SY|\\x17)", "compressed with bzip2" + RECOMPRESS),
          new Unread("\\xFD7zXZ|\\x5D\\x00\\x00", "compressed with xz or LZMA" + RECOMPRESS),
          new Unread("\\x04\\x22\\x4D\\x18|LZ4Block", "compressed with LZ4" + RECOMPRESS),
          new Unread("\\xFF...sNaPpY|\\x82SNAPPY", "compressed with Snappy" + RECOMPRESS),
          new Unread("\\x1F\\x8B|\\x28\\xB5\\x2F\\xFD", "compressed twice. Decompress it once"),
          new Unread(
              "\\xD0\\xCF\\x11\\xE0|PK\\x03\\x04.{26}(\\[Content_Types]|_rels/|docProps/|xl/|mimetype)",
              "a workbook or document, such as Excel's. Save it as CSV UTF-8"),
          new Unread(
              "PK\\x03\\x04",
              "a zip archive. Unzip it, and submit its files: of a WACZ, those in archive/"),
          new Unread(
              "7z\\xBC\\xAF|.{256}\\x00ustar",
              "a 7z or tar archive. Unpack it, and submit its files"),
          new Unread("ORC.{0,8}" + BINARY, "ORC" + CONVERT),
          new Unread("Obj\\x01", "Avro" + CONVERT),
          new Unread("ARROW1\\x00|\\xFF{4}", "Arrow or Feather" + CONVERT),
          new Unread("SQLite format 3\\x00", "a SQLite database" + CONVERT),
          new Unread("\\xFF\\xFE\\x00\\x00|\\x00\\x00\\xFE\\xFF", "UTF-32. Save it as UTF-8"),
          new Unread("\\x00?([ -~]\\x00){3}", "UTF-16. Save it as UTF-8"),
          new Unread(
              "\\x00[\\x00-\\x04]..(?<!\\x00{4})\\x00[\\x00-\\x04]",
              "compressed with Hadoop's Snappy or LZ4" + RECOMPRESS));

  private static final List<Unread> TEXT_FORMATS =
      List.of(
          new Unread(UTF_16.pattern(), "UTF-16. Save it as UTF-8"),
          new Unread("filedesc://", "an ARC file. Convert it to WARC, as with warcio recompress"),
          new Unread(
              "WARC/\\d",
              """
              a web archive, but its name does not end in .warc, .warc.gz or .warc.zst. WET and \
              WAT files are not read, since they hold no HTML"""),
          new Unread(BLANK + "\\[\\s*[{\\]]", "a JSON array" + ONE_A_LINE + "'.[]'"),
          new Unread(BLANK + "\\{\\s*\\n\\s*\"", "indented JSON" + ONE_A_LINE + "'.'"),
          new Unread(BLANK + "<[?!a-zA-Z]", "XML or HTML" + CONVERT),
          new Unread(
              BLANK + "[\\w \"]*[,;\\t|][ \"]*\\w",
              """
              not JSON. If it is CSV or TSV, its name must end in .csv or .tsv, which over HTTP \
              is ?name=x.csv"""));

  private final InputStream in;
  private final byte[] start = new byte[BYTES];
  private final String text;
  private int position;
  private boolean hasEnded;
  private boolean isClosed;

  /** Is thrown after the bytes before it, so that a message names the right line. */
  private IOException failure;

  /** A format that is not read: how its files start, and words that can follow "it is". */
  private record Unread(Pattern start, String description) {
    Unread(String start, String description) {
      this(Pattern.compile(start, Pattern.DOTALL), description);
    }
  }

  /** Takes over {@code in}. */
  FileStart(InputStream in) throws IOException {
    this.in = in;
    int length = 0;
    try {
      while (length < BYTES && !hasEnded) {
        int count = in.read(start, length, BYTES - length);
        hasEnded = count < 0;
        length += Math.max(0, count);
      }
    } catch (IOException e) {
      failure = e;
    } catch (RuntimeException e) {
      in.close();
      throw e;
    }
    text = new String(start, 0, length, ISO_8859_1);
  }

  /** A file of white space alone is JSON Lines too. */
  boolean isJsonLines() {
    return JSON_LINES.matcher(text).lookingAt();
  }

  boolean isBlank() {
    return hasEnded && text.matches(BLANK);
  }

  boolean isParquet() {
    return PARQUET.matcher(text).lookingAt();
  }

  /** Returns whether it starts with that encoding's byte order mark. */
  boolean isUtf16() {
    return UTF_16.matcher(text).lookingAt();
  }

  /** Throws if it is in a known binary format, and names that. */
  void checkIsText() throws IOException {
    checkIsNoneOf(BINARY_FORMATS);
  }

  /** Throws if it is in any other known format than JSON Lines, and names that. */
  void checkMayBeJsonLines() throws IOException {
    if (!isJsonLines()) {
      checkIsText();
      checkIsNoneOf(TEXT_FORMATS);
    }
  }

  private void checkIsNoneOf(List<Unread> formats) throws IOException {
    for (Unread format : formats) {
      if (format.start.matcher(text).lookingAt()) {
        throw new IOException("it is " + format.description);
      }
    }
  }

  @Override
  protected int readSome(byte[] into, int offset, int length) throws IOException {
    if (position < text.length()) {
      int count = Math.min(length, text.length() - position);
      System.arraycopy(start, position, into, offset, count);
      position += count;
      return count;
    } else if (failure != null) {
      throw failure;
    }
    return hasEnded ? -1 : in.read(into, offset, length);
  }

  @Override
  public void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      in.close();
    }
  }
}
