package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.INPUT;
import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.assertNoGarbage;
import static dev.deltaforge.store.Fixtures.batch;
import static dev.deltaforge.store.Fixtures.openLater;
import static dev.deltaforge.store.Fixtures.part;
import static dev.deltaforge.store.Fixtures.run;
import static dev.deltaforge.store.Fixtures.snapshot;
import static dev.deltaforge.store.Fixtures.submit;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static dev.deltaforge.store.io.StorageContract.atOnce;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class AcceptTest extends OnAnyDisk {
  private final Disk disk = newDisk(1);
  private final FaultyStorage storage = disk.connect();
  private final Store store = Store.create(storage, 1);
  private final Store other = Store.open(disk.connect());

  @Test
  void twelveHundredWritersOnThreeServersEachGetOnePlace() {
    List<Store> servers = List.of(store, other, Store.open(disk.connect()));

    List<Accepted> answers = atOnce(1200, i -> submit(servers.get(i % 3), "b" + i % 1000));

    List<Batch> order = store.batches(0, store.accepted());
    assertThat(order).hasSize(1000);
    for (int i = 0; i < answers.size(); i++) {
      assertThat(order.get((int) answers.get(i).inputVersion() - 1).id()).isEqualTo("b" + i % 1000);
    }
    assertThat(answers).filteredOn(Accepted::duplicate).hasSize(200);
    assertThat(storage.list("uploads")).hasSize(1000);
  }

  @Test
  void aReadersLeaseKeepsOnlyTheBatchesAfterItsVersion() {
    submit(store, "published");
    run(store);
    submit(store, "pending");

    try (PendingReader reader = new PendingReader(other)) {
      reader.lease();
      run(store);
      store.clean(1);
      assertThat(storage.list("uploads")).hasSize(1);
    }

    store.clean(1);
    assertThat(storage.list("uploads")).isEmpty();
  }

  @Test
  void aReaderIsChargedForThePendingBatchesWhileItHoldsThem() {
    submit(store, "a");
    submit(store, "b");
    Semaphore budget = new Semaphore(3);

    try (PendingReader reader = new PendingReader(store, budget)) {
      int left = reader.read((head, pending) -> budget.availablePermits());
      assertThat(left).isOne();
    }

    assertThat(budget.availablePermits()).isEqualTo(3);
  }

  @Test
  void idsAreRememberedAfterTheirEntriesAreGone() {
    for (int i = 0; i < 700; i++) {
      submit(store, "b" + i);
      if (i % 50 == 49) {
        run(store);
        store.clean(1);
        assertThat(submit(other, "b" + i / 2)).isEqualTo(new Accepted(i / 2 + 1, true));
      }
    }

    Store fresh = Store.open(disk.connect());
    for (int i = 0; i < 700; i++) {
      assertThat(submit(fresh, "b" + i)).isEqualTo(new Accepted(i + 1, true));
    }
    assertThat(storage.list(StoreLogs.open(storage).home() + "/batches")).hasSize(1);
    assertThat(storage.list("ids")).hasSizeBetween(1, 2);
    assertFails(ErrorCode.EXPIRED, () -> fresh.batches(0, 1));
    assertFails(
        ErrorCode.ID_REUSED,
        () ->
            fresh.upload().accept(new Batch("b7", INPUT, "new", false, Instant.EPOCH, List.of())));
  }

  @Test
  void damagedIdsStopAcceptanceRatherThanDoubleABatch() {
    advance(store, "b", 40);
    store.clean(1);
    disk.flipBit("ids/" + storage.list("ids").get(0), 20);

    assertFails(ErrorCode.DAMAGED_FILE, () -> submit(Store.open(disk.connect()), "b1"));
  }

  @Test
  void writerWhoseReplyIsLostFindsThatItWon() {
    storage.faults().loseReplies(1);

    assertThat(submit(store, "b")).isEqualTo(new Accepted(1, false));
    assertThat(run(store).number()).isOne();
    // Two entries and a witness. In a bucket the run also tries twice to mark the original.
    assertThat(storage.faults().struck()).isEqualTo(storage.folders().isPresent() ? 3 : 5);
  }

  @Test
  void commitThatLandsAfterItsWriterGaveUpStillHasItsFiles() {
    storage.faults().delayCommits(1);
    assertFails(ErrorCode.UNAVAILABLE, () -> submit(store, "late"));
    other.clean(1);

    disk.deliverLateRequests();

    assertThat(wordsOf(other, run(other).number())).containsExactly("late");
  }

  @Test
  void abandonedUploadIsDeletedAndCanNeverBeAccepted() {
    Upload slow = store.upload();
    Batch batch = batch("slow", part(store, slow, "slow"));
    other.clean(1);
    assertThat(storage.list("uploads")).hasSize(1);

    openLater(disk).clean(1);

    assertNoGarbage(store, disk);
    assertFails(ErrorCode.UNAVAILABLE, () -> slow.accept(batch));
    assertThat(submit(store, "slow")).isEqualTo(new Accepted(1, false));
  }

  @Test
  void stagedUploadsAreAdoptedOnceByAnyProcess() {
    Part[] parts = {stage(store, "one"), stage(other, "two")};

    assertThat(other.upload().accept(batch("b", parts))).isEqualTo(new Accepted(1, false));
    openLater(disk).clean(1);
    assertFails(ErrorCode.UNAVAILABLE, () -> store.upload().accept(batch("thief", parts)));
    assertThat(wordsOf(store, run(store).number())).containsExactly("one", "two");
    store.clean(1);
    assertNoGarbage(store, disk);
    assertFails(ErrorCode.UNAVAILABLE, () -> store.upload().accept(batch("thief", parts)));

    for (int i = 0; i < 40; i++) {
      store.upload().accept(batch("empty" + i));
    }
    run(store);
    store.clean(1);
    assertFails(ErrorCode.UNAVAILABLE, () -> store.upload().accept(batch("thief", parts)));
    assertThat(store.upload().accept(batch("b", parts))).isEqualTo(new Accepted(1, true));
  }

  @Test
  void snapshotIsFreedOncePublishedAndLendsNothing() {
    Upload first = store.upload();
    Part part = part(store, first, "one");
    first.accept(snapshot("first", part));
    openLater(disk).clean(1);

    assertFails(ErrorCode.UNAVAILABLE, () -> other.upload().accept(snapshot("second", part)));
    assertThat(wordsOf(store, run(store).number())).containsExactly("one");
    store.clean(1);
    assertNoGarbage(store, disk);
  }

  @Test
  void partAdoptsTheUploadOfTheOriginalFileThatHoldsItsBodies() {
    Upload staged = store.upload();
    storage.prepare(staged.folder() + "/crawl");
    Part.Original original = new Part.Original(staged.folder() + "/crawl/pages.jsonl", 0, 1);
    storage.putIfAbsent(original.file(), new byte[1]);
    Upload own = store.upload();
    Part plain = part(store, own, "one");
    own.accept(batch("b", new Part(plain.index(), plain.bodies(), 1, original, null, null)));

    openLater(disk).clean(1);

    assertThat(disk.files()).containsKey(original.file());
  }

  @Test
  void batchOfFiftyThousandPartsComesBackWhole() {
    Upload upload = store.upload();
    Batch batch =
        batch("build", Collections.nCopies(50_000, part(store, upload, "x")).toArray(Part[]::new));

    upload.accept(batch);

    assertThat(other.batches(0, 1).get(0).equals(batch)).isTrue();
  }

  private static Part stage(Store on, String word) {
    try (Upload upload = on.upload()) {
      upload.keep();
      return part(on, upload, word);
    }
  }
}
