package dev.deltaforge.server.routes;

import dev.deltaforge.server.http.RequestLimiter;
import java.time.Duration;
import java.util.List;

/**
 * How much a server takes on, by kind of request.
 *
 * @param streams lists, and the work on streamed responses that may be short
 * @param downloads long streamed responses, each of which holds memory until its client has read it
 * @param openStreams requests that are in, or wait for, one of those two
 * @param waits requests that only sleep until a run ends or a version appears
 * @param adminTasks explanations, verifications, exports and clean-ups
 * @param checks requests that need no storage, and must be answered however busy the rest is
 * @param pages the heap that the reads' pages of rows hold
 */
public record RequestLimiters(
    RequestLimiter uploads,
    RequestLimiter reads,
    RequestLimiter streams,
    RequestLimiter downloads,
    RequestLimiter openStreams,
    RequestLimiter waits,
    RequestLimiter adminTasks,
    RequestLimiter checks,
    PageMemory pages) {
  private static final long HEAP_FOR_A_DOWNLOAD = 32 << 20;

  public static RequestLimiters forCores(int cores) {
    long heap = Runtime.getRuntime().maxMemory();
    long fitting = heap / HEAP_FOR_A_DOWNLOAD;
    int downloads = (int) Math.min(256, Math.max(4L * cores, fitting));
    int reads = 16 * cores + 32;
    Duration readsWait = Duration.ofSeconds(3);
    return new RequestLimiters(
        new RequestLimiter("uploads", 2048, 2048, Duration.ZERO),
        new RequestLimiter("reads", reads, 2048, readsWait),
        new RequestLimiter("streams", 4 * cores, 256, Duration.ofSeconds(30)),
        new RequestLimiter("downloads", downloads, 512, Duration.ofSeconds(30)),
        new RequestLimiter("open streams", 1024, 1024, Duration.ZERO),
        new RequestLimiter("waits", 2048, 2048, Duration.ZERO),
        new RequestLimiter("admin tasks", 8, 256, Duration.ofSeconds(30)),
        new RequestLimiter("checks", 256, 256, Duration.ZERO),
        new PageMemory(heap, reads, readsWait));
  }

  public List<RequestLimiter> all() {
    return List.of(uploads, reads, streams, downloads, openStreams, waits, adminTasks, checks);
  }
}
