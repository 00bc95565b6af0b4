package dev.deltaforge.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorpusTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final Pattern TOKEN =
      Pattern.compile("csrf-token\" content=\"[0-9a-f]+|data-nonce-\\d+=[\\w-]+ ");

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 10, 11, 79, 5003})
  void firstCrawlHasExactlyThePagesAskedFor(int pages) throws IOException {
    assertThat(pagesOf(Corpus.of(pages, 1))).hasSize(pages);
  }

  @Test
  void anySequenceOfBatchesAddsUpToTheFinalCrawl() throws IOException {
    Map<String, String> pages =
        replay(Corpus.of(2000, 2), "tick:30x60,day,recrawl,storm:100,cosmetic,tickx3,storm:25");

    assertThat(pages).hasSizeBetween(1900, 2100);
  }

  @Test
  void webBatchesAddUpToTheFinalCrawl() throws IOException {
    replay(
        new Corpus(60, 2, List.of(), Profile.WEB), "tick:50x3,noisyx3,realistic/2x3,storm,recrawl");
  }

  @Test
  void noisyTickChangesNothingButTheTokensOfEachPageThatItFetches() throws IOException {
    Corpus corpus = new Corpus(200, 9, Load.parse("tick"), Profile.WEB);
    Map<String, String> plain = new HashMap<>();
    Map<String, String> noisy = new HashMap<>();
    apply(text(corpus.then(new Load(Load.Kind.TICK, 0)).lastBatch()), plain);
    apply(text(corpus.then(new Load(Load.Kind.NOISY, 0)).lastBatch()), noisy);

    assertThat(noisy).isNotEmpty().containsOnlyKeys(plain.keySet());
    noisy.forEach(
        (url, html) -> {
          List<MatchResult> tokens = TOKEN.matcher(html).results().toList();
          assertThat(tokens)
              .hasSizeGreaterThan(2)
              .noneMatch(token -> plain.get(url).contains(token.group()));
          assertThat(tokens.get(tokens.size() - 1).start()).isGreaterThan(html.length() / 3);
          assertThat(TOKEN.split(html)).isEqualTo(TOKEN.split(plain.get(url)));
        });
    assertThat(noisy)
        .anySatisfy((url, html) -> assertThat(html.length()).isLessThan(plain.get(url).length()));
  }

  @Test
  void realisticDayFetchesEachPageOnceAndEditsATenth() throws IOException {
    Corpus corpus = new Corpus(800, 9, List.of(), Profile.WEB);
    Map<String, String> before = pagesOf(corpus);
    Map<String, String> day = new HashMap<>();
    for (Load load : Load.parse("realistic/4x4")) {
      corpus = corpus.then(load);
      Map<String, String> tick = new HashMap<>();
      apply(text(corpus.lastBatch()), tick);
      assertThat(tick.keySet()).hasSizeBetween(180, 220).noneMatch(day::containsKey);
      day.putAll(tick);
    }

    Pattern noise =
        Pattern.compile(TOKEN + "|<a href=#[\\w-]+></a>|<div hidden><span></span></div>");
    int equal = 0;
    int edited = 0;
    for (Map.Entry<String, String> page : day.entrySet()) {
      String old = before.get(page.getKey());
      equal += old.equals(page.getValue()) ? 1 : 0;
      edited +=
          noise.matcher(old).replaceAll("").equals(noise.matcher(page.getValue()).replaceAll(""))
              ? 0
              : 1;
    }
    assertThat(day.keySet()).isEqualTo(before.keySet());
    assertThat(equal).isBetween(170, 230);
    assertThat(edited).isBetween(60, 100);
  }

  /** Published figures can be compared only while the same seed gives the lines that 0.1 wrote. */
  @Test
  void syntheticLinesAreThoseOfTheFirstRelease() throws IOException {
    CRC32 checksum = new CRC32();
    checksum.update(
        text(new Corpus(500, 1, Load.parse("tickx3,storm,cosmetic"), Profile.SYNTHETIC).crawl())
            .getBytes(UTF_8));

    assertThat(checksum.getValue()).isEqualTo(2877247516L);
  }

  /** Applies the batch of each load, checks that they add up, and returns the pages. */
  private static Map<String, String> replay(Corpus first, String loads) throws IOException {
    Corpus corpus = first;
    Map<String, String> pages = pagesOf(corpus);
    for (Load load : Load.parse(loads)) {
      corpus = corpus.then(load);
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      Batch.Size size = corpus.lastBatch().write(Shard.ALL, lines);

      assertThat(apply(lines.toString(UTF_8), pages))
          .as("changes of " + load)
          .isEqualTo(size.changed());
      assertThat(lines.size()).isEqualTo(size.bytes());
    }
    assertThat(pages).isEqualTo(pagesOf(corpus));
    return pages;
  }

  @ParameterizedTest
  @CsvSource({
    "tick, 1000, 20",
    "noisy, 1000, 1000",
    "day, 960, 960",
    "recrawl, 48000, 960",
    "storm:25, 12000, 12000",
    "cosmetic, 48000, 48000"
  })
  void loadsHaveTheirSizes(String load, long lines, long changed) throws IOException {
    Batch batch = new Corpus(48_000, 3, Load.parse(load), Profile.SYNTHETIC).lastBatch();

    Batch.Size size = batch.write(Shard.ALL, OutputStream.nullOutputStream());

    assertThat(size.lines()).isCloseTo(lines, chance(lines));
    assertThat(size.changed()).isCloseTo(changed, chance(changed));
  }

  @Test
  void refetchDiffersInItsTimeAlone() throws IOException {
    Corpus corpus = Corpus.of(1, 4);

    String first = text(corpus.crawl());
    String second = text(corpus.then(new Load(Load.Kind.RECRAWL, 0)).lastBatch());

    assertThat(second).isNotEqualTo(first).isEqualTo(first.replace("T00:00:00Z", "T00:30:00Z"));
  }

  @Test
  void seedDecidesEverything() throws IOException {
    assertThat(text(Corpus.of(50, 5).crawl()))
        .isEqualTo(text(Corpus.of(50, 5).crawl()))
        .isNotEqualTo(text(Corpus.of(50, 6).crawl()));
  }

  @ParameterizedTest
  @EnumSource
  void filesOfAllShardsHoldTheWholeBatch(Compression compression, @TempDir Path folder)
      throws IOException {
    Batch batch = Corpus.of(500, 7).then(Load.RECRAWL).lastBatch();
    for (int shard = 0; shard < 3; shard++) {
      batch.writeFiles(folder, new Shard(shard, 3), 4, compression);
    }

    StringBuilder read = new StringBuilder();
    try (var files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        try (InputStream in = unpack(file)) {
          read.append(new String(in.readAllBytes(), UTF_8));
        }
      }
    }
    assertThat(read.toString()).isEqualTo(text(batch));
  }

  @Test
  void anyShardOfAHugeCrawlIsWrittenAlone() throws IOException {
    Batch crawl =
        new Corpus(2_500_000_000L, 8, Load.parse("tickx300,day"), Profile.SYNTHETIC).crawl();
    ByteArrayOutputStream lines = new ByteArrayOutputStream();

    crawl.write(new Shard(2_499_999, 2_500_000), lines);

    assertThat(apply(lines.toString(UTF_8), new HashMap<>())).isCloseTo(1000, chance(1000));
  }

  @Test
  void loadsReadBackFromTheirNames() {
    assertThat(Load.parse("tickx2, storm:0.04,storm"))
        .hasToString("[tick, tick, storm:0.04, storm]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Load.parse("tock"))
        .withMessageContaining("tock");
    assertThatIllegalArgumentException().isThrownBy(() -> Load.parse("storm:101"));
  }

  /** Four standard deviations of a count of chance events. */
  private static Offset<Long> chance(long expected) {
    return Offset.offset((long) (4 * Math.sqrt(expected)));
  }

  private static Map<String, String> pagesOf(Corpus corpus) throws IOException {
    Map<String, String> pages = new HashMap<>();
    apply(text(corpus.crawl()), pages);
    return pages;
  }

  /** Applies lines to a table of pages, and returns how many of them changed it. */
  private static long apply(String lines, Map<String, String> pages) throws IOException {
    long changed = 0;
    for (String line : lines.lines().toList()) {
      JsonNode page = JSON.readTree(line);
      String url = page.get("url").asText();
      String html = page.has("deleted") ? null : page.get("html").asText();
      String old = html == null ? pages.remove(url) : pages.put(url, html);
      changed += Objects.equals(old, html) ? 0 : 1;
    }
    return changed;
  }

  private static String text(Batch batch) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    batch.write(Shard.ALL, lines);
    return lines.toString(UTF_8);
  }

  private static InputStream unpack(Path file) throws IOException {
    InputStream in = Files.newInputStream(file);
    String name = file.toString();
    return name.endsWith(".gz")
        ? new GZIPInputStream(in)
        : name.endsWith(".zst") ? new ZstdInputStream(in) : in;
  }
}
