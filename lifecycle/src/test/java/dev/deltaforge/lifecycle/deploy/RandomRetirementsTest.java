package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.ByteArrayInputStream;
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
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Mixes deployments and cancellations with all kinds of batches, and compares each version with a
 * model that knows nothing of schema versions. {@code -Dretirements=N} tries more seeds.
 */
class RandomRetirementsTest {
  /** The fields of each record type of {@link Variants}, as a name and a type. */
  private static final Map<String, List<String>> TYPES =
      new TreeMap<>(
          Map.of(
              "Plain", List.of(),
              "AsLong", List.of("lang long"),
              "AsText", List.of("lang text"),
              "Wider", List.of("lang long", "size long"),
              "Sized", List.of("size text")));

  @TempDir static Path jars;
  private static Variants variants;
  @TempDir Path folder;
  private Random random;
  private ChangingStore site;
  private WordStore process;

  private String live = "Plain";
  private String building;

  /** The fields that a job has had when it was live, or when a batch was accepted for it. */
  private final Set<String> binding = new HashSet<>();

  private Map<String, Line> records = new TreeMap<>();
  private final Map<Long, Map<String, Line>> published = new HashMap<>();
  private final List<Waiting> waiting = new ArrayList<>();
  private final List<String> steps = new ArrayList<>();

  /** A line has the fields of the jobs that are live or being built. All of them must be kept. */
  private record Line(String id, Map<String, String> values) {
    String as(List<String> fields) {
      return fields.stream()
          .map(it -> ",'%s':%s".formatted(nameOf(it), values.get(it)))
          .collect(Collectors.joining("", "{'id':'" + id + "'", "}"));
    }

    String json() {
      return as(List.copyOf(values.keySet()));
    }
  }

  private record Waiting(Line line, StagedBatch file) {}

  @BeforeAll
  static void buildJar() throws IOException {
    variants = Variants.in(jars);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("retirements", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachVersionIsThatOfTheModel(long seed) throws IOException {
    random = new Random(seed);
    site = new ChangingStore(folder);
    process = new WordStore(site.store);
    try {
      variants.deploy(site.store, "rows=Plain");
      submit(Submission.Kind.CHANGES);
      publish();
      for (int i = 0; i < 40; i++) {
        step();
      }
      publish();
      process.verifyHead();
    } catch (AssertionError | DeltaForgeException e) {
      throw new AssertionError("after " + steps, e);
    } finally {
      site.close();
      process.close();
    }
  }

  private void step() {
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4, 5 -> deploy(List.copyOf(TYPES.keySet()).get(random.nextInt(5)));
      case 6, 7, 8, 9 -> cancel();
      case 10 -> build();
      case 11 -> submit(Submission.Kind.CHANGES);
      case 12 -> submit(Submission.Kind.CONFIRMED_SNAPSHOT);
      case 13, 14 -> stageOnAnotherServer();
      case 15 -> acceptStaged();
      case 16 -> rollBack();
      case 17 -> quarantineAndRelease();
      default -> publish();
    }
  }

  private void deploy(String type) {
    steps.add("deploy " + type);
    try {
      variants.deploy(site.store, "rows=" + type);
      building = type.equals(live) ? null : type;
      process.deployments.settle();
    } catch (DeltaForgeException e) {
      assertThat(binding)
          .as(e.getMessage())
          .anyMatch(
              old -> TYPES.get(type).stream().anyMatch(it -> clash(old, it) || isDropped(old, it)));
    }
  }

  private void cancel() {
    steps.add("cancel");
    assertThat(process.deployments.cancel(Long.MAX_VALUE)).isEqualTo(building != null);
    building = null;
  }

  private void build() {
    publish();
    steps.add("build");
    assertThat(process.build().isPresent()).isEqualTo(building != null);
    live = building == null ? live : building;
    building = null;
    binding.addAll(TYPES.get(live));
    check();
  }

  private void submit(Submission.Kind kind) {
    Line line = newLine();
    steps.add(kind + " " + line.json());
    site.submit(Submission.fresh().withKind(kind), line.json());
    if (kind != Submission.Kind.CHANGES) {
      records.clear();
    }
    accepted(line);
  }

  private void stageOnAnotherServer() {
    Line line = newLine();
    steps.add("stage " + line.json());
    try (Store other = Store.open(new LocalStorage(folder.resolve("store")));
        Ingest ingest = Jobs.ingest(other, 1)) {
      var bytes = new ByteArrayInputStream(ChangingStore.bytesOf(line.json()));
      waiting.add(
          new Waiting(line, ingest.stage("rows", "file", StreamCompression.UNSTATED, bytes)));
    }
  }

  private void acceptStaged() {
    if (waiting.isEmpty()) {
      return;
    }
    Waiting next = waiting.remove(random.nextInt(waiting.size()));
    steps.add("accept " + next.line().json());
    try {
      site.ingest.accept(Submission.fresh(), List.of(next.file()));
      accepted(next.line());
    } catch (DeltaForgeException e) {
      assertThat(e).hasMessageContaining("Send its files again");
    }
  }

  private void accepted(Line line) {
    records.put(line.id(), line);
    binding.addAll(line.values().keySet());
  }

  private void rollBack() {
    long version = 1 + random.nextInt(published.size());
    steps.add("roll back to " + version);
    site.store.rollBack(Submission.fresh().id(), version, true);
    records = new TreeMap<>(published.get(version));
  }

  private void quarantineAndRelease() {
    String id = records.keySet().iterator().next();
    steps.add("quarantine " + id);
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of(id)));
    site.quarantines().release(QuarantineRequest.of("rows", List.of(id)));
  }

  private void publish() {
    steps.add("publish");
    process.publish(random.nextInt(4) == 0 ? Mode.FULL : Mode.INCREMENTAL);
    check();
  }

  private void check() {
    published.put(site.store.head().number(), new TreeMap<>(records));
    assertThat(site.table())
        .isEqualTo(records.values().stream().map(it -> it.as(TYPES.get(live))).toList());
  }

  private Line newLine() {
    Map<String, String> values = new TreeMap<>();
    Stream.of(live, building == null ? live : building)
        .flatMap(type -> TYPES.get(type).stream())
        .forEach(it -> values.put(it, (it.endsWith("long") ? "%d" : "'%d'").formatted(next())));
    return new Line("k" + next(), values);
  }

  private int next() {
    return random.nextInt(4);
  }

  private boolean isDropped(String old, String field) {
    return old.equals(field)
        && !TYPES.get(live).contains(field)
        && (building == null || !TYPES.get(building).contains(field));
  }

  private static boolean clash(String one, String other) {
    return !one.equals(other) && nameOf(one).equals(nameOf(other));
  }

  private static String nameOf(String field) {
    return field.substring(0, field.indexOf(' '));
  }
}
