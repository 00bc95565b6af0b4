package dev.deltaforge.iceberg;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.formats.export.ParquetSink;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentCursor;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.PositionOutputStream;

/** Writes rows, which come in the store's order, as {@link RowFile}s of a bounded size. */
final class RowFileWriter implements AutoCloseable {
  /** Of an index. Compaction rewrites a file of this size in a few seconds. */
  static final long FILE_BYTES = 32 << 20;

  private final Draft draft;
  private final Shape.Struct shape;
  private final Schema schema;
  private final List<RowFile> written = new ArrayList<>();
  private SegmentFile file;
  private SegmentWriter index;
  private long rows;

  RowFileWriter(Draft draft, Shape.Struct shape) {
    this.draft = draft;
    this.shape = shape;
    schema = Schemas.next(shape, draft.current());
  }

  void add(byte[] row, int length) throws IOException {
    if (file == null) {
      file =
          new SegmentFile(
              draft.io().storage(),
              TableFolder.PRIVATE + "/" + draft.fileName(UUID.randomUUID().toString()));
      index = file.segment(SegmentWriter.Layout.PROBED);
      rows = 0;
    }
    index.add(row, length, ++rows);
    if (index.size() >= FILE_BYTES) {
      endFile();
    }
  }

  List<RowFile> finish() throws IOException {
    if (file != null) {
      endFile();
    }
    return written;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void endFile() throws IOException {
    Segment segment = index.finish().orElseThrow();
    file.finish();
    close();
    String name = RowFile.nameFor(segment);
    TableFolder folder = draft.io();
    try (var reader = new SegmentReader(folder.storage());
        PositionOutputStream out =
            folder
                .newOutputFile(String.join("/", folder.location(), TableFolder.DATA, name))
                .create();
        var parquet =
            new ParquetSink(
                shape,
                columns -> Schemas.number(columns, schema),
                "Leave it out of the sink with --fields",
                out)) {
      for (SegmentCursor cursor = reader.cursor(segment); cursor.next(); ) {
        parquet.add(cursor.row());
      }
      parquet.finish();
      written.add(new RowFile(name, rows, out.getPos()));
    }
  }
}
