package dev.deltaforge.testkit.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.json.Json;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.testkit.Change;
import dev.deltaforge.testkit.JobDriver;
import dev.deltaforge.testkit.engine.EditedJob.Draft;
import dev.deltaforge.testkit.engine.QuarantineModel.Key;
import dev.deltaforge.testkit.engine.RandomJob.Item;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.SegmentReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random pipelines under histories that mix quarantines and releases with all other batches. */
class RandomQuarantinesTest {
  /**
   * So few keys and bodies that records come back unchanged, and stale fingerprints match again.
   */
  private static final int KEYS = 8;

  private static final int BODIES = 3;

  private QuarantineModel model = new QuarantineModel();
  private final Map<Item, String> fingerprints = new HashMap<>();
  private final Map<Long, QuarantineModel> modelsByVersion = new HashMap<>();
  private Random random;
  private JobDriver driver;
  private Store store;
  private Quarantines quarantines;

  static LongStream seeds() {
    return Drivers.seedsOfBothSigns(30);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void everyVersionEqualsARerunOverWhatIsNotQuarantined(long seed, @TempDir Path folder) {
    random = new Random(~seed);
    checkAHistory(Drivers.anyShape(new RandomJob(seed), folder, random, same -> same), folder);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("seeds")
  void theSameHoldsWhateverTheThresholds(long seed, @TempDir Path folder) {
    random = new Random(seed);
    checkAHistory(Drivers.anyThresholds(new RandomJob(seed), folder, random), folder);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void theSameHoldsThoughRunsStartAgain(long seed, @TempDir Path folder) {
    random = new Random(seed);
    checkAHistory(Drivers.anyRestarts(new RandomJob(seed), folder, random), folder);
  }

  /** Up to two jobs are deployed among the batches of each run. */
  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void theSameHoldsWhileTheJobIsEdited(long seed, @TempDir Path folder) throws IOException {
    checkEdits(seed, folder, draft -> draft);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void theSameHoldsWhileAJobWithSemiJoinsIsEdited(long seed, @TempDir Path folder)
      throws IOException {
    checkEdits(seed, folder, Draft::withSemiJoins);
  }

  @ParameterizedTest(name = "-Dseed={0}")
  @MethodSource("fewSeeds")
  void theSameHoldsInSlices(long seed, @TempDir Path folder) {
    theSameHoldsWhateverTheThresholds(seed, Drivers.slicedAt(30, folder));
  }

  private void checkEdits(long seed, Path folder, UnaryOperator<Draft> kind) throws IOException {
    random = new Random(~seed * 17);
    List<Draft> drafts = new ArrayList<>();
    while (drafts.size() < 5) {
      drafts.add(RandomEditsTest.anyDraft(random, drafts.size()));
    }
    drafts.replaceAll(kind);
    try (JobDriver started = Drivers.anyThresholds(new EditedJob(drafts), folder, random);
        Store opened = Store.open(new LocalStorage(folder.resolve("store")))) {
      driver = started;
      store = opened;
      quarantines = new Quarantines(store, driver.job());
      JobCode job = RandomEditsTest.deploy(store, drafts, folder);
      submitSnapshot(RandomJob.INPUTS.get(0));
      for (int round = 0; round < 10; round++) {
        for (int deployments = random.nextInt(3); deployments > 0; deployments--) {
          RandomEditsTest.edit(drafts, random);
          drafts.replaceAll(kind);
          job = RandomEditsTest.deploy(store, drafts, folder);
          for (int batches = random.nextInt(8); batches > 0; batches--) {
            acceptAnyBatch(RandomJob.INPUTS.get(random.nextInt(2)));
          }
        }
        driver.engine().run(job, random.nextInt(3) == 0 ? Mode.AUTO : Mode.INCREMENTAL);
        if (random.nextBoolean()) {
          driver.engine().prepare(job);
          store.clean(4);
        }
        driver.checkAgainstRerunOf(new EditedJob(drafts), model.live());
        checkQuarantine();
        modelsByVersion.put(store.head().number(), model.copy());
      }
      assertThat(driver.engine().verify(job, store.head().number()).ok()).isTrue();
    }
  }

  static LongStream fewSeeds() {
    return Drivers.seeds(8);
  }

  private void checkAHistory(JobDriver started, Path folder) {
    try (started;
        Store opened = Store.open(new LocalStorage(folder.resolve("store")))) {
      driver = started;
      store = opened;
      quarantines = new Quarantines(store, driver.job());
      for (int round = 0; round < 10; round++) {
        for (int batches = 1 + random.nextInt(14); batches > 0; batches--) {
          acceptAnyBatch(RandomJob.INPUTS.get(random.nextInt(5) / 4));
        }
        driver.run(
            List.of(Mode.FULL, Mode.AUTO, Mode.INCREMENTAL, Mode.INCREMENTAL)
                .get(random.nextInt(4)));
        if (random.nextBoolean()) {
          driver.engine().prepare(driver.job());
          store.clean(4);
        }
        checkVersion();
        modelsByVersion.put(store.head().number(), model.copy());
      }
      assertThat(driver.engine().verify(driver.job(), store.head().number()).ok()).isTrue();
    }
  }

  private void checkVersion() {
    if (store.head().number() > 0) {
      driver.checkAgainstRerun(model.live());
    }
    checkQuarantine();
  }

  private void checkQuarantine() {
    Map<Key, String> listed = new HashMap<>();
    for (QuarantineList.Entry entry : quarantines.list(Optional.empty(), 100).records()) {
      Key key = new Key(entry.input(), entry.key().get("id").asLong());
      assertThat(listed.put(key, entry.batch())).isNull();
      byte[] body = quarantines.record(Optional.of(key.input()), List.of("" + key.id()));
      assertThat(Json.WIRE.read(body, Item.class)).isEqualTo(model.record(key));
    }
    assertThat(listed).isEqualTo(model.quarantined());
  }

  private void acceptAnyBatch(String input) {
    Item any = anyItem();
    Key key = new Key(input, any.id());
    QuarantineRequest request = QuarantineRequest.of(input, List.of("" + any.id()));
    switch (random.nextInt(14)) {
      case 0 -> submitSnapshot(input);
      case 1, 2, 3 -> {
        List<Change> changes =
            Stream.generate(this::anyChange).limit(1 + random.nextInt(8)).toList();
        driver.submit(input, changes);
        model.submit(input, changes);
        learnFingerprints(changes);
      }
      case 4, 5, 6, 7 -> {
        if (model.record(key) != null) {
          quarantines.quarantine(request);
          model.quarantine(input, model.record(key), request.id());
        }
      }
      case 8, 9 -> release(key, request);
      case 10 -> rollBack();
      case 11 -> releaseAll(input);
      default -> nameARevision(input, any, request);
    }
  }

  private void rollBack() {
    long version = store.head().number() - random.nextInt(3);
    if (modelsByVersion.containsKey(version)) {
      store.rollBack(Submission.fresh().id(), version, true);
      model = modelsByVersion.get(version).copy();
    }
  }

  private void release(Key key, QuarantineRequest request) {
    if (model.quarantined().containsKey(key)) {
      quarantines.release(request);
      model.release(key.input(), model.record(key));
    } else {
      assertThatThrownBy(() -> quarantines.release(request)).hasMessageContaining("no quarantined");
    }
  }

  private void releaseAll(String input) {
    quarantines.releaseAll(QuarantineRequest.of(input, List.of()));
    model.quarantined().keySet().removeIf(key -> key.input().equals(input));
  }

  /** Names a revision that the key may have, may have had, or may get later. */
  private void nameARevision(String input, Item item, QuarantineRequest any) {
    if (!fingerprints.containsKey(item)) {
      return;
    }
    var request =
        new QuarantineRequest(
            any.id(), any.input(), any.keys(), Optional.of(fingerprints.get(item)), "");
    if (random.nextBoolean()) {
      quarantines.quarantine(request);
      model.quarantine(input, item, request.id());
    } else {
      quarantines.release(request);
      model.release(input, item);
    }
  }

  /** Like a crawler, it sends most records again as they are. */
  private void submitSnapshot(String input) {
    List<Change> changes = new ArrayList<>();
    for (long id = 0; id < KEYS; id++) {
      Item present = model.record(new Key(input, id));
      if (random.nextInt(4) == 0) {
        changes.add(anyChange());
      } else if (present != null) {
        changes.add(Change.upsert(present));
      }
    }
    driver.submitSnapshot(input, changes);
    model.submitSnapshot(input, changes);
    learnFingerprints(changes);
  }

  /** An upsert's line in the index of the last batch ends with its fingerprint. */
  private void learnFingerprints(List<Change> changes) {
    Iterator<Change> inOrder = changes.iterator();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Part part : store.batches(store.accepted() - 1, store.accepted()).get(0).parts()) {
        for (Cursor line = reader.cursor(part.index()); line.next(); ) {
          Change change = inOrder.next();
          if (!change.deleted()) {
            fingerprints.put(
                (Item) change.record(),
                HexFormat.of()
                    .formatHex(line.row(), line.length() - PartLayout.FINGERPRINT, line.length()));
          }
        }
      }
    }
  }

  private Change anyChange() {
    return random.nextInt(5) == 0 ? Change.delete(anyItem()) : Change.upsert(anyItem());
  }

  private Item anyItem() {
    int body = random.nextInt(BODIES);
    return new Item(random.nextInt(KEYS), "t\0".repeat(body), body + 1);
  }
}
