package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.engine.watch.Retirement;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.ingest.IngestServer;
import dev.deltaforge.server.ingest.ResidentWorker;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.task.DiskWatchdog;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.NativeCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Takes uploads for a store's servers until the process is told to stop. */
@Command(
    name = "ingest",
    header = "Take uploads on this machine, for the servers to commit.",
    description =
        "Start one beside each worker. The servers list them, and clients send large uploads there. It needs the servers' tokens in the same variables.")
public final class IngestCommand extends Subcommand {
  private static final Logger LOG = LoggerFactory.getLogger(IngestCommand.class);

  @Parameters(paramLabel = "STORE", description = "The servers' store.")
  String location;

  @Option(
      names = "--servers",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "All servers of the store, each by its own address.")
  List<String> servers;

  @Mixin ListenOptions listen;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--task-port",
      paramLabel = "N",
      description =
          "Also run the small runs of servers that have --spark, and take them on this port.")
  Optional<Integer> taskPort;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "With --task-port: its partner is of another zone.")
  String zone = "";

  @Option(
      names = "--lookup-cache-mib",
      paramLabel = "N",
      description = "With --task-port: its block cache. Default: an eighth of the heap.")
  Optional<Integer> lookupCacheMib;

  @Override
  public Integer call() throws InterruptedException {
    require(
        taskPort.orElse(1) >= 1 && taskPort.orElse(1) <= 65535,
        "--task-port must be from 1 to 65535.");
    require(threads >= 1, "--threads must be at least 1.");
    require(lookupCacheMib.orElse(0) >= 0, "--lookup-cache-mib must be at least 0.");
    long lookupCacheBytes =
        lookupCacheMib.map(mib -> (long) mib << 20).orElseGet(BlockCache::defaultBudgetBytes);
    List<String> urls = servers.stream().map(url -> url.strip().replaceAll("/+$", "")).toList();
    require(
        !urls.isEmpty()
            && urls.stream()
                .allMatch(
                    url ->
                        url.matches("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:[0-9]{1,5})?")),
        "Write each of --servers as http://HOST:PORT.");
    ListenAddress address = listen.address();
    NativeCode.load();
    // The last store is left open: the end of the process is a safe way to stop at any moment.
    Optional<Store> next = Optional.of(Store.open(Storage.at(location)));
    CountDownLatch stop = ServeCommand.stopSignal();
    var retirement = Retirement.enable().toCompletableFuture();
    var unused = retirement.thenRun(stop::countDown);
    var unusedWatchdog = DiskWatchdog.ofThisProcess();
    for (boolean isFirst = true; next.isPresent(); isFirst = false) {
      Store store = next.get();
      Ingest ingest = Jobs.ingest(store, threads);
      try (var server =
          new IngestServer(
              store,
              ingest,
              urls,
              address,
              taskPort.map(
                  port -> new ResidentWorker.Settings(port, zone, threads, lookupCacheBytes)))) {
        if (isFirst) {
          report(
              Map.of("url", server.url()),
              () -> "Taking uploads for %s at %s".formatted(location, server.url()));
          int port = Integer.parseInt(server.url().replaceAll(".*:", ""));
          address =
              new ListenAddress(
                  address.host(), port, address.tokens(), address.tls(), address.advertised());
        }
        next = awaitNextStore(store, server, stop);
        if (retirement.isDone() && server.worker().isPresent()) {
          server.worker().get().retire(retirement.join());
        }
      }
      if (next.isPresent()) {
        ingest.close();
        store.close();
      }
    }
    if (retirement.isDone()) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "This process has ended, since %s. Start it again.".formatted(retirement.join()));
    }
    return DONE;
  }

  /** Opens the store again once the servers call for that. Returns nothing if told to stop. */
  private Optional<Store> awaitNextStore(Store store, IngestServer server, CountDownLatch stop)
      throws InterruptedException {
    while (!stop.await(server.isRejected() ? 5 : 1, TimeUnit.SECONDS)) {
      boolean isOutdated = server.isOutdated() || store.identityGuard().isStopped();
      if (isOutdated || server.isRejected()) {
        Storage storage = Storage.at(location);
        try {
          Store now = Store.open(storage);
          if (isOutdated || !now.identity().equals(store.identity())) {
            return Optional.of(now);
          }
        } catch (DeltaForgeException e) {
          LOG.warn("Cannot open the store again yet. {}", e.getMessage());
        }
        storage.close();
      }
    }
    return Optional.empty();
  }
}
