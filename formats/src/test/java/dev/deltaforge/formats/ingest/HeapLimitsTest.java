package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.formats.convert.Columns;
import dev.deltaforge.formats.convert.FetchFields;
import dev.deltaforge.formats.convert.ParquetLines;
import dev.deltaforge.formats.convert.WarcPages;
import dev.deltaforge.formats.parse.HelperThreads;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser;
import dev.deltaforge.formats.source.Reading;
import dev.deltaforge.formats.source.Source;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.Chunker;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.formats.stream.LineChunker;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an upload makes a process hold is charged before it is allocated, or else refused. */
class HeapLimitsTest extends SiteTest {
  private static final byte[] END = "\r\n\r\n".getBytes(UTF_8);

  record Post(String url, List<Long> tags) {}

  /** Ends a line with one encoded field, the first, which is the text "a". */
  private static final String URL_A = "\1\0\0\0\2a\0\n";

  private static final Input<Post> POST = Input.of("posts", Post.class, "url");

  private final BufferPool buffers =
      new BufferPool(8 << 20, Duration.ZERO, new HeapLimits(64 << 20));

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a sound page, 1, RLE_DICTIONARY, 010200, true",
    "a dictionary, 2147483647, RLE_DICTIONARY, 010200, false",
    "a packed run, 1, RLE_DICTIONARY, 01ffffff3f, false",
    "deltas, 1, DELTA_LENGTH_BYTE_ARRAY, 800104ffffff3f00, false",
    "a block of deltas, 1, DELTA_BYTE_ARRAY, 80808040010100, false"
  })
  void aCountThatAPageCannotHoldIsCorrupt(
      String what, int entries, Encoding encoding, String values, boolean isSound)
      throws IOException {
    var pages = new ByteArrayOutputStream();
    var dictionary = new PageHeader(PageType.DICTIONARY_PAGE, 5, 5);
    Util.writePageHeader(
        dictionary.setDictionary_page_header(new DictionaryPageHeader(entries, Encoding.PLAIN)),
        pages);
    pages.write(new byte[] {1, 0, 0, 0, 'a'});
    byte[] data = HexFormat.of().parseHex(values);
    var page = new PageHeader(PageType.DATA_PAGE, data.length, data.length);
    Util.writePageHeader(
        page.setData_page_header(new DataPageHeader(1, encoding, Encoding.RLE, Encoding.RLE)),
        pages);
    pages.write(data);
    Path file = fileOfOneUrl(pages.toByteArray(), 0);

    if (isSound) {
      assertThat(linesOf(file)).isEqualTo("{}" + URL_A);
    } else {
      assertThatThrownBy(() -> linesOf(file)).hasMessageMatching("a (page|dictionary) is corrupt");
    }
  }

  @Test
  void aSchemaThatIsNestedTooDeeplyIsRefused() {
    assertThatThrownBy(() -> linesOf(fileOfOneUrl(new byte[0], 50_000)))
        .hasMessageContaining("nested");
  }

  @Test
  void aRowThatIsTooLargeForTheHeapIsRefused() throws Exception {
    String row = "select 'a' as url, list_transform(range(%d), i -> 7::bigint) as tags";

    assertThat(linesOf(parquet(row.formatted(1000)))).startsWith("{\"tags\":[7,7").endsWith(URL_A);
    assertThatThrownBy(() -> linesOf(parquet(row.formatted(300_000))))
        .hasMessageContainingAll("a row of a Parquet file", "larger heap");
  }

  @Test
  void filesWithLargePagesWaitForEachOther() throws Exception {
    String rows = "select repeat(i::varchar, 1000) as url from range(1000, %d) t(i)";
    Path file = parquet(rows.formatted(3500));

    try (InputStream unused = reader(file)) {
      assertThatThrownBy(() -> reader(file)).hasMessageStartingWith("Too many batches");
    }
    assertThat(linesOf(file).lines()).hasSize(2500);
    assertThatThrownBy(() -> reader(parquet(rows.formatted(9000))))
        .hasMessageContaining("the pages of a Parquet file");
  }

  @Test
  void anErrorsBodyIsNotUnpackedBeyondTheSizeOfAChallenge() throws IOException {
    var response = new ByteArrayOutputStream();
    response.write("HTTP/1.1 403 X\r\nContent-Encoding: gzip\r\n\r\n".getBytes(UTF_8));
    try (var packed = new GZIPOutputStream(response)) {
      packed.write(new byte[30 << 20]);
    }

    try (WarcPages pages = pagesOf(header(response.size()), response.toByteArray(), END)) {
      assertThat(pages.next(() -> {})).hasSize(2);
    }
  }

  @Test
  void aRecordThatIsTooLargeToBeReadIsNotGatheredEither() throws IOException {
    byte[] video =
        Arrays.copyOf(
            "HTTP/1.1 200 OK\r\nContent-Type: video/mp4\r\n\r\n".getBytes(UTF_8), 70 << 20);
    byte[] header = header(video.length);

    try (WarcPages pages = pagesOf(header, video, END, header, video, END)) {
      pages.prepare(bytes -> assertThat(bytes).isLessThan(2 << 20));

      assertThat(pages.next(() -> {})).hasSize(2);
      assertThat(pages.next(() -> {})).hasSize(2);
      assertThat(pages.next(() -> {})).isNull();
    }
  }

  private static byte[] header(int size) {
    return "WARC/1.0\r\nWARC-Type: response\r\nWARC-Target-URI: http://a.com/\r\nContent-Length: %d\r\n\r\n"
        .formatted(size)
        .getBytes(UTF_8);
  }

  private WarcPages pagesOf(byte[]... pieces) {
    var streams = Arrays.stream(pieces).map(ByteArrayInputStream::new).toList();
    InputStream archive = new SequenceInputStream(Collections.enumeration(streams));
    return new WarcPages(archive, "deleted", FetchFields.PAGES, skipped -> {}, buffers.limits());
  }

  @Test
  void aPageThatIsTooLargeForTheHeapRefusesItsArchive() throws IOException {
    String response = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + "x".repeat(8 << 20);
    String record =
        "WARC/1.0\r\nWARC-Type: response\r\nWARC-Target-URI: http://a.com/\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
            .formatted(response.length(), response);

    try (var pages =
        new WarcPages(
            stream(record), "deleted", FetchFields.PAGES, skipped -> {}, buffers.limits())) {
      assertThatThrownBy(() -> pages.next(() -> {})).hasMessageContaining("larger heap");
    }
  }

  @Test
  void aLineThatIsTooLongForTheHeapIsRefused() {
    assertThatThrownBy(
            () ->
                read(
                    new LineChunker(
                        () -> stream("x".repeat(9 << 20)), buffers, BufferPool.Borrower.FILE)))
        .hasMessageContaining("larger heap");
  }

  @Test
  void aHugeLineAndLargePagesExcludeEachOther() throws Exception {
    String line = "x".repeat(7 << 20) + "\n";
    Runnable pages = buffers.reserveForReader(10 << 20, true);
    assertThatThrownBy(() -> uploadedChunk(line)).hasMessageStartingWith("Too many batches");
    pages.run();

    try (var unused = uploadedChunk(line)) {
      assertThatThrownBy(() -> buffers.reserveForReader(10 << 20, true))
          .hasMessageStartingWith("Too many batches");
      buffers.reserveForReader(1 << 20, true).run();
    }
    buffers.reserveForReader(20 << 20, true).run();
  }

  private Chunker.Chunk uploadedChunk(String longLine) {
    var chunker = new LineChunker(() -> stream(longLine), buffers, BufferPool.Borrower.UPLOAD);
    // This only finds that the line is long.
    chunker.next(2).close();
    return chunker.next(2);
  }

  record Vectors(String url, List<Double> a, Optional<Vector> b) {}

  record Vector(List<Double> values) {}

  @Test
  void aRecordIsChargedForWhatItIsEncodedTo() throws IOException {
    Files.createDirectories(site.folder.resolve("store/uploads"));
    String zeros = "[" + "0,".repeat(600_000) + "0]";
    String small = "{\"url\":\"a\",\"a\":%s,\"a\":%s}\n".formatted(zeros, zeros);
    String large = "{\"url\":\"a\",\"a\":%s,\"b\":{\"values\":%s}}\n".formatted(zeros, zeros);

    parse(small.repeat(2));
    assertThatThrownBy(() -> parse(large)).hasMessageContaining("a record of over 8 MiB");
    // Its line is short, but it needs the turn of a long one.
    assertThatThrownBy(
            () -> buffers.oversized(() -> parse("{\"url\":\"a\",\"a\":%s}".formatted(zeros))))
        .hasMessageStartingWith("Too many batches");
  }

  private List<ParsedFile> parse(String lines) {
    Input<Vectors> input = Input.of("vectors", Vectors.class, "url");
    var config =
        new Parser.ParseConfig(
            null,
            InputSchema.of(input),
            new byte[32],
            "uploads",
            Layout.PASSING,
            0,
            Reading.NEW,
            new Parser.LiveJob(0, 0, 0));
    Source source =
        new Source() {
          @Override
          public String name() {
            return "lines";
          }

          @Override
          public InputStream open() {
            return stream(lines);
          }
        };
    try (var threads = new HelperThreads(1)) {
      return new Parser(
              input, getClass().getClassLoader(), config, site.store.storage(), buffers, threads)
          .parse(List.of(source));
    }
  }

  @Test
  void aClientIsNeverAwaitedWhileItsLongLineHasTheTurn() {
    String line = Site.page("a", "x".repeat(12 << 20));
    InputStream slow =
        new ByteArrayInputStream(line.getBytes(UTF_8)) {
          private boolean waited;

          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            if (available() < 1 << 20 && !waited) {
              waited = true;
              CompletableFuture.runAsync(() -> upload(stream(line)))
                  .orTimeout(1, TimeUnit.MINUTES)
                  .join();
            }
            return super.read(into, offset, length);
          }
        };

    upload(slow);

    assertThat(site.store.accepted()).isEqualTo(2);
  }

  @Test
  void aLongRequestIsReadOnlyOnceItHasArrived() throws IOException {
    InputStream client = stream("x".repeat(9 << 20));

    int unsent = site.ingest.readWhole(client, body -> ((ByteArrayInputStream) client).available());

    assertThat(unsent).isZero();
  }

  private void upload(InputStream lines) {
    site.ingest.submit(Submission.fresh(), "lines", StreamCompression.UNSTATED, lines);
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  private InputStream reader(Path file) throws IOException {
    return ParquetLines.open(
        Files.newByteChannel(file),
        new Columns(POST, InputSchema.of(POST), List.of(), warning -> {}),
        null,
        bytes -> buffers.reserveForReader(bytes, true),
        buffers.limits());
  }

  private String linesOf(Path file) throws IOException {
    return read(new LineChunker(() -> reader(file), buffers, BufferPool.Borrower.FILE));
  }

  private static String read(LineChunker chunker) throws IOException {
    StringBuilder lines = new StringBuilder();
    try (chunker) {
      while (chunker.hasNext()) {
        chunker.prepare(bytes -> {});
        try (var chunk = (Chunker.Chunk.Lines) chunker.next(2)) {
          lines.append(new String(chunk.bytes(), 0, chunk.length(), UTF_8));
        }
      }
      chunker.checkEnd();
    }
    return lines.toString();
  }

  private Path parquet(String query) throws Exception {
    Path file = site.folder.resolve("a.parquet");
    try (Connection duck = DriverManager.getConnection("jdbc:duckdb:")) {
      duck.createStatement()
          .execute("copy (%s) to '%s' (format parquet, compression zstd)".formatted(query, file));
    }
    return file;
  }

  /** Writes a file of one row, whose one column lies in so many groups. */
  private Path fileOfOneUrl(byte[] pages, int groups) throws IOException {
    List<SchemaElement> schema = new ArrayList<>();
    for (int i = 0; i <= groups; i++) {
      schema.add(
          new SchemaElement("url")
              .setNum_children(1)
              .setRepetition_type(FieldRepetitionType.REQUIRED));
    }
    schema.add(
        new SchemaElement("url")
            .setType(Type.BYTE_ARRAY)
            .setRepetition_type(FieldRepetitionType.REQUIRED));
    var column =
        new ColumnMetaData(
            Type.BYTE_ARRAY,
            List.of(Encoding.PLAIN),
            List.of("url"),
            CompressionCodec.UNCOMPRESSED,
            1,
            pages.length,
            pages.length,
            4);
    var group = new RowGroup(List.of(new ColumnChunk(4).setMeta_data(column)), pages.length, 1);
    var file = new ByteArrayOutputStream();
    file.write("PAR1".getBytes(UTF_8));
    file.write(pages);
    Util.writeFileMetaData(new FileMetaData(1, schema, 1, List.of(group)), file);
    int footer = file.size() - 4 - pages.length;
    file.write(ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(footer).array());
    file.write("PAR1".getBytes(UTF_8));
    return site.file("made.parquet", file.toByteArray());
  }
}
