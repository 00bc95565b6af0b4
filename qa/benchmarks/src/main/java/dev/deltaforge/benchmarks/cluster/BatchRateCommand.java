package dev.deltaforge.benchmarks.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.benchmarks.harness.ServerDriver;
import dev.deltaforge.benchmarks.meter.Distribution;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures how many small batches a cluster accepts in a second, while it publishes them. */
@Command(
    name = "batches",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Count the batches of one page that a cluster accepts in a second.")
public final class BatchRateCommand implements Callable<Integer> {
  private static final String PAGE =
      "{\"url\":\"https://site-%d.example/%s\",\"html\":\"<p>word%d</p>\"}\n";

  @Mixin Target target;

  @Option(names = "--senders", description = "Each sends its next batch once its last is accepted.")
  int senders = 600;

  @Option(names = "--warmup", description = "Seconds that are not counted.")
  int warmupS = 30;

  @Option(names = "--seconds")
  int seconds = 600;

  @Option(
      names = "--to-servers",
      description = "Send to the servers. A build without ingest processes needs this.")
  boolean toServers;

  private final Set<Long> numbers = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() throws IOException {
    try (Target cluster = target) {
      List<String> servers = cluster.start();
      Client client = Client.connect(String.join(",", servers));
      List<String> workers = toServers ? List.of() : client.ingestUrls();
      List<Client> takers =
          (workers.isEmpty() ? servers : workers).stream().map(Client::connect).toList();
      long before = client.status().version();
      send(takers, warmupS);
      List<Double> waitsS = new ArrayList<>();
      long start = System.nanoTime();
      Target.Bill bill = cluster.measure(() -> waitsS.addAll(send(takers, seconds)));
      long end = System.nanoTime();
      Target.row("batches a second", waitsS.size() / ((end - start) / 1e9));
      var waits = new Distribution(waitsS, it -> it);
      Target.row("acknowledged, p50, s", waits.percentile(50));
      Target.row("acknowledged, p99, s", waits.percentile(99));
      bill.print("core-ms a batch", waitsS.size() / 1e3);
      long last = Target.awaitPublished(client, Collections.max(numbers));
      Target.row("the last is published after, s", (System.nanoTime() - end) / 1e9);
      Target.check(client, before, last, numbers.size());
    }
    return 0;
  }

  /** Returns how many seconds each batch waited. */
  private List<Double> send(List<Client> takers, int forSeconds) {
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(forSeconds);
    List<Supplier<List<Double>>> all =
        IntStream.range(0, senders)
            .<Supplier<List<Double>>>mapToObj(
                sender -> () -> sendUntil(end, takers.get(sender % takers.size()), sender))
            .toList();
    return Parallel.call(senders, all).stream().flatMap(List::stream).toList();
  }

  private List<Double> sendUntil(long endNanos, Client taker, int sender) {
    List<Double> waitsS = new ArrayList<>();
    for (long start = System.nanoTime(); start - endNanos < 0; start = System.nanoTime()) {
      NewBatch batch = NewBatch.of("crawl");
      byte[] page = PAGE.formatted(senders / (sender + 1), batch.id(), sender).getBytes(UTF_8);
      long number = taker.submit(batch, page).inputVersion();
      ServerDriver.check(numbers.add(number), "Two batches have the number %d.", number);
      waitsS.add((System.nanoTime() - start) / 1e9);
    }
    return waitsS;
  }
}
