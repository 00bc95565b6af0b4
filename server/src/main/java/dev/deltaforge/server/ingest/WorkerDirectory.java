package dev.deltaforge.server.ingest;

import static dev.deltaforge.protocol.json.Json.WIRE;

import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.worker.leader.Member;
import dev.deltaforge.worker.leader.WorkerSource;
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
final class WorkerDirectory implements WorkerSource {
  private static final Duration AFTER_AN_ANSWER = Duration.ofSeconds(60);
  private static final Duration WITHOUT_AN_ANSWER = Duration.ofSeconds(2);

  private final Peers peers;
  private final Supplier<List<String>> urls;
  private final Map<String, Long> dueNanos = new ConcurrentHashMap<>();
  private final Map<String, Member> members = new ConcurrentHashMap<>();

  WorkerDirectory(Peers peers, Supplier<List<String>> urls) {
    this.peers = peers;
    this.urls = urls;
  }

  /** Returns those that have answered, and asks the others without waiting. */
  @Override
  public List<Member> members() {
    Set<String> listed = Set.copyOf(urls.get());
    dueNanos.keySet().retainAll(listed);
    members.keySet().retainAll(listed);

    long now = System.nanoTime();
    for (String url : listed) {
      if (now - dueNanos.getOrDefault(url, now) >= 0) {
        dueNanos.put(url, now + WITHOUT_AN_ANSWER.toNanos());
        var unused =
            peers
                .call(url, ResidentWorker.TOPIC, WIRE.write(url))
                .thenAccept(
                    reply -> {
                      members.compute(url, (same, old) -> WIRE.read(reply, Member.class));
                      dueNanos.put(url, now + AFTER_AN_ANSWER.toNanos());
                    });
      }
    }
    return List.copyOf(members.values());
  }
}
