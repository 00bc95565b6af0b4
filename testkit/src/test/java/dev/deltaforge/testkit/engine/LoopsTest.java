package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Keyed;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.reduce.Reducers;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopsTest {
  private static final long FAR = Long.MAX_VALUE;

  @TempDir Path folder;

  record Page(long id, boolean isSeed, List<Long> links) {}

  record Link(long from, long to) {}

  record Distance(long id, long hops) {}

  /** How many links lead from a seed to each page that one reaches. */
  record Hops(int limit) implements Job {
    @Override
    public void define(Pipeline pipeline) {
      Rows<Page> pages = pipeline.input(Input.of("pages", Page.class, "id"));
      Rows<Link> links =
          pages.flatMap(
              Link.class,
              (page, out) -> page.links.forEach(to -> out.accept(new Link(page.id, to))));
      Keyed<Long, Long> hops =
          pages
              .groupBy(Long.class, Page::id)
              .reduce("seeds", Reducers.max(Boolean.class, Page::isSeed))
              .iterate("hops", Long.class)
              .start((id, isSeed) -> isSeed ? 0 : FAR)
              .send(
                  links.groupBy(Long.class, Link::from),
                  Link::to,
                  (n, link) -> n == FAR ? n : n + 1)
              .gather(Reducers.min(Long.class, n -> n))
              .update((id, isSeed, least) -> isSeed ? 0 : least.orElse(FAR))
              .untilStable(limit);
      pipeline.output(
          "hops", hops.filter((id, n) -> n < FAR).map(Distance.class, Distance::new), "id");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hopsEqualABreadthFirstSearchAfterEachChange(long seed) {
    Random random = new Random(seed);
    Map<Long, Page> pages = new HashMap<>();
    try (JobDriver driver = Drivers.anyShape(new Hops(70), folder, random, same -> same)) {
      for (int round = 0; round < 25; round++) {
        for (int change = round == 0 ? 60 : 1 + random.nextInt(3); change > 0; change--) {
          long id = random.nextInt(60);
          List<Long> links = random.longs(1 + random.nextInt(2), 0, 62).boxed().toList();
          Page page = new Page(id, random.nextInt(12) == 0, links);
          boolean goes = random.nextInt(6) == 0;
          pages.compute(id, (same, old) -> goes ? null : page);
          driver.submit("pages", List.of(goes ? Change.delete(page) : Change.upsert(page)));
        }

        driver.run(Mode.INCREMENTAL);

        assertThat(driver.rows("hops", Distance.class)).hasSameElementsAs(search(pages));
      }
      assertThat(driver.engine().verify(driver.job(), driver.run().version()).ok()).isTrue();
    }
  }

  @Test
  void aCycleThatLosesItsSeedIsNoLongerReached() {
    try (JobDriver driver = JobDriver.of(new Hops(10))) {
      Page seed = new Page(0, true, List.of(1L));
      driver.submit("pages", List.of(Change.upsert(seed), linking(1, 2), linking(2, 1)));
      driver.run(Mode.INCREMENTAL);
      assertThat(driver.rows("hops", Distance.class)).hasSize(3);

      driver.submit("pages", List.of(Change.delete(seed)));
      driver.run(Mode.INCREMENTAL);

      assertThat(driver.rows("hops", Distance.class)).isEmpty();
    }
  }

  @Test
  void aChainTakesFiveHundredRoundsAndAChangeOnlyThoseThatItTouches() {
    try (JobDriver driver = JobDriver.of(new Hops(501))) {
      submitChain(driver, 500);
      driver.run(Mode.FULL);
      assertThat(driver.rows("hops", Distance.class)).hasSize(501).contains(new Distance(500, 500));

      driver.submit("pages", List.of(linking(900, 901)));
      RunReport report = driver.run(Mode.INCREMENTAL);

      assertThat(report.stages()).hasSizeLessThan(12);
      driver.submit("pages", List.of(linking(250, 499)));
      driver.run(Mode.INCREMENTAL);
      assertThat(driver.rows("hops", Distance.class)).hasSize(253).contains(new Distance(500, 252));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"FULL", "INCREMENTAL"})
  void aLoopThatOutlastsItsLimitFailsByNameUntilTheInputIsMended(Mode mode) {
    try (JobDriver driver = JobDriver.of(new Hops(5))) {
      submitChain(driver, 4);
      driver.run(mode);
      driver.submit("pages", List.of(linking(5, 6)));

      assertThatThrownBy(() -> driver.run(mode))
          .hasMessageContainingAll("'hops'", "within 5 rounds", "key 5");

      driver.submit("pages", List.of(linking(1, 4)));
      driver.run(mode);
      assertThat(driver.rows("hops", Distance.class)).contains(new Distance(5, 3));
    }
  }

  @Test
  void aHubChangesItsEdgesInALaterRound() {
    try (JobDriver driver = JobDriver.of(new Hops(9))) {
      submitChain(driver, 2);
      driver.submit("pages", LongStream.range(10, 9000).mapToObj(id -> linking(id, 0)).toList());
      for (long first : List.of(10L, 3000L)) {
        List<Long> links = LongStream.range(first, first + 5000).boxed().toList();
        driver.submit("pages", List.of(Change.upsert(new Page(3, false, links))));

        driver.run(Mode.INCREMENTAL);

        assertThat(driver.rows("hops", Distance.class))
            .hasSize(5004)
            .contains(new Distance(first + 4999, 4));
      }
    }
  }

  @Test
  void aLimitOutOfRangeIsRefused() {
    assertThatThrownBy(() -> Pipeline.graphOf(new Hops(1001))).hasMessageContaining("1 to 1000");
  }

  private static void submitChain(JobDriver driver, long last) {
    driver.submit(
        "pages",
        LongStream.rangeClosed(0, last)
            .mapToObj(id -> Change.upsert(new Page(id, id == 0, List.of(id + 1))))
            .toList());
  }

  private static Change linking(long from, long to) {
    return Change.upsert(new Page(from, false, List.of(to)));
  }

  private static List<Distance> search(Map<Long, Page> pages) {
    Map<Long, Long> hops = new HashMap<>();
    pages.values().stream().filter(Page::isSeed).forEach(seed -> hops.put(seed.id, 0L));
    for (Queue<Long> open = new ArrayDeque<>(hops.keySet()); !open.isEmpty(); ) {
      long id = open.remove();
      for (long to : pages.get(id).links) {
        if (pages.containsKey(to) && hops.putIfAbsent(to, hops.get(id) + 1) == null) {
          open.add(to);
        }
      }
    }
    return hops.entrySet().stream().map(it -> new Distance(it.getKey(), it.getValue())).toList();
  }
}
