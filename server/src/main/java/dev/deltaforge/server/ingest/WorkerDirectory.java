package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.worker.leader.WorkerPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Knows which of the listed ingest processes take tasks, and where. Followers keep it up to date
 * too, so that a new leader need not ask. Thread-safe.
 */
final class WorkerDirectory {
  private static final Duration BETWEEN_QUESTIONS = Duration.ofSeconds(30);

  /** One that has left may be restarting, and to move the shards would empty every cache. */
  private static final Duration KEPT_AFTER_LEAVING = Duration.ofMinutes(5);

  private final Peers peers;
  private final Supplier<List<String>> urls;
  private final Map<String, Long> askedNanos = new ConcurrentHashMap<>();
  private final Map<String, WorkerPool.Member> members = new ConcurrentHashMap<>();

  WorkerDirectory(Peers peers, Supplier<List<String>> urls) {
    this.peers = peers;
    this.urls = urls;
  }

  /**
   * Returns those that have answered, even if they have just left, and asks the others without
   * waiting.
   */
  List<WorkerPool.Member> members() {
    Set<String> listed = Set.copyOf(urls.get());
    long now = System.nanoTime();
    askedNanos.values().removeIf(asked -> now - asked > KEPT_AFTER_LEAVING.toNanos());
    members.keySet().retainAll(askedNanos.keySet());

    for (String url : listed) {
      if (now - askedNanos.getOrDefault(url, now) > BETWEEN_QUESTIONS.toNanos()
          || !askedNanos.containsKey(url)) {
        askedNanos.put(url, now);
        var unused =
            peers
                .call(url, ResidentWorker.TOPIC, WIRE.write(url))
                .thenAccept(
                    reply ->
                        members.compute(
                            url, (same, old) -> WIRE.read(reply, WorkerPool.Member.class)));
      }
    }
    return listed.isEmpty() ? List.of() : List.copyOf(members.values());
  }
}
