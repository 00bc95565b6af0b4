package dev.deltaforge.engine.export;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.deltaforge.store.model.Table;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Locale;

/** What exported files look like. */
public enum Format {
  JSONL,
  PARQUET;

  /** Returns its name, which is also its files' extension. */
  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns how many whole rows an exported file holds. */
  public long rowsIn(Path file) throws IOException {
    return this == JSONL ? RowCount.ofJsonLines(file) : RowCount.ofParquet(file);
  }

  RowSink sink(Table table, OutputStream out) throws IOException {
    return this == JSONL ? new JsonLinesSink(table, out) : new ParquetSink(table, out);
  }
}
