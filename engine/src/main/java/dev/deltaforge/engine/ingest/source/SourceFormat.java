package dev.deltaforge.engine.ingest.source;

import dev.deltaforge.engine.ingest.convert.ParquetLines;
import dev.deltaforge.engine.ingest.convert.WarcLines;
import dev.deltaforge.engine.schema.InputSchema;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** The kinds of file that a batch may have. */
public enum SourceFormat {
  JSON_LINES("line"),
  WARC("record"),
  PARQUET("row");

  private final String unit;

  SourceFormat(String unit) {
    this.unit = unit;
  }

  /** Returns what it has one of for each line. */
  public String unit() {
    return unit;
  }

  public static SourceFormat of(Source source) {
    String name = source.name().replaceFirst("\\.(gz|zst)$", "");
    return name.endsWith(".warc") ? WARC : name.endsWith(".parquet") ? PARQUET : JSON_LINES;
  }

  /** Returns how many of a source's bytes must have arrived to make so many bytes of lines. */
  public long bytesNeededFor(long lineBytes) {
    return this == PARQUET ? Long.MAX_VALUE : lineBytes;
  }

  public InputStream lines(Source source, InputSchema schema, String deleteMarker)
      throws IOException {
    return switch (this) {
      case JSON_LINES -> source.unpack();
      case WARC -> new WarcLines(source.unpack(), deleteMarker);
      case PARQUET -> new ParquetLines(source.unpackToSeek(), columns(schema, deleteMarker));
    };
  }

  private static List<String> columns(InputSchema schema, String deleteMarker) {
    List<String> names = new ArrayList<>(schema.current().names());
    names.add(deleteMarker);
    return names;
  }
}
