package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.deploy.Cutover;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Batches over two inputs, quarantines, rollbacks, approvals and deployments in any order. A model
 * on whole records says which results must be held, and what each version must contain.
 */
class RandomChecksTest {
  private static final String FLAGGED = "flagged";

  private final Map<Long, QuarantineModel> modelsByInput =
      new HashMap<>(Map.of(0L, new QuarantineModel()));
  private final Map<String, Long> largest = new HashMap<>();
  private final List<Hold> open = new ArrayList<>();
  private QuarantineModel model = new QuarantineModel();
  private List<Record> flagged = List.of();
  private Hold approved;
  private Random random;
  private Store store;
  private Runner runner;
  private JobDriver driver;
  private Sieve live;

  /** Publishes a part of each input, and the few records of the first that it has flagged. */
  private record Sieve(int salt, int keptOfTen, int percent) implements Job {
    @Override
    public void define(Pipeline pipeline) {
      for (String name : RandomJob.INPUTS) {
        Rows<Item> items = pipeline.input(Input.of(name, Item.class, "id"));
        pipeline.output(name, items.filter(item -> has(name, item)), "id");
        pipeline.expect(name).shrinksAtMost(percent / 100.0);
        if (name.equals(inputOf(FLAGGED))) {
          pipeline.output(FLAGGED, items.filter(item -> has(FLAGGED, item)), "id");
          pipeline.expect(FLAGGED).isEmpty();
        }
      }
    }

    boolean has(String table, Record item) {
      int hash = item.toString().hashCode() + salt;
      return table.equals(FLAGGED) ? hash % 97 == 0 : Math.floorMod(hash, 10) < keptOfTen;
    }

    List<Record> rows(String table, QuarantineModel input) {
      return input.live().get(inputOf(table)).stream().filter(item -> has(table, item)).toList();
    }

    JobCode code() {
      return JobCode.of("sieve-%d-%d-%d".formatted(salt, keptOfTen, percent), this);
    }

    static String inputOf(String table) {
      return table.equals(FLAGGED) ? RandomJob.INPUTS.get(0) : table;
    }
  }

  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(16);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void exactlyTheResultsThatPassOrWereApprovedArePublished(long seed, @TempDir Path folder) {
    random = new Random(seed);
    store = Drivers.newStore(folder, 1 + random.nextInt(6));
    runner = new AnyShards(new ThreadRunner(store.storage(), 2), seed);
    live = draw(0);
    try (JobDriver opened = new JobDriver(live, store, runner)) {
      driver = opened;
      for (int step = 1; step <= 70; step++) {
        switch (random.nextInt(14)) {
          case 0, 1, 2, 3 -> run();
          case 4, 5, 6 -> approve();
          case 7 -> rollBack();
          case 8 -> quarantineOrRelease();
          case 9 -> deploy(draw(step));
          default -> submit();
        }
        modelsByInput.put(store.accepted(), model.copy());
      }
    }
  }

  /** Each job has an identity of its own, and every other one flags the same records. */
  private Sieve draw(int step) {
    return new Sieve(97 * step + random.nextInt(2), 6 + random.nextInt(5), random.nextInt(30));
  }

  private void submit() {
    Map<String, List<Change>> changes = new HashMap<>();
    List<String> snapshots = new ArrayList<>();
    for (String input : RandomJob.INPUTS) {
      changes.put(input, RandomJob.anyChanges(random, random.nextBoolean() ? 6 : 150));
      if (random.nextInt(5) == 0) {
        snapshots.add(input);
        model.submitSnapshot(input, changes.get(input));
      } else {
        model.submit(input, changes.get(input));
      }
    }
    long before = store.accepted();
    driver.submit(changes, snapshots.toArray(String[]::new));
    assertThat(store.accepted()).isEqualTo(before + 1);
  }

  private void quarantineOrRelease() {
    String input = RandomJob.INPUTS.get(random.nextInt(2));
    Quarantines quarantines = new Quarantines(store, live.code());
    List<Item> some = model.live().get(input).stream().map(Item.class::cast).limit(9).toList();
    QuarantineRequest request =
        QuarantineRequest.of(input, some.stream().map(it -> "" + it.id()).toList());
    if (some.isEmpty() || random.nextInt(3) == 0) {
      quarantines.releaseAll(QuarantineRequest.of(input, List.of()));
      model.quarantined().keySet().removeIf(key -> key.input().equals(input));
    } else {
      quarantines.quarantine(request);
      some.forEach(item -> model.quarantine(input, item, request.id()));
    }
  }

  private void rollBack() {
    long version = random.nextLong(store.kept().oldest(), store.head().number() + 1);
    store.rollBack(Submission.fresh().id(), version, true);
    model = modelsByInput.get(store.version(version).inputVersion()).copy();
    closeHolds();
    assertThat(driver.hold()).isEmpty();
  }

  private void approve() {
    if (!open.isEmpty()) {
      Hold chosen = open.get(random.nextInt(open.size()));
      new Holds(store).approve(chosen.id(), null);
      approved =
          approved != null && approved.inputVersion() > chosen.inputVersion() ? approved : chosen;
    }
  }

  private void run() {
    long reached = store.head().inputVersion();
    if (approved != null) {
      reached = approved.inputVersion();
      notePublished(reached, tablesOf(approved));
    }
    List<String> failing = failing(live, model);
    Mode mode = random.nextInt(6) == 0 ? Mode.FULL : Mode.INCREMENTAL;
    if (failing.isEmpty()) {
      reached = store.accepted();
      driver.engine().run(live.code(), mode);
      notePublished(reached, List.of());
    } else {
      assertThatThrownBy(() -> driver.engine().run(live.code(), mode))
          .hasMessageContaining("A check holds");
      Hold hold = driver.hold().orElseThrow();
      assertThat(tablesOf(hold)).hasSameElementsAs(failing);

      open.add(hold);
    }
    checkHead(reached);
    driver.engine().prepare(live.code());
    store.clean(1 + random.nextInt(4));
  }

  private void deploy(Sieve next) {
    if (store.head().number() == 0) {
      return;
    }
    boolean takesPending = random.nextBoolean();
    long before = store.head().inputVersion();
    long reached = takesPending ? store.accepted() : before;
    var request =
        new Cutover.Request(next.code(), Mode.AUTO, takesPending, () -> {}, () -> 0, held -> false);
    Cutover cutover = new Cutover(store, driver.engine(), runner, runner);
    List<String> failing = failing(next, modelsByInput.get(reached));
    if (!failing.isEmpty()) {
      assertThatThrownBy(() -> cutover.to(request, Progress.IGNORED))
          .hasMessageContaining("A check holds");
      checkHead(before);
      Hold hold =
          new Holds(store)
              .current(store.head(), 0L).stream()
                  .filter(it -> it.deployment() != null)
                  .findAny()
                  .orElseThrow();
      assertThat(tablesOf(hold)).hasSameElementsAs(failing);
      if (random.nextBoolean()) {
        return;
      }
      new Holds(store).approve(hold.id(), 0L);
    }
    cutover.to(request, Progress.IGNORED);
    live = next;
    notePublished(reached, failing);
    checkHead(reached);
  }

  private List<String> failing(Sieve job, QuarantineModel input) {
    List<String> tables = new ArrayList<>();
    largest.forEach(
        (table, most) -> {
          if (100L * job.rows(table, input).size() < most * (100 - job.percent)) {
            tables.add(table);
          }
        });
    if (!flagged.containsAll(job.rows(FLAGGED, input))) {
      tables.add(FLAGGED);
    }
    return tables;
  }

  private void notePublished(long inputVersion, List<String> approvedTables) {
    QuarantineModel input = modelsByInput.get(inputVersion);
    approvedTables.forEach(largest::remove);
    RandomJob.INPUTS.forEach(
        it -> largest.merge(it, (long) live.rows(it, input).size(), Math::max));
    flagged = live.rows(FLAGGED, input);
    closeHolds();
  }

  private void closeHolds() {
    open.clear();
    approved = null;
  }

  private void checkHead(long inputVersion) {
    assertThat(store.head().inputVersion()).isEqualTo(inputVersion);
    driver.checkAgainstRerunOf(live, modelsByInput.get(inputVersion).live());
  }

  private static List<String> tablesOf(Hold hold) {
    return hold.checks().stream().map(Hold.FailedCheck::table).toList();
  }
}
