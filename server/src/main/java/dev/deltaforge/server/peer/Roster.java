package dev.deltaforge.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.io.LocalCipher;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;

/**
 * The ingest processes that are alive. Each reports to the leader every few seconds, and the leader
 * answers with its list if that has changed. Followers ask too, so a new leader starts with the old
 * one's list. The list decides only where work goes. Thread-safe.
 *
 * <p>Followers also take over the leader's <em>generation</em>, a random name that thus lasts until
 * all servers have stopped. The store may then be replaced, even by an older copy of itself, so an
 * ingest process gets work only in the generation in which it has opened the store.
 */
public final class Roster {
  public static final String TOPIC = "roster";
  public static final Duration REPORT_EVERY = Duration.ofSeconds(5);

  private static final Duration FORGOTTEN_AFTER = REPORT_EVERY.multipliedBy(4);

  /**
   * What a process tells the leader.
   *
   * @param url its own, or null if it only asks
   * @param digest of the list that it has
   * @param generation the one that it belongs to
   */
  public record Report(String url, boolean isLeaving, String digest, String generation) {}

  /**
   * What a server answers.
   *
   * @param urls null if the caller has them
   * @param leads whether the server that answers is the leader
   * @param otherLeader the URL of the server that it takes for the leader instead, or null
   * @param encrypts whether it encrypts its temporary files, as the caller then does
   */
  public record Reply(
      List<String> urls, boolean leads, String generation, String otherLeader, boolean encrypts) {}

  private final LongSupplier nanoTime;

  /** In the order in which they were last heard of. */
  private final Map<String, Long> heardNanos = new LinkedHashMap<>();

  private List<String> urls = List.of();
  private String digest = digestOf(urls);
  private volatile String generation = UUID.randomUUID().toString();

  public Roster(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  public String generation() {
    return generation;
  }

  /** Returns the URLs in order. The same list is returned until it changes. */
  public synchronized List<String> urls() {
    long now = nanoTime.getAsLong();
    Iterator<Long> oldest = heardNanos.values().iterator();
    while (oldest.hasNext() && now - oldest.next() > FORGOTTEN_AFTER.toNanos()) {
      oldest.remove();
    }
    if (heardNanos.size() != urls.size()) {
      list();
    }
    return urls;
  }

  /** Returns the next report of this process, whose URL is null unless it is to be listed. */
  public synchronized Report report(String url, boolean isLeaving) {
    return new Report(url, isLeaving, digest, generation);
  }

  /** Takes in a report, and returns the list unless its sender has that. */
  public synchronized Optional<List<String>> hear(Report report) {
    if (report.url() != null && generation.equals(report.generation())) {
      boolean wasListed = heardNanos.remove(report.url()) != null;
      if (!report.isLeaving()) {
        heardNanos.put(report.url(), nanoTime.getAsLong());
      }
      if (wasListed == report.isLeaving()) {
        list();
      }
    }
    return Optional.of(urls()).filter(all -> !digest.equals(report.digest()));
  }

  /** Takes over the list in the leader's reply. */
  public synchronized void follow(Reply reply) {
    long now = nanoTime.getAsLong();
    if (reply.encrypts()) {
      LocalCipher.turnOn();
    }
    generation = reply.generation();
    heardNanos.clear();
    Objects.requireNonNullElse(reply.urls(), urls).forEach(url -> heardNanos.put(url, now));
    if (reply.urls() != null) {
      list();
    }
  }

  private void list() {
    urls = heardNanos.keySet().stream().sorted().toList();
    digest = digestOf(urls);
  }

  private static String digestOf(List<String> urls) {
    return UUID.nameUUIDFromBytes(String.join(" ", urls).getBytes(UTF_8)).toString();
  }
}
