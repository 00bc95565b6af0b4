package dev.deltaforge.formats.source;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.convert.ParquetLines;
import dev.deltaforge.formats.convert.PartitionFolders;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.convert.WarcPages;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.BufferPool.Borrower;
import dev.deltaforge.formats.stream.Chunker;
import dev.deltaforge.formats.stream.FieldChunker;
import dev.deltaforge.formats.stream.LineChunker;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.BatchFiles;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** One file of a batch, or one upload. */
public interface Source {
  /** Returns what messages call it. A name also tells the format. */
  String name();

  /** Returns its bytes as they are stored or sent. */
  InputStream open() throws IOException;

  default StreamCompression compression() {
    return StreamCompression.ofName(name());
  }

  /** A file of lines may be empty, but {@code a.warc.gz.open} is empty because its writer died. */
  default InputStream decompress() throws IOException {
    boolean mayBeEmpty =
        SourceFormat.of(this) != SourceFormat.JSON_LINES
            || !SourceFormat.NEVER_EMPTY.matcher(name()).find();
    return compression().decompress(mayBeEmpty ? open() : StreamCompression.notEmpty(open()));
  }

  /** Opens the decompressed bytes of a source. */
  interface Decompressor {
    InputStream open() throws IOException;
  }

  /** Returns its decompressed bytes, as a file that vanishes when it is closed. */
  default SeekableByteChannel openSeekable() throws IOException {
    try (InputStream in = decompress()) {
      return TemporaryCopy.of(in);
    }
  }

  /**
   * If its bytes can be kept as they are, returns what does that, and may add them to a file. This
   * must come before any byte is read.
   */
  default Optional<Supplier<Part.Original>> keeper(SegmentFile file) {
    return Optional.empty();
  }

  /** Waits until so many more bytes can be read without waiting for a client. */
  default void gather(long bytes) {}

  /** The kinds of file that a batch may have. */
  enum SourceFormat {
    JSON_LINES("line"),
    WARC("record"),
    PARQUET("row");

    private static final Pattern NEVER_EMPTY =
        Pattern.compile(
            "(?i)\\.(gz|gzip|zst|zstd|bz2|xz|lz4|snappy|warc|parquet)(\\.(open|part|tmp|_COPYING_))?$");

    private final String unit;

    SourceFormat(String unit) {
      this.unit = unit;
    }

    /** Returns what messages call one record of this format. */
    public String unit() {
      return unit;
    }

    public static SourceFormat of(Source source) {
      return ofName(source.name());
    }

    public static SourceFormat ofName(String fileName) {
      String name = fileName.replaceFirst("\\.(gz|zst)$", "");
      return name.endsWith(".warc") ? WARC : name.endsWith(".parquet") ? PARQUET : JSON_LINES;
    }

    /** Returns how many of a source's bytes must have arrived to make so many bytes of lines. */
    public long bytesNeededFor(long lineBytes) {
      return this == PARQUET ? Long.MAX_VALUE : lineBytes;
    }

    /**
     * Returns a source's records. {@code onSkipped} is told of the records that a web archive
     * skips. A repeat is only compared, so it is spared the checks that an earlier release lacked.
     */
    public Chunker<?> chunks(
        Source source,
        InputSchema schema,
        Input<?> input,
        Consumer<SkippedRecords> onSkipped,
        BufferPool buffers,
        boolean isRepeat) {
      Borrower borrower = source instanceof UploadSource ? Borrower.UPLOAD : Borrower.FILE;
      return switch (this) {
        case JSON_LINES ->
            new LineChunker(
                () ->
                    foldersOf(source, schema, input, isRepeat).checkFirstLine(source.decompress()),
                buffers,
                borrower);
        case WARC ->
            new FieldChunker(
                () ->
                    new WarcPages(
                        source.decompress(),
                        source::gather,
                        input.deleteMarker(),
                        onSkipped,
                        buffers.limits()),
                buffers,
                borrower);
        case PARQUET ->
            new LineChunker(
                () ->
                    ParquetLines.open(
                            source.openSeekable(),
                            fieldsOf(schema, input),
                            input.deleteMarker(),
                            foldersOf(source, schema, input, isRepeat),
                            bytes ->
                                buffers.reserveForReader(bytes, source instanceof UploadSource),
                            buffers.limits())
                        .asRepeat(isRepeat),
                buffers,
                Borrower.READER);
      };
    }

    private static PartitionFolders foldersOf(
        Source source, InputSchema schema, Input<?> input, boolean isRepeat) {
      String name =
          source instanceof FileSource && !BatchFiles.isUrl(source.name())
              ? String.join("/", BatchFiles.foldersAbove(Path.of(source.name()))) + "/"
              : source.name();
      return new PartitionFolders(
          isRepeat ? "" : name, fieldsOf(schema, input), input.deleteMarker());
    }

    /** Returns the fields that are read from a file: the record's, and any other that orders it. */
    private static Shape.Struct fieldsOf(InputSchema schema, Input<?> input) {
      List<Shape.Field> fields = new ArrayList<>(schema.current().fields());
      input
          .orderField()
          .filter(name -> !schema.current().names().contains(name))
          .ifPresent(name -> fields.add(new Shape.Field(name, Shape.Scalar.STRING)));
      return new Shape.Struct(fields);
    }
  }
}
