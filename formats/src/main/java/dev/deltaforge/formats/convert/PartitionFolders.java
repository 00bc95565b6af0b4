package dev.deltaforge.formats.convert;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.deltaforge.api.codec.Shape;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * The folders above a file that stand for fields of its records. Spark's {@code partitionBy} moves
 * a column out of the files into names such as {@code deleted=true}. We read only files, so that
 * file's deletes would become upserts, and it is refused.
 */
public final class PartitionFolders {
  private static final JsonFactory JSON = new JsonFactory();
  private static final int PEEKED_BYTES = 1 << 20;
  private static final Set<String> NO_VALUE = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

  private final Map<String, String> byField = new LinkedHashMap<>();
  private final String deleteMarker;

  public PartitionFolders(String fileName, Shape.Struct record, String deleteMarker) {
    this.deleteMarker = deleteMarker;
    String[] names = fileName.split("/", -1);
    for (int i = 0; i < names.length - 1; i++) {
      String[] pair = names[i].split("=", 2);
      if (pair.length == 2
          && !NO_VALUE.contains(pair[1])
          && (pair[0].equals(deleteMarker)
              ? !pair[1].equals("false")
              : record.names().contains(pair[0]))) {
        byField.put(pair[0], names[i]);
      }
    }
  }

  /** Returns the same lines, unless the first lacks a field that a folder stands for. */
  public InputStream checkFirstLine(InputStream lines) throws IOException {
    if (byField.isEmpty()) {
      return lines;
    }
    try {
      byte[] start = lines.readNBytes(PEEKED_BYTES);
      checkColumns(fieldsOfFirstLine(start));
      return new SequenceInputStream(new ByteArrayInputStream(start), lines);
    } catch (IOException | RuntimeException e) {
      lines.close();
      throw e;
    }
  }

  /** Throws if a folder stands for a field that is not among the file's. */
  void checkColumns(Collection<String> columns) throws IOException {
    for (Map.Entry<String, String> folder : byField.entrySet()) {
      if (!columns.contains(folder.getKey())) {
        throw new IOException(
            """
            it lacks the field '%s', which only its folder '%s' gives, and folders' names are not \
            read. Write the files with that column in them, as without partitionBy"""
                .formatted(folder.getKey(), folder.getValue()));
      }
    }
  }

  /** A line that is a delete needs no more fields, and one that cannot be read shows no lack. */
  private Set<String> fieldsOfFirstLine(byte[] start) {
    Set<String> fields = new HashSet<>();
    try (JsonParser line = JSON.createParser(start)) {
      if (line.nextToken() != JsonToken.START_OBJECT) {
        return byField.keySet();
      }
      for (String name; (name = line.nextFieldName()) != null; line.skipChildren()) {
        if (line.nextToken() == JsonToken.VALUE_TRUE && name.equals(deleteMarker)) {
          return byField.keySet();
        }
        fields.add(name);
      }
      return fields;
    } catch (IOException longOrBad) {
      return byField.keySet();
    }
  }
}
