package dev.deltaforge.server.routes;

import dev.deltaforge.server.http.RequestLimiter;
import dev.deltaforge.server.http.ThreadLimit;
import java.time.Duration;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * How much a server takes on, by kind of request.
 *
 * @param deepReads those of the reads that may take seconds, and so must leave turns to the others
 * @param streams lists, and the work on streamed responses that may be short
 * @param downloads long streamed responses, each of which holds memory until its client has read it
 * @param openStreams requests that are in, or wait for, one of those two
 * @param waits requests that only sleep until a run ends or a version appears
 * @param polls those of the waits that are for a version. Followers never leave, so they must leave
 *     slots to the others
 * @param adminTasks explanations, verifications, exports and clean-ups
 * @param checks requests that need no storage, and must be answered however busy the rest is
 * @param pages the heap that the reads' pages of rows hold
 */
public record RequestLimiters(
    RequestLimiter uploads,
    RequestLimiter reads,
    RequestLimiter deepReads,
    RequestLimiter streams,
    RequestLimiter downloads,
    RequestLimiter openStreams,
    RequestLimiter waits,
    RequestLimiter polls,
    RequestLimiter adminTasks,
    RequestLimiter checks,
    PageMemory pages) {
  private static final long HEAP_FOR_A_DOWNLOAD = 32 << 20;

  /** The sum of the usual capacities, with uploads twice: each has a thread in the worker too. */
  private static final int USUAL_THREADS = 10_496;

  /** For the listener's own work, and for refusals. */
  private static final int SPARE_THREADS = 32;

  private static final int MOST_WAITS_KEPT_FREE = 64;

  public static RequestLimiters forCores(int cores) {
    return of(cores, ThreadLimit.forRequests());
  }

  /** Where there are too few threads, each kind gives up the same share of its capacity. */
  static RequestLimiters of(int cores, int threads) {
    double share = Math.min(1, (double) (threads - SPARE_THREADS) / USUAL_THREADS);
    IntUnaryOperator fit = usual -> Math.max(2, (int) (usual * share));
    long heap = Runtime.getRuntime().maxMemory();
    long fitting = heap / HEAP_FOR_A_DOWNLOAD;
    int downloads = (int) Math.min(256, Math.max(4L * cores, fitting));
    int reads = 16 * cores + 32;
    int deep = Math.min(reads, fit.applyAsInt(2048)) / 4;
    int waits = fit.applyAsInt(2048);
    int polls = waits - Math.min(waits / 4, MOST_WAITS_KEPT_FREE);
    Duration readsWait = Duration.ofSeconds(3);
    return new RequestLimiters(
        new RequestLimiter("uploads", 2048, fit.applyAsInt(2048), Duration.ZERO),
        new RequestLimiter("reads", reads, fit.applyAsInt(2048), readsWait),
        new RequestLimiter("reads of old versions", deep, deep, Duration.ZERO),
        new RequestLimiter("streams", 4 * cores, fit.applyAsInt(256), Duration.ofSeconds(30)),
        new RequestLimiter("downloads", downloads, fit.applyAsInt(512), Duration.ofSeconds(30)),
        new RequestLimiter("open streams", 1024, fit.applyAsInt(1024), Duration.ZERO),
        new RequestLimiter("waits", waits, waits, Duration.ZERO),
        new RequestLimiter("waits for a version", polls, polls, Duration.ZERO),
        new RequestLimiter("admin tasks", 8, fit.applyAsInt(256), Duration.ofSeconds(30)),
        new RequestLimiter("checks", 256, fit.applyAsInt(256), Duration.ZERO),
        new PageMemory(heap, reads, readsWait));
  }

  /** Returns those whose requests have threads of their own. */
  public List<RequestLimiter> all() {
    return List.of(uploads, reads, streams, downloads, openStreams, waits, adminTasks, checks);
  }
}
