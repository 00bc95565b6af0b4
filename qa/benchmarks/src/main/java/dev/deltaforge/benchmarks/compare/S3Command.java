package dev.deltaforge.benchmarks.compare;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.benchmarks.harness.DataFolders;
import dev.deltaforge.benchmarks.harness.Machine;
import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.harness.Workload;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Query;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.s3server.Relay;
import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.io.ParallelCalls;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the time and the requests of ticks on a store in S3. */
@Command(
    name = "s3",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Publish ticks on a local S3 server with Amazon's latency. The last starts cold.")
public final class S3Command implements Callable<Integer> {
  @Mixin final Setup setup = new Setup();

  @Option(names = "--ticks", description = "Before the one on a new server with an empty cache.")
  int ticks = 8;

  @Option(names = "--uploads", description = "The batches of each tick, which are sent at once.")
  int uploads = 8;

  @Option(names = "--partitions", description = "Of the store.")
  int partitions = 64;

  @Option(names = "--read-ms", description = "Added to each GET, HEAD and listing.")
  int readMillis = 20;

  @Option(names = "--write-ms", description = "Added to each other request.")
  int writeMillis = 50;

  @Option(names = "--server", description = "s3proxy or minio.")
  S3Server.Kind kind = S3Server.Kind.S3PROXY;

  @Option(names = "--serve", paramLabel = "OPTION", description = "Such as --spark=local[8].")
  List<String> serveOptions = new ArrayList<>();

  private final AtomicLong requests = new AtomicLong();

  @Override
  public Integer call() throws IOException, InterruptedException {
    setup.pages = Objects.requireNonNullElse(setup.pages, 200_000L);
    Path logs = setup.newFolder();
    Path scratch = logs.resolve("data");
    try (S3Server s3 = S3Server.start(kind);
        PrintWriter trace =
            new PrintWriter(Files.newBufferedWriter(logs.resolve("requests.log")))) {
      Machine machine = setup.announce(logs).with(s3.environment());
      List<Workload.Step> steps =
          setup.workload("tickx" + (ticks + 1), scratch, uploads, Compression.GZ).writeSteps(0);
      s3.relay().rule(request -> delay(request, trace));
      String store = s3.newLocation();
      machine.init(store, List.of("--partitions", "" + partitions));
      System.out.println(
          "| load | accepted s | seen s | requests to accept | to publish | afterwards | all |");
      System.out.println("| --- | --- | --- | --- | --- | --- | --- |");
      for (String cache : List.of("warm", "cold")) {
        Machine caching = machine.with(Map.of("DELTAFORGE_CACHE_DIR", scratch + "/" + cache));
        try (Machine.Server server = caching.resume(store, serveOptions)) {
          boolean isCold = cache.equals("cold");
          for (Workload.Step step :
              isCold ? steps.subList(ticks + 1, ticks + 2) : steps.subList(0, ticks + 1)) {
            trace.println("# " + cache + " " + step.load());
            publish(server, step, cache);
          }
          if (isCold) {
            Client client = Client.connect(server.url());
            ServerDriver.check(
                client.verify(client.status().version(), Progress.IGNORED).ok(),
                "The last version is wrong.");
          }
        }
      }
    } finally {
      DataFolders.delete(scratch);
    }
    return 0;
  }

  private Relay.Fate delay(Relay.Request request, PrintWriter trace) {
    requests.incrementAndGet();
    trace.println(System.currentTimeMillis() + " " + request.method() + " " + request.target());
    LockSupport.parkNanos(
        TimeUnit.MILLISECONDS.toNanos(request.isWrite() ? writeMillis : readMillis));
    return Relay.Fate.PASS;
  }

  private void publish(Machine.Server server, Workload.Step step, String cache)
      throws InterruptedException {
    Client client = Client.connect(server.url());
    requests.set(0);
    long start = System.nanoTime();
    submit(client, step);
    long accepted = System.nanoTime();
    long toAccept = requests.getAndSet(0);
    JsonNode run = client.run("auto");
    long version = client.rows(Query.of("domains").withLimit(1)).version();
    long seen = System.nanoTime();
    long toPublish = requests.getAndSet(0);
    ServerDriver.check(
        version == run.path("version").asLong()
            && run.path("changed_records").asLong() == step.changed(),
        "A reader saw version %d, and %d pages changed, but the run says: %s",
        version,
        step.changed(),
        run);
    // Compaction and clean-up. A server at rest still polls a little.
    for (long before = -100; requests.get() - before > 20; server.meter().awaitRest()) {
      before = requests.get();
      Thread.sleep(1000);
    }
    long afterwards = requests.get();
    System.out.println(
        Report.format(
            "| %s %s | %.2f | %.2f | %d | %d | %d | %d |",
            cache,
            step.load(),
            (accepted - start) / 1e9,
            (seen - start) / 1e9,
            toAccept,
            toPublish,
            afterwards,
            toAccept + toPublish + afterwards));
  }

  private void submit(Client client, Workload.Step step) {
    ExecutorService senders = Executors.newFixedThreadPool(uploads);
    try {
      var unused =
          new ParallelCalls(senders, uploads)
              .each(step.files(), file -> client.submit(NewBatch.of("crawl"), List.of(file)));
    } finally {
      senders.shutdown();
    }
  }
}
