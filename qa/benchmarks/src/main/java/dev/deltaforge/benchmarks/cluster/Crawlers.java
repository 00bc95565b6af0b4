package dev.deltaforge.benchmarks.cluster;

import static dev.deltaforge.benchmarks.cluster.TickStream.secondsSince;
import static dev.deltaforge.benchmarks.harness.ServerDriver.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import dev.deltaforge.client.Status;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Shard;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.Verification;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Many crawlers that upload at the same moment, and a reader that waits for their pages. */
final class Crawlers {
  /** Each asks another server first. */
  private final List<Client> clients = new ArrayList<>();

  private final int count;
  private Corpus corpus;
  private long checkedVersion;

  /** What one crawler sends, and how many pages that changes. */
  record Upload(byte[] lines, long changed) {}

  /** Uploads that have all been acknowledged. */
  record Sent(long startNanos, double acknowledgedS, long inputVersion, long changed) {}

  /** The seconds from the first upload's start, and those that the runs took. */
  record Times(
      double acknowledgedS, double freshS, double runsS, double stagesS, double slowestTasksS) {
    /** Returns the seconds from the last acknowledgement until a reader saw the tick. */
    double waitS() {
      return freshS - acknowledgedS;
    }
  }

  Crawlers(List<String> servers, Corpus corpus, int count) {
    List<String> order = new ArrayList<>(servers);
    while (clients.size() < servers.size()) {
      clients.add(Client.connect(String.join(",", order)));
      Collections.rotate(order, 1);
    }
    this.corpus = corpus;
    this.count = count;
  }

  List<Upload> firstCrawl() {
    return write(List.of(corpus.lastBatch()));
  }

  /** Returns the next tick, which refetches so many 48ths of the pages. */
  List<Upload> nextTick(int slots) {
    List<Batch> batches = new ArrayList<>();
    for (int slot = 0; slot < slots; slot++) {
      corpus = corpus.then(Load.TICK);
      batches.add(corpus.lastBatch());
    }
    return write(batches);
  }

  Sent send(List<Upload> uploads) {
    long start = System.nanoTime();
    List<CompletableFuture<Long>> accepted =
        IntStream.range(0, uploads.size())
            .mapToObj(i -> submit(clients.get(i % clients.size()), uploads.get(i)))
            .toList();
    long last = accepted.stream().mapToLong(CompletableFuture::join).max().orElseThrow();
    return new Sent(
        start, secondsSince(start), last, uploads.stream().mapToLong(Upload::changed).sum());
  }

  /**
   * Waits until one server shows the uploads, and checks that the runs found just their changes.
   */
  Times awaitAt(String server, Sent sent) {
    Client reader = Client.connect(server);
    Status status = reader.status();
    while (status.inputVersion() < sent.inputVersion()) {
      status = reader.awaitAfter(status.version());
    }
    long seen = reader.rows(Query.of("domains", "example.com")).inputVersion();
    double freshS = secondsSince(sent.startNanos());
    check(seen == sent.inputVersion(), "A reader saw batch %d, not %d.", seen, sent.inputVersion());
    long changed = 0;
    double runsS = 0;
    double stagesS = 0;
    double slowestTasksS = 0;
    var stages = new StringBuilder();
    while (checkedVersion < status.version()) {
      JsonNode run = reader.version(++checkedVersion).required("run");
      changed += run.required("changed_records").asLong();
      runsS += run.required("wall_s").asDouble();
      for (JsonNode stage : run.required("stages")) {
        stagesS += stage.required("wall_s").asDouble();
        stages.append(String.format(Locale.ROOT, " %.2f", stage.required("wall_s").asDouble()));
        slowestTasksS += stage.required("slowest_task_s").asDouble();
      }
    }
    check(
        changed == sent.changed(), "%d pages changed, but runs found %d.", sent.changed(), changed);
    System.err.printf(
        Locale.ROOT,
        "%tT.%<tL version %d: acknowledged after %.2f s, seen after %.2f s, runs %.2f s; stages%s%n",
        LocalTime.now(ZoneId.systemDefault()),
        checkedVersion,
        sent.acknowledgedS(),
        freshS,
        runsS,
        stages);
    return new Times(sent.acknowledgedS(), freshS, runsS, stagesS, slowestTasksS);
  }

  /** Has the servers recompute every table of the last version from its input. */
  void verify() {
    Verification verification = clients.get(0).verify(checkedVersion, Progress.IGNORED);
    check(verification.ok(), "The last version is wrong: %s", verification);
  }

  private static CompletableFuture<Long> submit(Client servers, Upload upload) {
    return CompletableFuture.supplyAsync(
        () -> servers.submit(NewBatch.of("crawl"), upload.lines()).inputVersion(),
        work -> new Thread(work).start());
  }

  private List<Upload> write(List<Batch> batches) {
    int each = Math.max(1, count / batches.size());
    return IntStream.range(0, each * batches.size())
        .parallel()
        .mapToObj(i -> write(batches.get(i / each), new Shard(i % each, each)))
        .toList();
  }

  private static Upload write(Batch batch, Shard shard) {
    var bytes = new ByteArrayOutputStream();
    long changed;
    try (OutputStream packed = Compression.ZST.pack(bytes)) {
      changed = batch.write(shard, packed).changed();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Upload(bytes.toByteArray(), changed);
  }
}
