package dev.deltaforge.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.net.InternetDomainName;
import dev.deltaforge.benchmarks.harness.Format;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import dev.deltaforge.corpus.Shard;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Fetches the same web pages round after round, and finds new tokens in each page every time. Of
 * the pages, 2% also change visibly in each round.
 */
final class NoisyCrawl {
  private static final int PAGES_AN_ARCHIVE = 250;
  private static final Load ROUND = Load.parse("cosmetic").get(0);
  private static final String NEW_MENU =
      IntStream.range(0, 20)
          .mapToObj(i -> "<a href=/section/" + i + ">Section number" + i + "</a> ")
          .collect(Collectors.joining("", "<nav>", "</nav>"));

  private final long pages;
  private final long seed;
  private final Path folder;
  private final Pattern giantsLine;
  private final Fetch[] latest;
  private int fetches;
  private boolean hasNewTemplate;

  /** One round's visit to the pages of one archive. */
  record Fetch(int round, Shard shard, boolean hasNewTemplate) {}

  /** A WARC file, and the size of its pages. */
  record Archive(Path file, long pageBytes) {}

  NoisyCrawl(long pages, long seed, Path folder) {
    this.pages = pages;
    this.seed = seed;
    this.folder = folder;
    latest = new Fetch[(int) Math.max(1, pages / PAGES_AN_ARCHIVE)];
    // The first page is the giant's home page.
    byte[] first = lines(after(0).crawl(), new Fetch(0, new Shard(0, (int) pages), false));
    String host = URI.create(new String(first, ISO_8859_1).split("\"", 5)[3]).getHost();
    String giant = InternetDomainName.from(host).topPrivateDomain().toString();
    giantsLine = Pattern.compile("\\{\"url\":\"https?://(\\w+\\.)?" + Pattern.quote(giant) + "/");
  }

  int fetchesARound() {
    return latest.length;
  }

  /** From now on, every page of the largest site has twenty more links. */
  void changeTheGiantsTemplate() {
    hasNewTemplate = true;
  }

  /** Makes so many further fetches, and writes an archive of each. */
  List<Archive> next(int count) {
    List<Fetch> next = new ArrayList<>();
    for (; next.size() < count; fetches++) {
      Shard shard = new Shard(fetches % latest.length, latest.length);
      latest[shard.index()] = new Fetch(fetches / latest.length, shard, hasNewTemplate);
      next.add(latest[shard.index()]);
    }
    return next.parallelStream().map(this::archive).toList();
  }

  /** Writes each page as it was last fetched, in JSON Lines, and returns the folder. */
  Path writeLatest() throws IOException {
    Path crawl = Files.createDirectory(folder.resolve("latest"));
    Stream.of(latest).parallel().forEach(fetch -> writeLivePages(fetch, crawl));
    return crawl;
  }

  private void writeLivePages(Fetch fetch, Path crawl) {
    Path file = crawl.resolve(fetch.shard.index() + Compression.ZST.suffix());
    try (OutputStream out = Compression.ZST.pack(Files.newOutputStream(file))) {
      out.write(lines(after(fetch.round).crawl(), fetch));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Archive archive(Fetch fetch) {
    byte[] lines = lines(after(fetch.round).lastBatch(), fetch);
    Path file = folder.resolve(fetch.round + "-" + fetch.shard.index() + ".warc.gz");
    Format.WARC.convert(lines, file);
    return new Archive(file, lines.length);
  }

  private byte[] lines(Batch batch, Fetch fetch) {
    var bytes = new ByteArrayOutputStream();
    try {
      batch.write(fetch.shard, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fetch.hasNewTemplate
        ? bytes
            .toString(ISO_8859_1)
            .lines()
            .map(line -> giantsLine.matcher(line).lookingAt() ? restyled(line) : line)
            .collect(Collectors.joining("\n"))
            .getBytes(ISO_8859_1)
        : bytes.toByteArray();
  }

  private static String restyled(String line) {
    return line.replace("<body>", "<body>" + NEW_MENU);
  }

  private Corpus after(int rounds) {
    return new Corpus(pages, seed, Collections.nCopies(rounds, ROUND), Profile.WEB);
  }
}
