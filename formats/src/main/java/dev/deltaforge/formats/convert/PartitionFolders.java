package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.deltaforge.formats.stream.BulkStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The folders above a file that stand for fields of its records. Spark's {@code partitionBy} moves
 * a column out of the files into names such as {@code deleted=true}. Parquet and CSV get those
 * values back. JSON Lines may be kept as it came, without its folders, so it is refused if it needs
 * one.
 */
public final class PartitionFolders {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Pattern BARE_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");
  private static final int LONGEST_NAME = 4096;
  private static final Set<String> NO_VALUE = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

  /** The folders whose values differ from what a line without their field means. */
  private final Map<String, String> byField = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, Set<String>> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final String deleteMarker;

  PartitionFolders(List<String> folders, List<String> fields, String deleteMarker) {
    this.deleteMarker = deleteMarker;
    for (String folder : folders) {
      String[] pair = folder.split("=", 2);
      String field = pair.length == 2 ? unescaped(pair[0]) : "";
      if (fields.stream().anyMatch(field::equalsIgnoreCase)) {
        String value = NO_VALUE.contains(pair[1]) ? null : unescaped(pair[1]);
        values.computeIfAbsent(field, any -> new LinkedHashSet<>()).add(value);
        if (value != null
            && !(field.equalsIgnoreCase(deleteMarker) && value.equalsIgnoreCase("false"))) {
          byField.put(field, folder);
        }
      }
    }
  }

  /** Returns the values that some folders give a field. One may be null. */
  public static Set<String> valuesIn(List<String> folders, String field) {
    return new PartitionFolders(folders, List.of(field), "").values.getOrDefault(field, Set.of());
  }

  boolean gives(String field) {
    return values.containsKey(field);
  }

  /** Returns what a folder {@link #gives}, which may be null. */
  String valueOf(String field) throws IOException {
    Set<String> given = values.get(field);
    if (given.size() > 1) {
      throw new IOException(
          "its folders give the field '%s' several values, %s".formatted(field, given));
    }
    return given.iterator().next();
  }

  /** Writers escape as in a URL, but leave a plus sign, and some a percent sign, as it is. */
  private static String unescaped(String name) {
    return URLDecoder.decode(
        BARE_PERCENT.matcher(name).replaceAll("%25").replace("+", "%2B"), StandardCharsets.UTF_8);
  }

  /** Returns the same lines, which fail at the first upsert if it lacks a folder's field. */
  public InputStream checkFirstLine(InputStream lines) {
    return byField.isEmpty() ? lines : new FirstLine(lines);
  }

  /** Throws if a folder stands for a field that is not among the file's. */
  private void checkColumns(Collection<String> columns) throws IOException {
    for (Map.Entry<String, String> folder : byField.entrySet()) {
      if (columns.stream().noneMatch(folder.getKey()::equalsIgnoreCase)) {
        throw new IOException(
            """
            it lacks the field '%s', which only its folder '%s' gives, and folders' names are not \
            read for JSON Lines. Write Parquet or CSV, or keep that column in the files"""
                .formatted(folder.getKey(), folder.getValue()));
      }
    }
  }

  /**
   * Follows the objects up to the first upsert, however long they are. Its parser judges all else.
   */
  private final class FirstLine extends BulkStream {
    private final InputStream in;
    private final Set<String> fields = new HashSet<>();
    private final ByteArrayOutputStream text = new ByteArrayOutputStream();
    private String name;
    private int depth;
    private boolean inText;
    private boolean isEscaped;
    private boolean isDelete;
    private boolean isDone;

    FirstLine(InputStream in) {
      this.in = in;
    }

    @Override
    protected int readSome(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      for (int i = 0; i < count && !isDone; i++) {
        if (inText) {
          takeInText(into[offset + i]);
        } else {
          take(into[offset + i]);
        }
      }
      return count;
    }

    @Override
    public void close() throws IOException {
      in.close();
    }

    private void takeInText(byte next) {
      inText = isEscaped || next != '"';
      isEscaped = !isEscaped && next == '\\';
      if (text.size() < LONGEST_NAME) {
        text.write(next);
      }
    }

    private void take(byte next) throws IOException {
      if (next == '"') {
        inText = true;
        text.reset();
        text.write(next);
      } else if (next == '{' || next == '[') {
        depth++;
      } else if ((next == '}' || next == ']') && --depth == 0) {
        // A delete needs no more fields, so the next line decides.
        isDone = !isDelete;
        if (isDone) {
          checkColumns(fields);
        }
        fields.clear();
        isDelete = false;
      } else if (depth == 1 && next == ':') {
        name = nameInText();
        if (byField.containsKey(name)) {
          fields.add(name);
        }
      } else if (depth == 1 && next == 't' && deleteMarker.equalsIgnoreCase(name)) {
        isDelete = true;
      }
    }

    private String nameInText() {
      try (JsonParser quoted = JSON.createParser(text.toByteArray())) {
        return Objects.requireNonNullElse(quoted.nextTextValue(), "");
      } catch (IOException longOrBad) {
        return "";
      }
    }
  }
}
