package dev.deltaforge.benchmarks.cluster;

import static dev.deltaforge.benchmarks.cluster.TickStream.secondsSince;
import static dev.deltaforge.benchmarks.harness.ServerDriver.check;

import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Parallel;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submitted;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the guard for revisits. The pages are tiny, since that guard reads none of them. */
@Command(
    name = "revisits",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Measure recrawls in WARC on a cluster, with a revisit for each unchanged page.")
public final class RevisitsCommand implements Callable<Integer> {
  private static final double CHANGED_SHARE = 0.02;

  @Mixin Target target;

  @Option(names = "--pages")
  int pages = 400_000;

  @Option(names = "--seed")
  long seed = 1;

  @Option(names = "--ticks")
  int ticks = 6;

  @Option(names = "--uploads-a-tick")
  int uploadsATick = 200;

  @Option(names = "--pages-an-upload")
  int pagesAnUpload = 250;

  @Option(names = "--senders", description = "How many uploads are under way at once.")
  int senders = 32;

  private Path work;
  private Client client;
  private Random random;

  /** For each page, how often it has changed. */
  private int[] edits;

  private long fetches;
  private long changed;

  @Override
  public Integer call() throws IOException {
    work = Files.createTempDirectory("deltaforge-revisits");
    random = new Random(seed);
    edits = new int[pages];
    try (Target cluster = target) {
      client = Client.connect(String.join(",", cluster.start()));
      long before = client.status().version();
      publish(archives(senders, pages / senders));
      for (int tick = 1; tick <= ticks; tick++) {
        System.out.printf("%n| tick %d | |%n| --- | --- |%n", tick);
        List<Path> archives = archives(uploadsATick, pagesAnUpload);
        target
            .measure(() -> publish(archives))
            .print("core-ms a fetch", uploadsATick * pagesAnUpload / 1e3);
      }
      Target.check(client, before, client.status().version(), changed);
      checkThatAStaleRevisitIsFound();
    } finally {
      DataFolders.delete(work);
    }
    return 0;
  }

  private void publish(List<Path> archives) {
    long start = System.nanoTime();
    List<Submitted> answers =
        Parallel.call(
            senders,
            archives.stream()
                .<Supplier<Submitted>>map(file -> () -> submit(file, Kind.CHANGES))
                .toList());
    Target.row("uploads a second", archives.size() / secondsSince(start));
    check(answers.stream().allMatch(it -> it.refetch().count() == 0), "A revisit did not match.");
    Target.awaitPublished(client, client.status().accepted());
  }

  private Submitted submit(Path archive, Kind kind) {
    return client.submit(NewBatch.of("crawl").withKind(kind), List.of(archive));
  }

  private void checkThatAStaleRevisitIsFound() throws IOException {
    edits[0]++;
    Path stale = Files.writeString(work.resolve("stale.warc"), fetch(0, "revisit", ""));
    long found = submit(stale, Kind.CHANGES_SKIPPING_REVISITS).otherUrlRevisits();
    check(found == 1, "A stale revisit was not found.");
  }

  private List<Path> archives(int count, int fetchesEach) throws IOException {
    List<Path> files = new ArrayList<>();
    while (files.size() < count) {
      Path file = work.resolve(files.size() + ".warc");
      try (Writer out = Files.newBufferedWriter(file)) {
        for (int i = 0; i < fetchesEach; i++) {
          out.write(nextFetch());
        }
      }
      files.add(file);
    }
    return files;
  }

  private String nextFetch() {
    int page = (int) (fetches++ % pages);
    if (edits[page] > 0 && random.nextDouble() >= CHANGED_SHARE) {
      return fetch(page, "revisit", "");
    }
    changed++;
    edits[page]++;
    return fetch(page, "response", "<title>Edit " + edits[page] + "</title><a href=/>home</a>");
  }

  private String fetch(int page, String type, String html) {
    String block = "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n" + html;
    return String.join(
        "\r\n",
        "WARC/1.1",
        "WARC-Type: " + type,
        "WARC-Target-URI: https://www.site" + page % 997 + ".com/articles/" + page + ".html",
        "WARC-Date: " + Instant.ofEpochSecond(1_600_000_000 + fetches / pages),
        "WARC-Payload-Digest: " + "sha1:%020x%020x".formatted(page, edits[page]),
        "Content-Length: " + block.length(),
        "",
        block,
        "\r\n");
  }
}
