package dev.deltaforge.formats.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.parse.HelperThreads;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.Parser;
import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.formats.source.Reading;
import dev.deltaforge.formats.source.Source;
import dev.deltaforge.formats.stream.BufferPool;
import dev.deltaforge.formats.stream.HeapLimits;
import dev.deltaforge.protocol.Submitted.LostPages;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A batch's content digest covers each record's fingerprint, in order. If a web archive's digest
 * changed, a retry across an upgrade would be refused, and every page would count as changed.
 */
class WarcDigestTest {
  record Loose(String url, Optional<Long> size, Optional<String> html, Optional<Boolean> deleted) {}

  record Backwards(@Descending String url, @Descending Optional<String> html) {}

  record OnlyKey(String url) {}

  record ByText(String html, String url) {}

  record Numeric(String url, double html) {}

  record Listed(String url, List<String> html) {}

  record Chosen(String url, Thread.State html) {}

  record Other(String url, String text) {}

  private static final Input<Site.Page> PAGES = Input.of("in", Site.Page.class, "url");

  /** Valid, overlong, cut, stray, surrogate and too high sequences, and what JSON escapes. */
  private static final List<String> PIECES =
      Stream.of(
              "c3a9 e282ac f09f9880 efbfbd efbbbf f48fbfbf 00 01 02 0a 0d 1f 22 5c 7f 5c7530303431",
              "c080 e08080 f0808080 c3 e282 f09f98 80 bf ff fe eda080 edb080 eda0bdedb880 f4908080")
          .flatMap(line -> Stream.of(line.split(" ")))
          .map(hex -> latin(HexFormat.of().parseHex(hex)))
          .toList();

  private static final int VALID_PIECES = 16;

  /** Earlier releases cut a page whose length was 1 to 4 bytes too small. */
  private static final List<Integer> WRONG_BY = List.of(-8, -7, -6, -5, 0, 1, 2, 3);

  private static final List<String> LABELS =
      List.of("utf-8", "UTF8", "latin1", "shift_jis", "gbk", "utf-16le", "koi8-u", "MS949", "?");

  private final BufferPool buffers =
      new BufferPool(16 << 20, Duration.ofMinutes(1), HeapLimits.ofThisProcess());
  private final HelperThreads threads = new HelperThreads(3);
  @TempDir Path folder;

  @AfterEach
  void close() {
    threads.close();
  }

  /**
   * The checksums are from release 0.2, which agreed with the reader that went through JSON. Three
   * have changed since, as a delete without a valid key is now passed over, and one as the text 1.5
   * now fills a number.
   */
  static Stream<Arguments> inputs() {
    return Stream.of(
        arguments(PAGES, "7414e80c"),
        arguments(
            PAGES.checkingKeys(key -> refuseIf(key.toString().length() % 3 == 0)), "b34854e4"),
        arguments(
            PAGES.checkingRecords(page -> refuseIf(page.html().hashCode() % 3 == 0)), "4c44a33a"),
        arguments(PAGES.deletedWhen("html"), "6a645cf0"),
        arguments(PAGES.deletedWhen("url"), "9c4614fd"),
        arguments(Input.of("in", Loose.class, "url"), "bc3c5c32"),
        arguments(Input.of("in", Backwards.class, "url"), "6c8c3192"),
        arguments(Input.of("in", OnlyKey.class, "url"), "3ed57078"),
        arguments(Input.of("in", ByText.class, "html"), "4fa27d4c"),
        arguments(Input.of("in", Numeric.class, "url"), "e8d8049f"),
        arguments(Input.of("in", Listed.class, "url"), "3ec34a73"),
        arguments(Input.of("in", Chosen.class, "url"), "2883fc8d"),
        arguments(Input.of("in", Other.class, "url"), "ad3e24a1"));
  }

  @ParameterizedTest
  @MethodSource("inputs")
  void archivesGiveWhatTheyGaveThroughJson(Input<?> input, String checksum) {
    Random random = new Random(1);
    CRC32 outcomes = new CRC32();
    for (int i = 0; i < 60; i++) {
      StringBuilder archive = new StringBuilder();
      for (int records = i == 0 ? 3000 : 1 + i % 3; records > 0; records--) {
        archive.append(anyRecord(random));
      }
      int cut = i % 10 == 9 ? random.nextInt(archive.length()) : archive.length();
      outcomes.update(outcomeOf(input, archive.substring(0, cut)).getBytes(UTF_8));
    }

    assertThat(Long.toHexString(outcomes.getValue())).isEqualTo(checksum);
  }

  @Test
  void pagesHaveTheSameFingerprintsAsInJsonLines() throws IOException {
    Random random = new Random(2);
    ObjectMapper json = new ObjectMapper();
    StringBuilder archive = new StringBuilder();
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < 6000; i++) {
      String url = "http://a.test/é\"\\\1" + i;
      String body = "<" + anyBytes(random);
      Charset charset = pick(random, List.of(UTF_8, UTF_16LE, Charset.forName("windows-1251")));
      boolean isGone = i % 7 == 0;
      String head = "HTTP/1.1 %d X\r\nContent-Type: text/html; charset=%s\r\n\r\n";
      archive.append(
          record(
              "response",
              latin(url.getBytes(UTF_8)),
              head.formatted(isGone ? 404 : 200, charset) + body));
      String html = new String(body.getBytes(ISO_8859_1), charset);
      Object line = Map.of("url", url, isGone ? "deleted" : "html", isGone ? true : html);
      lines.append(latin(json.writeValueAsBytes(line))).append('\n');
    }

    ParsedFile parsed = parse(PAGES, "a.warc", archive.toString());

    assertThat(parsed.parts()).hasSizeGreaterThan(1);
    assertThat(parsed.content().lines()).isEqualTo(6000);
    assertThat(parsed.content()).isEqualTo(parse(PAGES, "a.jsonl", lines.toString()).content());
  }

  private String outcomeOf(Input<?> input, String archive) {
    try {
      ParsedFile parsed = parse(input, "a.warc", archive);
      return "%s %d %d %d"
          .formatted(
              parsed.content().text(),
              parsed.skipped(),
              parsed.gaps().lost().stream().mapToLong(LostPages::records).sum(),
              parsed.gaps().unchanged().records());
    } catch (DeltaForgeException refusal) {
      return refusal.getMessage().lines().findFirst().orElseThrow();
    }
  }

  private ParsedFile parse(Input<?> input, String name, String bytes) {
    Source source =
        new Source() {
          @Override
          public String name() {
            return name;
          }

          @Override
          public InputStream open() {
            return new ByteArrayInputStream(bytes.getBytes(ISO_8859_1));
          }
        };
    LocalStorage files = new LocalStorage(folder);
    files.makeFolder("parts");
    ParseConfig config =
        new ParseConfig(
            null,
            InputSchema.of(input),
            new byte[32],
            "parts",
            Layout.PASSING,
            0,
            Reading.NEW,
            new Parser.LiveJob(0, 0, 0));
    return new Parser(input, getClass().getClassLoader(), config, files, buffers, threads)
        .parse(List.of(source))
        .get(0);
  }

  private String anyRecord(Random random) {
    String label = pick(random, LABELS);
    String body =
        random.nextInt(5) == 0
            ? pick(random, List.of("", "NaN", "NEW", "1.5", "true", "null"))
            : pick(random, List.of("", "", "\357\273\277", "\377\376", "<meta charset=%s>"))
                    .formatted(label)
                + anyBytes(random);
    String length = "Content-Length: %d\r\n".formatted(body.length());
    String framing =
        pick(
            random,
            List.of(
                "",
                length,
                length,
                length + length,
                length.replace(": ", ": 0"),
                "Content-Length: %d\r\n".formatted(body.length() + pick(random, WRONG_BY)),
                "Content-Encoding: identity\r\n",
                "transfer-encoding: chunked\r\n"));
    if (framing.contains("chunked") && random.nextInt(4) > 0) {
      body = "%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);
    } else if (framing.contains("chunked") && body.matches("(?s)a+\r?\n.*")) {
      // Earlier releases took a chunk's header for text if it ended in a bare line feed.
      body = "<" + body;
    } else if (body.matches("[\r\n]{0,4}") && !framing.matches("(?s).*(chunked|: \\d).*")) {
      // Earlier releases took a response that ends with its header for an empty page.
      framing += length;
    }
    return record(
        random.nextInt(10) == 0 ? pick(random, List.of("request", "metadata")) : "response",
        "http://a.test/"
            + pick(random, PIECES.subList(0, VALID_PIECES)).replaceAll("[\r\n]|\357\277\275", "")
            + random.nextInt(1000)
            + (random.nextInt(10) == 0 ? "\r\nWARC-Truncated: length" : ""),
        "%sHTTP/1.1 %s X\r\nContent-Type: text/html%s\r\n%s\r\n%s"
            .formatted(
                random.nextInt(20) == 0 ? "HTTP/1.1 100 Go\r\n\r\n" : "",
                random.nextInt(4) == 0 ? pick(random, List.of(404, 410, 500, 429, 503)) : 200,
                random.nextBoolean() ? "; charset=" + label : "",
                framing,
                body));
  }

  /** Half of these are valid UTF-8. The runs of ASCII put each piece at every place in a word. */
  private static String anyBytes(Random random) {
    List<String> pieces = random.nextBoolean() ? PIECES : PIECES.subList(0, VALID_PIECES);
    StringBuilder bytes = new StringBuilder();
    for (int count = 1 << random.nextInt(10); count > 0; count--) {
      bytes.append("a".repeat(random.nextInt(20))).append(pick(random, pieces));
    }
    return bytes.append("z".repeat(random.nextInt(3) * random.nextInt(9))).toString();
  }

  private static String record(String type, String url, String block) {
    return "WARC/1.0\r\nWARC-Type: %s\r\nWARC-Target-URI: %s\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n"
        .formatted(type, url, block.length(), block);
  }

  private static Optional<String> refuseIf(boolean isBad) {
    return isBad ? Optional.of("no") : Optional.empty();
  }

  private static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String latin(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }
}
