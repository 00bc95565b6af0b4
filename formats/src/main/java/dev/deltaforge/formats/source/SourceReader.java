package dev.deltaforge.formats.source;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.convert.Columns;
import dev.deltaforge.formats.convert.CsvDeclarations;
import dev.deltaforge.formats.convert.CsvLines;
import dev.deltaforge.formats.convert.FetchFields;
import dev.deltaforge.formats.convert.ParquetLines;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.convert.WarcPages;
import dev.deltaforge.formats.source.Source.SourceFormat;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.BufferPool.Borrower;
import dev.deltaforge.formats.stream.Chunker;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.LineChunker;
import java.io.Closeable;
import java.io.IOException;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Opens a source, finds its format from its name and its first bytes, and picks the reader. */
public final class SourceReader implements Closeable {
  private final Source source;
  private final FileStart bytes;
  private final SourceFormat format;
  private Columns columns;
  private CsvDeclarations ofOtherJob = CsvDeclarations.NONE;
  private OptionalInt liveVersion = OptionalInt.empty();

  public SourceReader(Source source) throws IOException {
    this.source = source;
    bytes = new FileStart(source.decompress());
    SourceFormat named = SourceFormat.ofName(source.name());
    if (source instanceof TableRows || bytes.isParquet()) {
      format = SourceFormat.PARQUET;
    } else {
      format = named.isText() && bytes.isJsonLines() ? SourceFormat.JSON_LINES : named;
    }
  }

  /** Has it also obey what the input's second job declares. */
  public void obey(CsvDeclarations declarations) {
    ofOtherJob = declarations;
  }

  /** Has only the fields of this schema version say what is a failed fetch or a sound revisit. */
  public void judgeIn(int version) {
    liveVersion = OptionalInt.of(version);
  }

  public SourceFormat format() {
    return format;
  }

  /**
   * Returns the records. A repeat is only compared, so it is spared the checks that an earlier
   * release lacked.
   *
   * @param onSkipped is told of the records that a web archive skips
   * @param warnings as in {@link Columns}
   */
  public Chunker<?> chunks(
      InputSchema schema,
      Input<?> input,
      Consumer<SkippedRecords> onSkipped,
      Consumer<String> warnings,
      BufferPool buffers,
      Reading reading)
      throws IOException {
    boolean isUpload = source instanceof UploadSource;
    Borrower borrower = isUpload ? Borrower.UPLOAD : Borrower.FILE;
    HeapLimits limits = buffers.limits();
    columns =
        new Columns(input, schema, source.folders(), warnings)
            .obeying(ofOtherJob)
            .asRepeat(reading.isRepeat());
    if (bytes.isBlank() && SourceFormat.needsHeader(source.name())) {
      if (reading == Reading.NEW_SNAPSHOT) {
        throw new IOException(
            "it is empty, as after an export that failed. If it has no rows, give it a header");
      }
      warnings.accept("is empty, and lacks even a header");
    }
    return switch (format) {
      case JSON_LINES -> {
        bytes.checkMayBeJsonLines();
        yield new LineChunker(
            () -> reading.isRepeat() ? bytes : columns.folders().checkFirstLine(bytes),
            buffers,
            borrower);
      }
      case CSV, TSV -> {
        bytes.checkIsText();
        char separator = format == SourceFormat.TSV ? '\t' : ',';
        yield new LineChunker(
            () -> new CsvLines(bytes, bytes.isUtf16() ? UTF_16 : UTF_8, separator, columns, limits),
            buffers,
            borrower);
      }
      case WARC ->
          new FieldChunker(
              () ->
                  new WarcPages(
                      bytes,
                      input.deleteMarker(),
                      FetchFields.of(
                          input.shape(),
                          schema.asOf(liveVersion.orElse(schema.number())).current(),
                          schema.current(),
                          warnings),
                      onSkipped,
                      limits),
              source::hasGathered,
              buffers,
              borrower);
      case PARQUET ->
          new LineChunker(
              () ->
                  ParquetLines.open(
                      source.openSeekable(bytes),
                      columns,
                      source instanceof TableRows it
                          ? new ParquetLines.Selection(it.columns(), it.positions(), it.deletes())
                          : null,
                      size -> buffers.reserveForReader(size, isUpload),
                      limits),
              buffers,
              Borrower.READER);
    };
  }

  /** Once its chunks are read, describes the values that folders gave. It is empty for none. */
  public String folderValues() {
    return columns.folderValues();
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }
}
