package dev.deltaforge.server.ingest;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.worker.leader.Member;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.CacheWarmer;
import dev.deltaforge.worker.task.Worker;
import dev.deltaforge.zset.BlockCache;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.util.function.BooleanSupplier;

/** The part of an ingest process that runs tasks. */
public final class ResidentWorker implements AutoCloseable {
  static final String TOPIC = "describe-worker";

  /** Where an ingest process takes tasks, and on how many threads. The zone may be empty. */
  public record Settings(int port, String zone, int threads, long lookupCacheBytes) {}

  private final String zone;
  private final int threads;
  private final Worker worker;
  private final LinkListener listener;

  ResidentWorker(
      Store store, Peers peers, String host, Settings settings, BooleanSupplier hasUploads) {
    TaskHost tasks =
        TaskHost.of(
            DiskCache.fromEnvironment().wrap(store.storage(), store.id()),
            store.storage(),
            settings.threads(),
            new BlockCache(settings.lookupCacheBytes()));
    zone = settings.zone();
    threads = tasks.threads();
    var warmer = new CacheWarmer(tasks::cachedFiles, hasUploads);
    worker =
        new Worker(
            tasks, warmer, store.storage(), peers.linkSecret(), (link, question) -> link.close());
    try {
      listener = new LinkListener(host, settings.port(), peers.linkSecret(), worker::newSession);
    } catch (IOException e) {
      worker.close();
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot take tasks on %s:%s: %s.".formatted(host, settings.port(), e.getMessage()),
          e);
    }
  }

  /** Has its leaders prefer others, and waits a while for what they have begun here. */
  public void retire(String reason) throws InterruptedException {
    worker.retire(reason);
    for (int look = 0; look < 300 && !worker.isIdle(); look++) {
      Thread.sleep(100);
    }
  }

  Member describe(String url) {
    long room = new File(System.getProperty("java.io.tmpdir")).getUsableSpace();
    return new Member(new Address(URI.create(url).getHost(), listener.port()), zone, threads, room);
  }

  @Override
  public void close() {
    listener.close();
    worker.close();
  }
}
