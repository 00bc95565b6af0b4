package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.lifecycle.deploy.NoisyStore.changes;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.fetch;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.row;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.run.NoiseReport;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.protocol.Submitted;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Noisy fetches with rivals, revisits, quarantines, snapshots, rollbacks and cutovers, against a
 * model that keeps every fetch and knows no marker. {@code -Dseeds=N} tries more.
 */
class RandomNoiseTest {
  private static final List<String> HOSTS = List.of("one", "two", "three");

  @TempDir Path folder;
  private NoisyStore site;
  private Random random;
  private int second;
  private int fields = 1;

  /** How often the function has changed. */
  private int era;

  private long noise;
  private final Map<String, Fetch> pages = new TreeMap<>();
  private final Map<Long, Map<String, Fetch>> byInputVersion = new HashMap<>();
  private final List<Slow> slow = new ArrayList<>();

  /** Every fetch has other bytes. The function with one field sees only its text. */
  private record Fetch(
      String host, String text, String token, int second, int dated, int era, boolean isAside) {
    String html() {
      return NoisyStore.html(text, token) + second;
    }

    String warc() {
      return fetch("response", host, html(), second);
    }

    Fetch with(int date, boolean aside) {
      return new Fetch(host, text, token, second, date, era, aside);
    }
  }

  private record Slow(Submission batch, Ingest.StagedBatch file, Fetch fetch) {}

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionIsAsIfAllFetchesWereKept(long seed) throws IOException {
    random = new Random(seed);
    try (NoisyStore store = new NoisyStore(folder)) {
      site = store;
      site.deploy(fields);
      HOSTS.forEach(host -> send(next(host)));
      noteInputVersion();
      publish();
      for (int step = 0; step < 120; step++) {
        step(HOSTS.get(random.nextInt(HOSTS.size())));
        noteInputVersion();
      }
      publish();
      assertThat(noise).isPositive();
      assertThat(site.site.verify(Jobs.current(site.store))).isTrue();
    }
  }

  private void step(String host) {
    int choice = random.nextInt(40);
    if (choice < 10) {
      send(next(host));
    } else if (choice < 16) {
      Submission batch = changes();
      Fetch fetch = next(host);
      slow.add(new Slow(batch, site.stage(batch, fetch.warc()), fetch));
    } else if (choice < 22 && !slow.isEmpty()) {
      accept(slow.remove(random.nextInt(slow.size())));
    } else if (choice < 26) {
      revisit(pages.get(host));
    } else if (choice < 29) {
      site.quarantine(host);
      pages.computeIfPresent(host, (same, page) -> page.with(page.dated, true));
    } else if (choice < 31) {
      long version =
          random.nextLong(Math.max(1, site.store.kept().oldest()), site.store.head().number() + 1);
      site.store.rollBack("undo" + second++, version, true);
      pages.putAll(byInputVersion.get(site.store.version(version).inputVersion()));
    } else if (choice == 31) {
      List<Fetch> all = HOSTS.stream().map(this::next).toList();
      var snapshot = Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT);
      noise += site.send(snapshot, all.stream().map(Fetch::warc).collect(joining())).noise();
      all.forEach(this::take);
    } else if (choice == 32) {
      changeFunction(host);
    } else {
      publish();
      site.store.clean(random.nextInt(1, 5));
    }
  }

  private Fetch next(String host) {
    second++;
    return new Fetch(
        host,
        random.nextInt(5) == 0 ? "b" : "a",
        random.nextInt(3) == 0 ? "x" : "y",
        second,
        second,
        era,
        false);
  }

  private void send(Fetch fetch) {
    noise +=
        site.send(random.nextInt(8) == 0 ? changes().with(Noise.KEPT) : changes(), fetch.warc())
            .noise();
    take(fetch);
  }

  private void accept(Slow upload) {
    try {
      noise += site.ingest.accept(upload.batch, List.of(upload.file)).noise();
      take(upload.fetch);
    } catch (SendAgainException e) {
      assertThat(e)
          .hasMessageFindingMatch(
              upload.fetch.era < era ? "changed the function|expired" : "expired");
    }
  }

  private void take(Fetch fetch) {
    pages.merge(fetch.host, fetch, (kept, sent) -> sent.dated < kept.dated ? kept : sent);
  }

  private void revisit(Fetch page) {
    Submitted answer = site.send(fetch("revisit", page.host, page.html(), ++second));
    assertThat(answer.refetch().count()).isEqualTo(page.era == era ? 0 : 1);
    if (page.era == era) {
      pages.put(page.host, page.with(second, page.isAside));
    }
  }

  private void changeFunction(String host) {
    fields = 3 - fields;
    era++;
    site.deploy(fields);
    send(next(host));
    noteInputVersion();
    site.site.build(() -> {});
  }

  private void noteInputVersion() {
    byInputVersion.put(site.store.accepted(), Map.copyOf(pages));
  }

  private void publish() {
    List<String> table = site.published(random.nextInt(6) == 0 ? Mode.FULL : Mode.INCREMENTAL);
    List<Fetch> live = pages.values().stream().filter(page -> !page.isAside).toList();
    assertThat(table).hasSameSizeAs(live);
    for (int i = 0; i < live.size(); i++) {
      Fetch page = live.get(i);
      // Only a page from before the change may show the token of an earlier fetch.
      Stream<String> tokens = page.era == era ? Stream.of(page.token) : Stream.of("x", "y");
      assertThat(table.get(i))
          .isIn(
              tokens
                  .map(token -> row(page.host, fields == 1 ? page.text : page.text + "|" + token))
                  .toList());
    }
    assertThat(NoiseReport.of(site.store.head()).inputs().get("pages").unfetched())
        .isEqualTo(live.stream().filter(page -> page.era < era).count());
  }
}
