package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.after;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static dev.deltaforge.store.Fixtures.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Descending;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchLog;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Clock;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionsTest {
  private final Disk disk = new Disk(1);
  private final FaultyStorage storage = disk.connect();
  private Store store = Store.create(storage, 7);
  private final Store other = Store.open(disk.connect());

  record Row(String key, @Descending int rank, Optional<DayOfWeek> day, List<Double> scores) {}

  @Test
  void storeIsMadeOnceAndKeepsItsSettings() {
    for (byte job = 0; job < 40; job++) {
      store.deploy(new byte[] {job});
      assertThat(other.deployment().orElseThrow()).containsExactly(job);
    }

    assertThat(other.partitions()).isEqualTo(7);
    assertThat(other.secret()).hasSize(32).isEqualTo(store.secret());
    assertFails(ErrorCode.BAD_USAGE, () -> Store.create(disk.connect(), 7));
    assertFails(ErrorCode.NOT_FOUND, () -> Store.open(new Disk(2).connect()));
    assertFails(ErrorCode.NOT_FOUND, () -> other.version(1));
  }

  @Test
  void versionOfFortyThousandSegmentsComesBackWholeAndSmall() {
    Draft draft = store.draft(store.head());
    Random random = new Random(1);
    List<Segment> segments = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      String file = draft.stateFolder() + "/" + i % 4000;
      Digest digest = new Digest(random.nextInt(), random.nextLong());
      segments.add(
          new Segment(file, random.nextInt(), 1L << 33, 90, i, i + 8, 1 << 20, 1 << 24, digest));
    }
    State state = new State(Map.of("set", segments), Map.of(), Map.of("note", new byte[] {0, -1}));
    Table table =
        new Table("t", (Shape.Struct) Codec.of(Row.class).shape(), 1, state.digest("set"));
    Version version =
        new Version(
            1,
            0,
            Instant.ofEpochSecond(1, 2),
            List.of("a"),
            "job",
            List.of(table),
            JsonNodeFactory.instance.objectNode().put("wall_s", 1.5));

    draft.commit(version, state, List.of());

    assertThat(other.head()).isEqualTo(version);
    assertThat(other.state(1).sets().equals(state.sets())).isTrue();
    assertThat(other.state(1).notes().get("note")).containsExactly(0, -1);
    assertThat(disk.files().get("logs/versions/0/1")).isLessThan(40_000 * 50);
  }

  @Test
  void loserOfARaceIsToldAndTidiesUp() {
    try (Draft loser = store.draft(store.head())) {
      State state = stateOf(loser);
      run(other);

      assertFails(
          ErrorCode.LOST_RACE,
          () -> loser.commit(after(loser.base(), List.of()), state, List.of()));
      assertThat(storage.list("state")).hasSize(2);
    }
    assertThat(storage.list("state")).hasSize(1);
  }

  @Test
  void openDraftOutlastsAnyCleanUpButMayNotNameAnothersFiles() {
    advance(store, "b", 3);
    Draft draft = store.draft(store.head());
    State state = stateOf(draft);
    Version next = after(draft.base(), List.of());

    openLater(disk).clean(1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> store.draft(draft.base()).commit(next, state, List.of()));
    draft.commit(next, state, List.of());
    assertThat(wordsOf(other, 4)).containsExactly("merged");
  }

  @Test
  void deposedServerCannotHideTheLatest() {
    advance(store, "b", 1);
    storage.askDeposedServer();
    advance(other, "c", 2);

    assertThat(store.peekHead()).isOne();
    assertThat(store.head().number()).isEqualTo(3);
    assertThat(store.peekAccepted()).isEqualTo(3);
  }

  @Test
  void pinHoldsBackCleanUpUntilItIsClosedOrRunsOut() {
    advance(store, "b", 10);
    Pin closed = other.kept().pin(2, Duration.ofHours(1));
    other.kept().pin(4, Duration.ofHours(1));

    assertThat(store.clean(3).oldestKept()).isEqualTo(2);
    assertThat(wordsOf(other, 2)).hasSize(2);
    closed.close();
    assertThat(store.clean(3).oldestKept()).isEqualTo(4);
    assertThat(openLater(disk).clean(3).versionsExpired()).isEqualTo(4);

    assertFails(ErrorCode.EXPIRED, () -> wordsOf(other, 4));
    assertFails(ErrorCode.EXPIRED, () -> other.kept().pin(7, Duration.ofHours(1)));
    assertThat(other.kept().history(5)).extracting(Version::number).containsExactly(10L, 9L, 8L);
    assertNoGarbage(store, disk);
  }

  @Test
  void aVersionFromAFastClockDoesNotStopExpiry() {
    publishHoursAgo(90, -48, 80, 0);

    assertThat(
            store.clean(RetentionOptions.of(new Retention(1, Duration.ofHours(10)))).oldestKept())
        .isEqualTo(3);
  }

  @Test
  void aVersionFromASlowClockIsAsYoungAsItsEntry(@TempDir Path folder) {
    store = Store.create(new LocalStorage(folder), 1);
    publishHoursAgo(90, 80, 70);

    assertThat(
            store
                .clean(RetentionOptions.of(new Retention(1, Duration.ofHours(10))))
                .versionsExpired())
        .isZero();
  }

  @Test
  void withoutAnyRuleAVersionOutlastsItsReplacementByAnHour() {
    publishHoursAgo(new int[52]);

    assertThat(store.clean(RetentionOptions.NONE).versionsExpired()).isZero();
    var counted = new RetentionOptions(OptionalInt.of(50), Optional.empty());
    assertThat(store.clean(counted).oldestKept()).isEqualTo(3);
    assertThat(openLater(disk).clean(RetentionOptions.NONE).oldestKept()).isEqualTo(5);

    advance(store, "c", 1);
    store.rememberRetention(new RetentionOptions(OptionalInt.of(48), Optional.empty()));
    assertThat(store.clean(RetentionOptions.NONE).oldestKept()).isEqualTo(6);
  }

  private void publishHoursAgo(int... ages) {
    Instant now = Instant.now();
    for (int hoursAgo : ages) {
      try (Draft draft = store.draft(store.head())) {
        Version next = Fixtures.after(draft.base(), List.of());
        Instant published = now.minus(Duration.ofHours(hoursAgo));
        draft.commit(
            new Version(next.number(), 0, published, List.of(), "", List.of(), next.report()),
            State.EMPTY,
            List.of());
      }
    }
  }

  @Test
  void aVersionsAgeCountsFromWhenItWasReplaced() {
    publishHoursAgo(90, 80, 3, 1, 0);

    assertThat(
            store.clean(RetentionOptions.of(new Retention(1, Duration.ofHours(10)))).oldestKept())
        .isEqualTo(2);
    assertThat(store.clean(RetentionOptions.of(new Retention(1, Duration.ofHours(2)))).oldestKept())
        .isEqualTo(3);
    assertThat(
            openLater(disk)
                .clean(RetentionOptions.of(new Retention(2, Duration.ofHours(2))))
                .oldestKept())
        .isEqualTo(4);
  }

  @Test
  void anyFlippedBitInAnEntryStopsLoudly() {
    advance(store, "b", 1);
    for (String entry : List.of("logs/versions/0/1", "logs/batches/0/1")) {
      for (int position = 0; position < disk.files().get(entry); position++) {
        Disk damaged = new Disk(position);
        advance(Store.create(damaged.connect(), 1), "b", 1);
        damaged.flipBit(entry, position % damaged.files().get(entry));
        Store reader = Store.open(damaged.connect());

        assertFails(
            ErrorCode.DAMAGED_FILE,
            () -> reader.batches(0, wordsOf(reader, reader.head().number()).size()));
      }
    }
  }

  @Test
  void fullDiskFailsTheWriteAndLeavesTheStoreIntact() {
    int failures = 0;
    List<String> acknowledged = new ArrayList<>();
    for (int room = 0; room < 3000; room += 50) {
      disk.leaveRoomFor(room);
      try {
        submit(store, "b" + room);
        acknowledged.add("b" + room);
        run(store);
      } catch (DeltaForgeException e) {
        assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        failures++;
      }
      assertThat(wordsOf(other, other.head().number())).hasSize((int) other.head().inputVersion());
    }
    assertThat(failures).isBetween(10, 59);
    assertThat(acknowledged)
        .as("some were accepted, but not run")
        .hasSizeGreaterThan(60 - failures);

    disk.leaveRoomFor(1 << 20);
    assertThat(wordsOf(other, run(store).number())).isEqualTo(acknowledged);
    store.clean(1);
    Fixtures.openLater(disk).clean(1);
    Fixtures.assertNoGarbage(store, disk);
  }

  @Test
  void cleanUpFreesADiskThatIsCompletelyFull() {
    advance(store, "b", 8);
    store.clean(8);
    disk.leaveRoomFor(0);

    assertThat(store.clean(1).oldestKept()).isEqualTo(8);

    Fixtures.assertNoGarbage(store, disk);
  }

  @Test
  void leasesThatAreClosedOnAFullDiskEndAndOthersHold() {
    advance(store, "a", 2);
    Pin closed = store.kept().pin(1, Duration.ofHours(1));
    Branch abandoned = store.branch(UUID.randomUUID().toString());
    advance(store, "b", 3);
    store.kept().pin(4, Duration.ofHours(1));
    store.clean(8);
    disk.leaveRoomFor(0);

    closed.close();
    abandoned.close();

    assertThat(Store.open(disk.connect()).clean(1).oldestKept()).isEqualTo(4);
  }

  @Test
  void openingAndCleaningCostNoMoreInOldAge() {
    long young = stepsOfATickAfter(64);

    assertThat(stepsOfATickAfter(2560)).isLessThanOrEqualTo(young + young / 4);
  }

  @Test
  void openingCostsTheSameAfterTenThousandVersionsAsAfterTen() {
    long young = stepsOfOpeningAt(10);

    // Opening reads the last epoch of 32 entries, so both stand at the same place in one.
    assertThat(stepsOfOpeningAt(10 + 313 * 32)).isEqualTo(young);
  }

  private long stepsOfOpeningAt(int version) {
    while (store.head().number() < version) {
      store.upload().accept(Fixtures.batch("b" + store.accepted()));
      run(store);
      if (store.accepted() % 100 == 0 || store.accepted() == version) {
        store.clean(48);
      }
    }
    // Clean-up's fences have taken slots too, so the batch log is padded to the same place.
    try (BatchLog batches = StoreLogs.open(storage).batches()) {
      while (batches.entries().lastKey() % 32 != version % 32) {
        batches.fenceUploads(batches.head().uploadFence() + 1);
      }
    }
    store.clean(48);
    FaultyStorage process = disk.connect();
    Store fresh = Store.open(process);
    fresh.state(fresh.head().number());
    assertThat(fresh.accepted()).isEqualTo(version);
    return process.faults().steps();
  }

  private long stepsOfATickAfter(int moreVersions) {
    for (int i = 0; i < moreVersions; i++) {
      store.upload().accept(Fixtures.batch("b" + store.accepted()));
      run(store);
      store.clean(8);
    }
    FaultyStorage process = disk.connect();
    Store fresh = Store.open(process);
    advance(fresh, "after" + moreVersions, 1);
    fresh.clean(8);
    assertThat(disk.files()).hasSizeLessThan(130);
    return process.faults().steps();
  }

  private State stateOf(Draft draft) {
    Segment merged = write(storage, draft.stateFolder() + "/merged", "merged");
    return new State(Map.of(Fixtures.WORDS, List.of(merged)), Map.of(), Map.of());
  }

  @Test
  void aPinThatWasTakenUnderAFastClockLastsOnlyItsLength() {
    advance(store, "a", 2);
    openLater(disk).kept().pin(1, Duration.ofHours(1));

    assertThat(store.clean(1).oldestKept()).isEqualTo(1);

    Clock inTwoHours = Clock.offset(Clock.systemUTC(), Duration.ofHours(2));
    assertThat(Store.open(disk.connect(), inTwoHours).clean(1).oldestKept()).isEqualTo(2);
  }

  @Test
  void aPinThatWasTakenUnderASlowClockLastsItsLength(@TempDir Path folder) {
    Store local = Store.create(new LocalStorage(folder), 1);
    advance(local, "a", 2);
    Clock slow = Clock.offset(Clock.systemUTC(), Duration.ofDays(-2));
    Pin pin = Store.open(new LocalStorage(folder), slow).kept().pin(1, Duration.ofHours(1));

    assertThat(local.clean(1).oldestKept()).isEqualTo(1);
    pin.renew(Duration.ofHours(1));
    assertThat(local.clean(1).oldestKept()).isEqualTo(1);

    Clock inTwoHours = Clock.offset(Clock.systemUTC(), Duration.ofHours(2));
    assertThat(Store.open(new LocalStorage(folder), inTwoHours).clean(1).oldestKept()).isEqualTo(2);
  }

  @Test
  void aCleanerWithASlowClockShortensNoPin(@TempDir Path folder) {
    Store local = Store.create(new LocalStorage(folder), 1);
    advance(local, "a", 2);
    local.kept().pin(1, Duration.ofHours(1));

    Clock slow = Clock.offset(Clock.systemUTC(), Duration.ofDays(-2));
    Store.open(new LocalStorage(folder), slow).clean(1);

    assertThat(local.clean(1).oldestKept()).isEqualTo(1);
  }

  /** Everything but the cleaner, which has the system's clock, is an hour earlier. */
  @Test
  void aCleanerWithAFastClockEndsNoPin(@TempDir Path folder) {
    Duration hour = Duration.ofHours(1);
    Storage local = new LocalStorage(folder);
    InvocationHandler earlier =
        (proxy, method, arguments) ->
            method.getName().equals("status")
                ? local
                    .status((String) arguments[0])
                    .map(
                        it ->
                            new FileStatus(
                                it.kind(),
                                it.bytes(),
                                it.id(),
                                it.modifiedNanos() - hour.toNanos()))
                : method.invoke(local, arguments);
    Storage storage = Intercepted.storage(earlier);
    advance(Store.create(local, 1), "a", 2);
    Store.open(storage, Clock.offset(Clock.systemUTC(), hour.negated()))
        .kept()
        .pin(1, Duration.ofMinutes(30));

    assertThat(Store.open(storage).clean(1).oldestKept()).isEqualTo(1);
    assertThat(Store.open(local).clean(1).oldestKept()).isEqualTo(2);
  }

  @Test
  void aCleanerThatSleptDoesNotShortenAPinFromMeanwhile() {
    advance(store, "a", 2);
    store.kept().pin(1, Duration.ofHours(1));
    var beganLongAgo = new AtomicBoolean();
    InstantSource time =
        () -> Instant.now().minus(Duration.ofHours(beganLongAgo.getAndSet(false) ? 2 : 0));
    Store sleeper = Store.open(disk.connect(), time.withZone(ZoneOffset.UTC));
    beganLongAgo.set(true);

    sleeper.clean(1);

    assertThat(store.clean(1).oldestKept()).isEqualTo(1);
  }
}
