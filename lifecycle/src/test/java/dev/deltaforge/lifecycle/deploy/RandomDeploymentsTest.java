package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A deployment leaves no trace. Two stores have one live job, and get the same batches and
 * rollbacks. One also gets deployments, which are held, fail, or are superseded or cancelled. Both
 * must accept the same batches, and publish the same table.
 */
class RandomDeploymentsTest {
  private static final String SOURCE =
      """
      import dev.deltaforge.api.input.*;
      import java.math.BigDecimal;
      public class Mine implements Job {
        record Place(Optional<String> cityName) {}
        record Respelt(Optional<String> cityname) {}
        record Plain(String id, int n, Optional<String> zipCode, Optional<List<Place>> places) {}
        @CaseSensitive
        record Exact(String id, int n, Optional<String> zipCode, Optional<List<Place>> places) {}
        @ReplacesSurrogates
        record Lax(String id, int n, Optional<String> zipCode, Optional<List<Place>> places) {}
        record Lower(String id, int n, Optional<String> zipcode, Optional<List<Respelt>> places) {}
        record Both(String id, long n, Optional<String> zipcode, Optional<String> zipCode) {}
        record Marked(String id, int n, Optional<Boolean> Deleted, Optional<Long> SEEN) {}
        record Wide(String id, BigDecimal n) {}
        record Loose(String id, Optional<Double> n) {}

        public void define(Pipeline job) {
          String type = job.parameters().string("type");
          for (Class<?> row : Mine.class.getDeclaredClasses()) {
            if (row.getSimpleName().equals(type)) define(job, row.asSubclass(Record.class));
          }
        }

        static <T extends Record> void define(Pipeline job, Class<T> type) {
          String order = job.parameters().string("order");
          String banned = job.parameters().string("banned");
          String fate = job.parameters().string("fate");
          Input<T> input = Input.of("rows", type, "id");
          input = order.equals("none") ? input : input.orderedBy(order);
          input = banned.equals("none") ? input : input.checkingKeys(
              key -> Optional.of("it is " + banned).filter(it -> key.contains(banned)));
          Rows<T> rows = job.input(input).filter(row -> {
            if (fate.equals("fails")) throw new IllegalStateException("it fails");
            return true;
          });
          job.output("copy", rows, "id");
          if (fate.equals("holds")) job.expect("copy").isEmpty();
        }
      }""";

  private static final List<String> LIVE_TYPES = List.of("Plain", "Plain", "Exact", "Lax");
  private static final List<String> TYPES =
      List.of("Plain", "Exact", "Lax", "Lower", "Lower", "Both", "Marked", "Wide", "Loose");

  /** It is in every version, so each deployed job has a record to fail on, or to be held for. */
  private static final String ANCHOR = "{'id':'anchor','n':0,'seen':0,'sequence':0}";

  /** The key that only deployed jobs may refuse. */
  private static final String UNWANTED = "unwanted";

  @TempDir static Path jars;
  private static Path jar;

  @TempDir Path folder;
  private final List<String> steps = new ArrayList<>();
  private final List<List<Long>> versions = new ArrayList<>();
  private SplittableRandom random;
  private Site control;
  private Site trial;
  private Map<String, String> live;
  private String fate;

  private record Site(ChangingStore batches, WordStore process) implements AutoCloseable {
    static Site in(Path folder) throws IOException {
      ChangingStore batches = new ChangingStore(Files.createDirectory(folder));
      return new Site(batches, new WordStore(batches.store));
    }

    @Override
    public void close() {
      process.close();
      batches.close();
    }
  }

  @BeforeAll
  static void buildJar() throws IOException {
    jar = JobJars.build(jars, jars.resolve("mine.jar"), SOURCE);
  }

  static LongStream seeds() {
    Long seed = Long.getLong("seed");
    return seed != null
        ? LongStream.of(seed)
        : LongStream.range(
            0, Integer.getInteger("seeds", Boolean.getBoolean("allSeeds") ? 200 : 6));
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void aDeploymentLeavesNoTrace(long seed) throws IOException {
    random = new SplittableRandom(seed);
    try (Site one = Site.in(folder.resolve("control"));
        Site other = Site.in(folder.resolve("trial"))) {
      control = one;
      trial = other;
      live = draw(LIVE_TYPES, "banned", "lives");
      for (Site site : List.of(control, trial)) {
        Jobs.deploy(site.process.store, "Mine", List.of(jar), live);
        site.batches.submit(ANCHOR);
      }
      publish();
      for (int i = 0; i < 40; i++) {
        step();
      }
      cancel();
      publish();
      trial.process.publish(Mode.AUTO); // An older Java may have made the last version.
      trial.process.verifyHead();
    }
  }

  private void step() throws IOException {
    switch (random.nextInt(20)) {
      case 0, 1, 2 -> deploy();
      case 3 -> build();
      case 4 -> cancel();
      case 5, 6, 7 -> publish();
      case 8 -> rollBack();
      case 9 -> submitCsv();
      default -> submitLines();
    }
  }

  private void deploy() {
    String before = fate;
    try {
      Jobs.deploy(
          trial.process.store, "Mine", List.of(jar), draw(TYPES, UNWANTED, any("fails", "holds")));
    } catch (UnfitJobException e) {
      assertThat(e).hasMessageContaining("was dropped");
      fate = before;
    }
  }

  private Map<String, String> draw(List<String> types, String banned, String itsFate) {
    fate = itsFate;
    String type = types.get(random.nextInt(types.size()));
    String order = live == null ? any("none", "seen", "sequence") : live.get("order");
    Map<String, String> job =
        Map.of(
            "type",
            type.equals("Marked") && order.equals("seen") ? "Plain" : type,
            "order",
            order,
            "banned",
            any("none", banned),
            "fate",
            fate);
    steps.add("deploy " + job);
    return job;
  }

  private void build() {
    if (trial.process.deployments.seemsToBuild()) {
      steps.add("build");
      assertThatThrownBy(trial.process::run, "%s", steps).hasMessageContaining(fate);
      control.process.publish(Mode.AUTO);
      compare();
    }
  }

  private void cancel() {
    steps.add("cancel");
    trial.process.deployments.cancel(Long.MAX_VALUE);
  }

  private void publish() {
    control.process.publish(Mode.AUTO);
    if (random.nextInt(4) == 0 && !steps.contains("roll back")) {
      steps.add("publish, and upgrade Java");
      trial.process.publishOnOlderJava();
    } else {
      steps.add("publish");
      trial.process.publish(Mode.AUTO);
    }
    compare();
  }

  private void compare() {
    assertThat(trial.batches.table()).as("%s", steps).isEqualTo(control.batches.table());
    versions.add(Stream.of(control, trial).map(it -> it.process.store.head().number()).toList());
  }

  private void rollBack() {
    steps.add("roll back");
    List<Long> to = versions.get(random.nextInt(versions.size()));
    control.process.store.rollBack("undo-" + steps.size(), to.get(0), true);
    trial.process.store.rollBack("undo-" + steps.size(), to.get(1), true);
  }

  /** The store keeps a snapshot's lines as they came, and parses them again in its runs. */
  private void submitLines() {
    boolean isSnapshot = random.nextInt(6) == 0;
    var kind = isSnapshot ? Submission.Kind.CONFIRMED_SNAPSHOT : Submission.Kind.CHANGES;
    List<String> lines = new ArrayList<>(isSnapshot ? List.of(ANCHOR) : List.of());
    for (int i = random.nextInt(3); i >= 0; i--) {
      Map<String, String> members = members();
      members.put(
          "places",
          "[{'%s':'%s'}]".formatted(any("cityName", "cityname", "CITYNAME"), any("x", "y")));
      lines.add(
          members.entrySet().stream()
              .map(it -> "'" + it.getKey() + "':" + it.getValue())
              .collect(Collectors.joining(",", "{", "}")));
    }
    submit(
        kind + " " + lines,
        to -> to.submit(Submission.fresh().withKind(kind), lines.toArray(String[]::new)));
  }

  private void submitCsv() throws IOException {
    Map<String, String> cells = members();
    String text =
        (String.join(",", cells.keySet()) + "\n" + String.join(",", cells.values()) + "\n")
            .replace("'", "");
    Path file = Files.writeString(folder.resolve(steps.size() + ".csv"), text);
    submit(text, to -> to.ingest.submit(Submission.fresh(), List.of(file)));
  }

  private Map<String, String> members() {
    Map<String, String> members = new LinkedHashMap<>();
    boolean isOdd = random.nextInt(8) == 0;
    members.put(
        "id", "'" + (isOdd ? any("banned", UNWANTED, "a\\ud800") : any("a", "b", "c")) + "'");
    members.put(
        "n", random.nextInt(16) == 0 ? any("1.5", "3000000000", "null") : any("1", "2", "3.00"));
    members.put(any("zipCode", "zipcode", "ZIPCODE"), "'z" + random.nextInt(9) + "'");
    members.put(any("seen", "seen", "seen", "SEEN"), "" + random.nextInt(steps.size() + 9));
    members.put("sequence", "" + random.nextInt(steps.size() + 9));
    if (random.nextInt(4) == 0) {
      members.put(any("deleted", "Deleted"), "true");
    }
    return members;
  }

  /**
   * A waiting job's check may refuse a batch until it is cancelled, and its fields until the live
   * job is deployed again.
   */
  private void submit(String text, Consumer<ChangingStore> batch) {
    steps.add(text);
    String refusal = refusalBy(trial, batch);
    if (refusal.contains("it is " + UNWANTED)) {
      cancel();
      refusal = refusalBy(trial, batch);
    }
    if (refusal.contains("may be given as")) {
      steps.add("deploy the live job");
      Jobs.deploy(trial.process.store, "Mine", List.of(jar), live);
      trial.process.run();
      control.process.run();
      refusal = refusalBy(trial, batch);
    }
    String expected = refusalBy(control, batch);
    if (refusal.contains("would undo") && expected.isEmpty()) {
      checkRefusalOfAnEqualRecord(batch);
      return;
    }
    assertThat(refusal.isEmpty())
        .as("%s%s after %s", refusal, expected, steps)
        .isEqualTo(expected.isEmpty());
  }

  /**
   * A snapshot's late line passes only if it has the fingerprint of its key's record. Fingerprints
   * cover the fields of waiting jobs too, so an equal record of another schema version does not.
   */
  private void checkRefusalOfAnEqualRecord(Consumer<ChangingStore> snapshot) {
    Throwable refusal = catchThrowable(() -> snapshot.accept(trial.batches));
    assertThat(refusal).hasMessageContaining(": 1 of them");
    String key =
        refusal.getCause().getMessage().replaceAll(".* the key (\\w+) at .*", "{'id':'$1',");
    List<String> rows = new ArrayList<>();
    for (Site site : List.of(control, trial)) {
      site.process.publish(Mode.AUTO);
      site.batches.table().stream().filter(row -> row.startsWith(key)).forEach(rows::add);
      site.batches.submit(Submission.fresh().withKind(Submission.Kind.CONFIRMED_RESET), ANCHOR);
    }
    assertThat(rows).as("%s", steps).hasSize(2).containsOnly(rows.get(0));
    assertThat(schemaVersionOf(trial)).isGreaterThan(schemaVersionOf(control));
  }

  private static int schemaVersionOf(Site site) {
    Store store = site.process.store;
    return Schemas.in(store).of(Jobs.current(store).input(Optional.of("rows"))).number();
  }

  private static String refusalBy(Site site, Consumer<ChangingStore> batch) {
    try {
      batch.accept(site.batches);
      return "";
    } catch (BatchRefusedException e) {
      return e.getMessage();
    }
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
