package dev.deltaforge.formats.source;

import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.SeekableByteChannel;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** One file of a batch, or one upload. */
public interface Source {
  /** Returns what messages call it. A name also tells the format. */
  String name();

  /** Returns the names of the folders above it, which may give values of fields. */
  default List<String> folders() {
    return foldersIn(name());
  }

  /** Returns all names of a path but the last. */
  static List<String> foldersIn(String path) {
    return List.of(path.substring(0, path.lastIndexOf('/') + 1).split("/"));
  }

  /** Returns its bytes as they are stored or sent. */
  InputStream open() throws IOException;

  default StreamCompression compression() {
    return StreamCompression.ofName(name());
  }

  /** A file of lines may be empty, but {@code a.warc.gz.open} is empty because its writer died. */
  default InputStream decompress() throws IOException {
    boolean mayBeEmpty =
        !SourceFormat.ofName(name()).isText() || !SourceFormat.NEVER_EMPTY.matcher(name()).find();
    return compression()
        .decompress(mayBeEmpty ? open() : StreamCompression.notEmpty(open()), use());
  }

  default StreamCompression.Use use() {
    return StreamCompression.Use.FILE;
  }

  /** Opens the decompressed bytes of a source. */
  interface Decompressor {
    InputStream open() throws IOException;
  }

  /** Takes over what {@link #decompress} returned, and returns the same bytes as a file. */
  default SeekableByteChannel openSeekable(InputStream in) throws IOException {
    try (in) {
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

  /** Returns whether {@link #gather} would not wait. */
  default boolean hasGathered(long bytes) {
    return true;
  }

  /** The kinds of file that a batch may have. */
  enum SourceFormat {
    JSON_LINES("line"),
    CSV("row"),
    TSV("row"),
    WARC("record"),
    PARQUET("row");

    private static final Pattern COMPRESSED = Pattern.compile("\\.(gz|gzip|zst|zstd)$");
    private static final Pattern TABLE =
        Pattern.compile("(?i)\\.(csv|tsv|tab)(" + COMPRESSED + "|$)");
    private static final Pattern PART = Pattern.compile("(^|/)part-([mr]-)?\\d{5}[^/]*$");
    private static final Pattern NEVER_EMPTY =
        Pattern.compile(
            "(?i)\\.(gz|gzip|zst|zstd|bz2|xz|lz4|snappy|warc|parquet)(\\.(open|part|tmp|_COPYING_))?$");

    private static final Map<String, SourceFormat> BY_EXTENSION =
        Map.of(
            ".warc",
            WARC,
            ".parquet",
            PARQUET,
            ".csv",
            CSV,
            ".tsv",
            TSV,
            ".tab",
            TSV,
            ".txt",
            TSV,
            ".json",
            JSON_LINES,
            ".jsonl",
            JSON_LINES,
            ".ndjson",
            JSON_LINES);

    private final String unit;

    SourceFormat(String unit) {
      this.unit = unit;
    }

    /** Returns what messages call one record of this format. */
    public String unit() {
      return unit;
    }

    /** Returns what a name suggests. A {@link SourceReader} also looks at the first bytes. */
    public static SourceFormat ofName(String fileName) {
      String name = COMPRESSED.matcher(fileName.toLowerCase(Locale.ROOT)).replaceFirst("");
      return BY_EXTENSION.getOrDefault(extensionOf(name), JSON_LINES);
    }

    private static String extensionOf(String name) {
      return name.substring(Math.max(0, name.lastIndexOf('.')));
    }

    /**
     * Returns whether a name is that of a table with a header. Spark also writes JSON Lines as
     * {@code .txt}, and may leave a part without rows empty.
     */
    static boolean needsHeader(String fileName) {
      return TABLE.matcher(fileName).find() && !PART.matcher(fileName).find();
    }

    /** Returns whether a file of such a name may hold JSON Lines. */
    public boolean isText() {
      return this != WARC && this != PARQUET;
    }

    /** Returns how many of a source's bytes must have arrived to make so many bytes of lines. */
    public long bytesNeededFor(long lineBytes) {
      // Any number of a table's bytes may lie in columns that are not read.
      return this == JSON_LINES || this == WARC ? lineBytes : Long.MAX_VALUE;
    }
  }
}
