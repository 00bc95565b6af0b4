package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.VersionHighWaterMark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot is played by a copy without a mark, which is no more noticed than a snapshot is. */
class RolledBackDiskTest {
  @TempDir Path folder;
  @TempDir Path notes;

  @BeforeEach
  void publishOneVersion() {
    VersionHighWaterMark.keepIn(notes);
    advance(Store.create(new LocalStorage(folder.resolve("store")), 1), "monday", 1);
  }

  @AfterEach
  void keepNoNotes() {
    VersionHighWaterMark.keepIn(null);
  }

  @Test
  void noNumberIsUsedAgainHoweverOftenTheDiskIsRolledBack() throws Exception {
    shell("cp -a store snapshot && rm snapshot/logs/original-*");
    long highest = publish("store", "tuesday");

    for (int i = 0; i < 2; i++) {
      shell("rm -r store && cp -a snapshot store");
      long first = publish("store", "other");

      long lost = highest;
      assertThat(first).isGreaterThan(lost);
      assertFails(ErrorCode.EXPIRED, () -> open("store").version(lost));
      highest = publish("store", "more");
      assertThat(highest).isEqualTo(first + 1);
    }
    assertThat(notes.toFile().list()).hasSize(1);
  }

  @Test
  void aSoundStoreCountsOnBesideItsCopyAndInAnotherStoresPlace() throws Exception {
    Store server = open("store");
    advance(server, "tuesday", 1);
    shell("cp -a store copy");
    publish("copy", "trial");
    assertThat(publish("store", "wednesday")).isEqualTo(3);
    advance(server, "thursday", 1);
    assertThat(publish("store", "friday")).isEqualTo(5);

    shell("rm -r store");
    Store.create(new LocalStorage(folder.resolve("store")), 1).close();
    assertThat(publish("store", "monday")).isEqualTo(1);
  }

  @Test
  void aStoreCountsOnAfterItsBackupWasTriedInItsPlace() throws Exception {
    shell("mv store aside");
    open("aside").copyTo(new LocalStorage(folder.resolve("store")));
    publish("store", "trial");
    shell("rm -r store && mv aside store");

    assertThat(publish("store", "tuesday")).isEqualTo(2);
  }

  @Test
  void aRestoredStoreUsesNoNumberAgainEither() throws Exception {
    shell("mv store aside");
    open("aside").copyTo(new LocalStorage(folder.resolve("store")));
    publish("store", "tuesday");
    shell("cp -a store snapshot && rm snapshot/logs/original-*");
    long lost = publish("store", "wednesday");
    shell("rm -r store && cp -a snapshot store");

    assertThat(publish("store", "other")).isGreaterThan(lost);
  }

  @Test
  void norDoesOneWhoseClockLeadsItToTheNumbersOfAnEarlierRestore() throws Exception {
    Clock stopped = Clock.fixed(Instant.EPOCH, ZoneOffset.UTC);
    shell("mv store aside");
    Store original = Store.open(new LocalStorage(folder.resolve("aside")), stopped);
    original.copyTo(new LocalStorage(folder.resolve("store")));
    publish("store", "tuesday");
    long lost = publish("store", "wednesday");
    shell("rm -r store");
    advance(original, "thursday", 1);
    original.copyTo(new LocalStorage(folder.resolve("store")));

    assertThat(publish("store", "other")).isGreaterThan(lost);
  }

  @Test
  void aStoreNeedsNoPlaceForNotes() throws Exception {
    VersionHighWaterMark.keepIn(Files.createFile(notes.resolve("file")));

    assertThat(publish("store", "tuesday")).isEqualTo(2);
  }

  private long publish(String store, String word) {
    advance(open(store), word, 1);
    return open(store).head().number();
  }

  private Store open(String store) {
    return Store.open(new LocalStorage(folder.resolve(store)));
  }

  private void shell(String command) throws Exception {
    assertThat(new ProcessBuilder("sh", "-c", command).directory(folder.toFile()).start().waitFor())
        .isZero();
  }
}
