package dev.deltaforge.benchmarks.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Format;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Parallel;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import dev.deltaforge.corpus.SavedPages;
import dev.deltaforge.corpus.Shard;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures what it costs a cluster to take in and publish web pages, most of them unchanged. */
@Command(
    name = "recrawl",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Measure recrawls of web pages on a cluster: time, and core-seconds a GB by role.")
public final class RecrawlCommand implements Callable<Integer> {
  /** After a recrawl, so that its compaction and clean-up count toward its cost. */
  private static final Duration REST = Duration.ofSeconds(2);

  @Mixin Target target;

  @Option(names = "--pages")
  long pages = 24_000;

  @Option(names = "--seed")
  long seed = 1;

  @Option(
      names = "--html",
      description = "A folder of saved pages to copy, in place of generated ones.")
  Path saved;

  @Option(names = "--loads", description = "As for `generate`. `cosmetic` makes every page noisy.")
  String loads = "recrawlx4,cosmeticx2";

  @Option(names = "--pages-an-upload")
  int pagesAnUpload = 250;

  @Option(names = "--senders", description = "How many uploads are under way at once.")
  int senders = 32;

  @Option(names = "--warc", description = "Send gzipped WARC, and not JSON Lines in zstd.")
  boolean sendsWarc;

  private Path files;

  private record Upload(Path file, Batch.Size size) {}

  @Override
  public Integer call() throws IOException {
    Profile profile = saved == null ? Profile.WEB : SavedPages.profileOf(saved);
    List<Load> crawls = Load.parse(loads);
    var corpus = new Corpus(pages, seed, crawls, profile);
    files = Files.createTempDirectory("deltaforge-crawl");
    try (Target cluster = target) {
      Client client = Client.connect(String.join(",", cluster.start()));
      long before = client.status().version();
      long changed = 0;
      for (int crawl = 0; crawl <= crawls.size(); crawl++) {
        System.out.printf("%n| crawl %d | |%n| --- | --- |%n", crawl);
        List<Upload> uploads = write(corpus.after(crawl).lastBatch());
        measure(client, uploads);
        changed += uploads.stream().mapToLong(upload -> upload.size().changed()).sum();
      }
      long last = client.status().version();
      if (target.ignoresNoise) {
        Target.verify(client, last);
      } else {
        Target.check(client, before, last, changed);
      }
      int digest = ServerDriver.digestsOf(client, last).hashCode();
      System.out.println("digest of all tables: " + Integer.toHexString(digest));
    } finally {
      DataFolders.delete(files);
    }
    return 0;
  }

  private void measure(Client client, List<Upload> uploads) {
    double gb = uploads.stream().mapToLong(upload -> upload.size().bytes()).sum() / 1e9;
    Target.row("GB", gb);
    Target.Bill bill = target.measure(() -> publish(client, uploads));
    bill.print("core-s a GB", gb);
    if (bill.dataNodeBytes() > 0) {
      double sent = uploads.stream().mapToLong(upload -> upload.file().toFile().length()).sum();
      Target.row("bytes that DataNodes write for each byte sent", bill.dataNodeBytes() / sent);
      Target.row("and for each byte of the pages", bill.dataNodeBytes() / 1e9 / gb);
    }
  }

  private void publish(Client client, List<Upload> uploads) {
    long start = System.nanoTime();
    List<Supplier<Long>> sends =
        uploads.stream()
            .<Supplier<Long>>map(
                upload ->
                    () ->
                        client.submit(NewBatch.of("crawl"), List.of(upload.file())).inputVersion())
            .toList();
    long last = Collections.max(Parallel.call(senders, sends));
    Target.row("acknowledged, s", (System.nanoTime() - start) / 1e9);
    Target.awaitPublished(client, last);
    Target.row("published, s", (System.nanoTime() - start) / 1e9);
    Uninterruptibles.sleepUninterruptibly(REST);
  }

  private List<Upload> write(Batch batch) {
    int count = (int) Math.max(1, pages / pagesAnUpload);
    return IntStream.range(0, count)
        .parallel()
        .mapToObj(i -> write(batch, new Shard(i, count)))
        .toList();
  }

  private Upload write(Batch batch, Shard shard) {
    Path file = files.resolve(shard.index() + (sendsWarc ? ".warc.gz" : Compression.ZST.suffix()));
    var lines = new ByteArrayOutputStream();
    try {
      Batch.Size size = batch.write(shard, lines);
      if (sendsWarc) {
        Format.WARC.convert(lines.toByteArray(), file);
      } else {
        try (OutputStream packed = Compression.ZST.pack(Files.newOutputStream(file))) {
          lines.writeTo(packed);
        }
      }
      return new Upload(file, size);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
