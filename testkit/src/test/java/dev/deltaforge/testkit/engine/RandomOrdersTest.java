package dev.deltaforge.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An ordered input under histories that mix all kinds of batches, against a plain model. */
class RandomOrdersTest {
  private static final String INPUT = "items";
  private static final int KEYS = 6;

  private final Map<Long, Model> modelsByVersion = new HashMap<>();
  private Model model = new Model();
  private Random random;
  private JobDriver driver;
  private Store store;

  /** Rises slowly, so that lines keep winning and losing however long the history is. */
  private int clock;

  record Item(long id, String text) {}

  /** Publishes its input. */
  public static final class Copy implements Job {
    @Override
    public void define(Pipeline job) {
      job.output("copy", job.input(Input.of(INPUT, Item.class, "id").orderedBy("seq")), "id");
    }
  }

  private static final class Model {
    final Map<Long, Item> records = new HashMap<>();
    final Map<Long, Long> values = new HashMap<>();
    final Set<Long> quarantined = new HashSet<>();

    /** The keys that a snapshot has deleted, and whose value is that of its newest line. */
    final Set<Long> lacked = new HashSet<>();

    Model copy() {
      Model copy = new Model();
      copy.records.putAll(records);
      copy.values.putAll(values);
      copy.quarantined.addAll(quarantined);
      copy.lacked.addAll(lacked);
      return copy;
    }

    boolean apply(Change change) {
      Item item = (Item) change.record();
      if (change.order().orElse(null) instanceof Long value) {
        if (value < values.getOrDefault(item.id, Long.MIN_VALUE)) {
          return false;
        }
        values.put(item.id, value);
        lacked.remove(item.id);
      } else if (!change.deleted() && lacked.remove(item.id)) {
        values.remove(item.id);
      }
      Item before = change.deleted() ? records.remove(item.id) : records.put(item.id, item);
      if (change.deleted() || !item.equals(before)) {
        quarantined.remove(item.id);
      }
      return true;
    }

    /** Returns whether a key's last word is an upsert that loses to the date of a snapshot. */
    boolean doubts(List<Change> changes) {
      Model next = copy();
      Set<Long> doubtful = new HashSet<>();
      for (Change change : changes) {
        long id = ((Item) change.record()).id;
        if (next.apply(change)) {
          doubtful.remove(id);
        } else if (!change.deleted() && next.lacked.contains(id)) {
          doubtful.add(id);
        }
      }
      return !doubtful.isEmpty();
    }

    /** Gives the model after a snapshot the values that outlast that, and dates its deletes. */
    void keepValuesIn(Model next, List<Long> mentioned) {
      Long newest = next.values.values().stream().max(Long::compare).orElse(null);
      values.forEach(
          (id, value) -> {
            if (!lacked.contains(id) || !mentioned.contains(id)) {
              next.values.merge(id, value, Math::max);
            }
          });
      lacked.stream().filter(id -> !mentioned.contains(id)).forEach(next.lacked::add);
      for (long id : records.keySet()) {
        if (newest != null && !mentioned.contains(id)) {
          next.values.put(id, newest);
          next.lacked.add(id);
        }
      }
    }

    Model afterSnapshot(List<Change> lines) {
      Model next = copy();
      next.values.clear();
      next.lacked.clear();
      lines.forEach(next::apply);
      next.records.keySet().retainAll(idsOf(lines));
      next.quarantined.retainAll(next.records.keySet());
      return next;
    }

    boolean isUndoneBy(List<Change> snapshot) {
      Model next = afterSnapshot(snapshot);
      Long newest = next.values.values().stream().max(Long::compare).orElse(null);
      return values.keySet().stream()
          .anyMatch(
              id -> {
                Long given =
                    idsOf(snapshot).contains(id) && !lacked.contains(id)
                        ? next.values.get(id)
                        : newest;
                return given != null
                    && given < values.get(id)
                    && !Objects.equals(records.get(id), next.records.get(id));
              });
    }

    List<Record> live() {
      return records.values().stream()
          .filter(it -> !quarantined.contains(it.id))
          .map(Record.class::cast)
          .toList();
    }

    List<String> exported() {
      List<String> lines = new ArrayList<>();
      for (long id = 0; id < KEYS; id++) {
        String end = values.containsKey(id) ? ",'seq':" + values.get(id) + "}" : ",'seq':null}";
        if (records.containsKey(id) && !quarantined.contains(id)) {
          lines.add("{'id':" + id + ",'text':'" + records.get(id).text + "'" + end);
        } else if (!records.containsKey(id) && values.containsKey(id)) {
          String mark = lacked.contains(id) ? ",'_deltaforge_snapshot':true" : "";
          lines.add("{'deleted':true,'id':" + id + mark + end);
        }
      }
      return lines;
    }
  }

  static LongStream seeds() {
    return Drivers.seeds(40);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionHasTheRecordsAndValuesOfTheModel(long seed, @TempDir Path folder)
      throws IOException {
    random = new Random(~seed * 31);
    try (JobDriver started = Drivers.anyRestarts(new Copy(), folder, random);
        Store opened = Store.open(new LocalStorage(folder.resolve("store")))) {
      driver = started;
      store = opened;
      submitChanges();
      for (int round = 0; round < 12; round++) {
        for (int batches = 1 + random.nextInt(8); batches > 0; batches--) {
          acceptAnyBatch();
        }
        driver.run(List.of(Mode.FULL, Mode.AUTO, Mode.INCREMENTAL).get(random.nextInt(3)));
        if (random.nextBoolean()) {
          driver.engine().prepare(driver.job());
          store.clean(4);
        }
        driver.checkAgainstRerun(Map.of(INPUT, model.live()));
        assertThat(exported()).containsExactlyInAnyOrderElementsOf(model.exported());
        modelsByVersion.put(store.head().number(), model.copy());
      }
      assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
    }
  }

  static LongStream fewSeeds() {
    return Drivers.seeds(12);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void theSameHoldsInSlices(long seed, @TempDir Path folder) throws IOException {
    everyVersionHasTheRecordsAndValuesOfTheModel(seed, Drivers.slicedAt(19, folder));
  }

  private void acceptAnyBatch() {
    long id = random.nextInt(KEYS);
    Quarantines quarantines = new Quarantines(store, driver.job());
    QuarantineRequest request = QuarantineRequest.of(INPUT, List.of("" + id));
    clock += random.nextInt(2);
    switch (random.nextInt(11)) {
      case 0 -> submitSnapshot();
      case 1 -> rollBack();
      case 2, 3, 4 -> {
        if (model.records.containsKey(id)) {
          quarantines.quarantine(request);
          model.quarantined.add(id);
        }
      }
      case 5, 6 -> {
        if (model.quarantined.remove(id)) {
          quarantines.release(request);
        } else {
          assertThatThrownBy(() -> quarantines.release(request))
              .hasMessageContaining("no quarantined");
        }
      }
      default -> submitChanges();
    }
  }

  private void submitChanges() {
    List<Change> changes = Stream.generate(this::anyChange).limit(1 + random.nextInt(8)).toList();
    if (model.doubts(changes)) {
      assertThatThrownBy(() -> driver.submit(INPUT, changes)).hasMessageContaining("may be late");
      return;
    }
    driver.submit(INPUT, changes);
    changes.forEach(model::apply);
  }

  private void rollBack() {
    long version = store.head().number() - random.nextInt(3);
    if (modelsByVersion.containsKey(version)) {
      store.rollBack(Submission.fresh().id(), version, true);
      model = modelsByVersion.get(version).copy();
    }
  }

  /** Confirms it only if the model says that it needs that. */
  private void submitSnapshot() {
    List<Change> lines = new ArrayList<>();
    for (long id = 0; id < KEYS; id++) {
      if (random.nextInt(3) == 0) {
        lines.add(anyChange());
      } else if (model.records.containsKey(id)) {
        lines.add(atAnyValue(Change.upsert(model.records.get(id))));
      }
    }
    Model next = model.afterSnapshot(lines);
    long deleted =
        model.records.keySet().stream().filter(id -> !next.records.containsKey(id)).count();
    boolean deletesMost = 2 * deleted > model.records.size();
    if (deletesMost || model.isUndoneBy(lines)) {
      assertThatThrownBy(() -> submitUnconfirmed(lines))
          .hasMessageContaining(deletesMost ? "would delete" : "would undo newer");
      driver.submitSnapshot(INPUT, lines);
    } else {
      submitUnconfirmed(lines);
      model.keepValuesIn(next, idsOf(lines));
    }
    model = next;
  }

  private void submitUnconfirmed(List<Change> snapshot) {
    StringBuilder text = new StringBuilder();
    for (Change line : snapshot) {
      Item item = (Item) line.record();
      text.append(
          "{'id':%d,'text':'%s','deleted':%s,'seq':%s}\n"
              .formatted(item.id, item.text, line.deleted(), line.order().orElse(null)));
    }
    try (Ingest ingest = new Ingest(store, driver.job(), 1)) {
      ingest.submit(
          Submission.fresh().withKind(Submission.Kind.SNAPSHOT),
          "all.jsonl",
          StreamCompression.UNSTATED,
          new ByteArrayInputStream(text.toString().replace('\'', '"').getBytes(UTF_8)));
    }
  }

  private List<String> exported() throws IOException {
    Split split = Split.ofInput(store, store.head().number(), driver.job(), INPUT, 0, 1);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    Exporter.write(split, out, Format.JSONL, store.storage(), table -> split.segments());
    return out.toString(UTF_8).replace('"', '\'').lines().toList();
  }

  private Change anyChange() {
    Item item = new Item(random.nextInt(KEYS), "text".repeat(random.nextInt(3)));
    return atAnyValue(new Change(item, random.nextInt(4) == 0));
  }

  private Change atAnyValue(Change change) {
    return random.nextInt(6) == 0 ? change : change.at(clock + random.nextInt(8) - 4L);
  }

  private static List<Long> idsOf(List<Change> changes) {
    return changes.stream().map(change -> ((Item) change.record()).id).toList();
  }
}
