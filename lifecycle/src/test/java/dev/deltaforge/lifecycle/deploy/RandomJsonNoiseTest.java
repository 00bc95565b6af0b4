package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.lifecycle.deploy.NoisyStore.changes;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.html;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.line;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submission.Noise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * As {@link RandomNoiseTest}, for an input that never gets a web archive. No batch then says that
 * it has stamps, so runs leave out more. Keys are also deleted, and left out of snapshots.
 */
class RandomJsonNoiseTest {
  private static final List<String> HOSTS = List.of("one", "two", "three");

  private final Map<String, Page> pages = new TreeMap<>();
  private final Map<Long, Map<String, Page>> byInputVersion = new HashMap<>();
  private final List<String> steps = new ArrayList<>();
  private final Set<String> deletedSincePublishing = new HashSet<>();
  private Map<String, Page> published = Map.of();
  private NoisyStore site;
  private Random random;
  private long noise;

  private record Page(String text, String token, boolean isAside) {
    Page aside(boolean aside) {
      return new Page(text, token, aside);
    }
  }

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionIsAsIfAllLinesWereKept(long seed, @TempDir Path folder) throws IOException {
    random = new Random(seed * 7919);
    try (var opened = new NoisyStore(folder)) {
      site = opened;
      site.deploy(1);
      HOSTS.forEach(host -> site.send(take(host)));
      publish();
      for (int i = 0; i < 150; i++) {
        step(HOSTS.get(random.nextInt(HOSTS.size())));
      }
      publish();

      assertThat(noise).isPositive();
      assertThat(site.site.verify(Jobs.current(site.store))).isTrue();
    }
  }

  private void step(String host) {
    int choice = random.nextInt(30);
    steps.add(choice + " " + host);
    if (choice < 12) {
      send(changes(), List.of(host));
    } else if (choice < 16 && pages.containsKey(host)) {
      site.quarantine(host);
      pages.put(host, pages.get(host).aside(true));
    } else if (choice == 16) {
      site.releaseAll();
      pages.replaceAll((any, page) -> page.aside(false));
    } else if (choice == 17) {
      site.send("{\"url\":\"http://%s/\",\"deleted\":true}\n".formatted(host));
      pages.remove(host);
      deletedSincePublishing.add(host);
    } else if (choice == 18 || choice == 19) {
      List<String> sent = HOSTS.stream().filter(it -> it.equals(host) || mostly()).toList();
      pages.keySet().retainAll(sent);
      Kind kind = choice == 18 ? Kind.CONFIRMED_RESET : Kind.CONFIRMED_SNAPSHOT;
      send(changes().withKind(kind), sent);
    } else if (choice == 20 || choice == 21) {
      long version = random.nextLong(1, site.store.head().number() + 1);
      steps.add("to " + version);
      site.store.rollBack("undo" + steps.size(), version, true);
      pages.clear();
      pages.putAll(byInputVersion.get(site.store.version(version).inputVersion()));
    } else {
      publish();
    }
  }

  private boolean mostly() {
    return random.nextInt(5) > 0;
  }

  private String take(String host) {
    Page sent = new Page(mostly() ? "a" : "b", "" + random.nextInt(2), false);
    steps.add(host + sent);
    pages.merge(host, sent, (last, next) -> last.aside(false).equals(next) ? last : next);
    return line(host, html(sent.text, sent.token));
  }

  /** Only noise for a record that a pending delete has removed may be refused. */
  private void send(Submission batch, List<String> hosts) {
    String lines = String.join("", hosts.stream().map(this::take).toList());
    boolean mayHaveNoise = mostly();
    try {
      noise += site.send(mayHaveNoise ? batch : batch.with(Noise.KEPT), lines).noise();
    } catch (SendAgainException e) {
      assertThat(mayHaveNoise).as("%s", steps).isTrue();
      assertThat(hosts).as("%s", steps).anyMatch(this::repeatsADeletedRecord);
      assertThat(e).hasMessageContaining("a delete");
      assertThat(site.send(batch, lines).noise()).isZero();
    }
  }

  private boolean repeatsADeletedRecord(String host) {
    return deletedSincePublishing.contains(host)
        && published.containsKey(host)
        && published.get(host).text.equals(pages.get(host).text);
  }

  private void publish() {
    List<String> table = site.published(mostly() ? Mode.INCREMENTAL : Mode.FULL);
    deletedSincePublishing.clear();
    published = Map.copyOf(pages);
    byInputVersion.put(site.store.accepted(), published);
    assertThat(table)
        .as("%s", steps)
        .isEqualTo(
            pages.entrySet().stream()
                .filter(it -> !it.getValue().isAside)
                .map(it -> row(it.getKey(), it.getValue().text))
                .toList());
    assertThat(site.kept().lines().filter(it -> !it.isBlank()))
        .as("%s", steps)
        .hasSameSizeAs(table);
    assertThat(site.kept()).doesNotContain("_deltaforge");
  }
}
