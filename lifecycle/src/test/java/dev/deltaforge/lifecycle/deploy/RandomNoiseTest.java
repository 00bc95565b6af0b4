package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.lifecycle.deploy.NoisyStore.changes;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.fetch;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.line;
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
 * Noisy fetches in archives and JSON, with rivals, revisits, quarantines, snapshots, rollbacks and
 * cutovers, against a model that keeps every fetch and knows no marker. {@code -Dseeds=N} tries
 * more.
 */
class RandomNoiseTest {
  private static final List<String> HOSTS = List.of("one", "two", "three");
  private static final List<String> TOKENS = List.of("x|1", "x|2", "y|1");

  @TempDir Path folder;
  private NoisyStore site;
  private Random random;
  private int second;
  private int fields = 1;

  /** How often the function has changed. */
  private int era;

  /** How many snapshots and rollbacks there have been. Nothing else here removes a record. */
  private int removals;

  /** The newest version that a clean-up was allowed to take. */
  private long expired;

  private long noise;
  private final Map<String, Fetch> pages = new TreeMap<>();
  private final Map<Long, Map<String, Fetch>> byInputVersion = new HashMap<>();
  private final List<Slow> slow = new ArrayList<>();

  /**
   * The function with one field sees only a fetch's text, and the other also its token's letter.
   * The same bytes often come again.
   *
   * @param dated the date of its key, which a line of JSON leaves as it was
   * @param archived the page of the last archive's record, while its key has those validators
   */
  private record Fetch(
      String host,
      String text,
      String token,
      int dated,
      int era,
      String archived,
      boolean isAside) {
    String html() {
      return NoisyStore.html(text, token);
    }

    String warc() {
      return fetch("response", host, html(), dated);
    }

    Fetch with(int date, boolean aside) {
      return new Fetch(host, text, token, date, era, archived, aside);
    }

    Fetch after(Fetch kept) {
      return dated < kept.dated ? kept : with(dated, kept.isAside && html().equals(kept.html()));
    }

    /** Validators from before a change of the function match nothing. */
    Fetch asJsonAfter(Fetch kept) {
      return new Fetch(
          host, text, token, kept.dated, era, era == kept.era ? kept.archived : null, false);
    }
  }

  private record Slow(
      Submission batch, Ingest.StagedBatch file, Fetch fetch, int removals, long version) {}

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("seeds", 8));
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
    int choice = random.nextInt(52);
    if (choice == 51) {
      site.releaseAll();
      pages.replaceAll((any, page) -> page.with(page.dated, false));
    } else if (choice == 50 && pages.get(host).isAside) {
      site.release(host);
      pages.computeIfPresent(host, (same, page) -> page.with(page.dated, false));
    } else if (choice < 10 || choice >= 42) {
      send(next(host));
    } else if (choice < 16) {
      Submission batch = changes();
      Fetch fetch = next(host);
      slow.add(
          new Slow(
              batch, site.stage(batch, fetch.warc()), fetch, removals, site.store.head().number()));
    } else if (choice < 22 && !slow.isEmpty()) {
      accept(slow.remove(random.nextInt(slow.size())));
    } else if (choice < 26) {
      revisit(pages.get(host));
    } else if (choice < 29 || choice >= 40) {
      site.quarantine(host);
      pages.computeIfPresent(host, (same, page) -> page.with(page.dated, true));
    } else if (choice < 31) {
      long version =
          random.nextLong(Math.max(1, site.store.kept().oldest()), site.store.head().number() + 1);
      site.store.rollBack("undo" + second++, version, true);
      removals++;
      pages.putAll(byInputVersion.get(site.store.version(version).inputVersion()));
    } else if (choice == 31) {
      List<Fetch> all = HOSTS.stream().map(this::next).toList();
      var snapshot = Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT);
      noise += site.send(snapshot, all.stream().map(Fetch::warc).collect(joining())).noise();
      all.forEach(this::take);
      removals++;
    } else if (choice == 32) {
      changeFunction(host);
    } else {
      publish();
      int keep = random.nextInt(1, 5);
      expired = Math.max(expired, site.store.head().number() - keep);
      site.store.clean(keep);
    }
  }

  private Fetch next(String host) {
    String text = random.nextInt(8) == 0 ? "b" : "a";
    String token = TOKENS.get(random.nextInt(TOKENS.size()));
    return new Fetch(host, text, token, ++second, era, NoisyStore.html(text, token), false);
  }

  /** Some batches stay whole, as they do if a cache is cold. */
  private void send(Fetch fetch) {
    Submission batch = random.nextInt(4) == 0 ? changes().with(Noise.KEPT) : changes();
    boolean isJson = pages.containsKey(fetch.host) && random.nextBoolean();
    noise += site.send(batch, isJson ? line(fetch.host, fetch.html()) : fetch.warc()).noise();
    take(isJson ? fetch.asJsonAfter(pages.get(fetch.host)) : fetch);
  }

  private void accept(Slow upload) {
    try {
      noise += site.ingest.accept(upload.batch, List.of(upload.file)).noise();
      take(upload.fetch);
    } catch (SendAgainException e) {
      List<String> causes = new ArrayList<>();
      if (upload.fetch.era < era) {
        causes.add("changed the function");
      }
      if (upload.removals < removals) {
        causes.add("may have removed");
      }
      if (upload.version <= expired) {
        // The batches that would show that nothing was removed may have gone with the version.
        causes.addAll(List.of("expired", "may have removed"));
      }
      assertThat(causes).as(e.getMessage()).anyMatch(e.getMessage()::contains);
    }
  }

  private void take(Fetch fetch) {
    pages.merge(fetch.host, fetch, (kept, sent) -> sent.after(kept));
  }

  private void revisit(Fetch page) {
    String named = page.archived == null || random.nextInt(4) == 0 ? page.html() : page.archived;
    boolean matches = page.era == era && named.equals(page.archived) && named.equals(page.html());
    Submitted answer = site.send(fetch("revisit", page.host, named, ++second));
    assertThat(answer.refetch().count()).isEqualTo(matches ? 0 : 1);
    if (matches) {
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
      Stream<String> tokens = page.era == era ? Stream.of(page.token) : TOKENS.stream();
      assertThat(table.get(i))
          .isIn(
              tokens
                  .map(
                      token ->
                          row(
                              page.host,
                              fields == 1 ? page.text : page.text + "|" + token.charAt(0)))
                  .toList());
    }
    assertThat(NoiseReport.of(site.store.head()).inputs().get("pages").unfetched())
        .isEqualTo(live.stream().filter(page -> page.era < era).count());
  }
}
