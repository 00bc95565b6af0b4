package dev.deltaforge.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store on a machine's own disk, whose one clock also dates the files. */
class ClockSetbackTest {
  /** It lies ahead, so that a file which is not dated yet decides nothing. */
  private static final Instant BOOT = Instant.now().plus(Duration.ofDays(10));

  private static final Instant SLOW = BOOT.minus(Duration.ofDays(2));
  private static final Instant RIGHT = BOOT.plusSeconds(300);
  private static final Duration HOUR = Duration.ofHours(1);

  @TempDir Path folder;
  private final Set<Path> dated = new HashSet<>();

  @BeforeEach
  void create() throws IOException {
    Store.create(new LocalStorage(folder), 1).close();
    publish(BOOT, 2);
    at(BOOT, store -> store.clean(100));
  }

  @Test
  void aPinFromBeforeASlowClockLastsItsLength() throws IOException {
    at(BOOT, store -> store.kept().pin(1, HOUR));
    for (int i = 0; i < 3; i++) {
      publish(SLOW, 1);
      assertOldest(SLOW, Duration.ZERO, 1);
    }

    assertOldest(RIGHT, Duration.ZERO, 1);
    assertOldest(RIGHT.plus(HOUR).plusSeconds(1), Duration.ZERO, 5);
  }

  @Test
  void aPinOutlastsASlowClockThatNoVersionShows() throws IOException {
    Instant later = BOOT.plus(Duration.ofDays(3));
    at(later, store -> store.kept().pin(1, HOUR));
    Instant slow = later.minus(Duration.ofDays(2));
    at(slow, store -> store.kept().pin(2, HOUR));
    assertOldest(slow, Duration.ZERO, 1);

    assertOldest(later.plusSeconds(300), Duration.ZERO, 1);
    assertOldest(later.plus(HOUR).plusSeconds(1), Duration.ZERO, 2);
  }

  @Test
  void aPinThatASlowClockDatedLastsItsLength() throws IOException {
    at(SLOW, store -> store.kept().pin(1, HOUR));

    assertOldest(RIGHT, Duration.ZERO, 1);
    assertOldest(RIGHT.plus(HOUR).plusSeconds(1), Duration.ZERO, 2);
  }

  @Test
  void aLaterEntryDoesNotHideThatASlowClockDatedAPin() throws IOException {
    at(SLOW, store -> store.kept().pin(1, HOUR));
    at(RIGHT, store -> store.kept().pin(2, HOUR));

    assertOldest(RIGHT, Duration.ZERO, 1);
    assertOldest(RIGHT.plus(HOUR).plusSeconds(1), Duration.ZERO, 2);
  }

  @Test
  void versionsThatASlowClockDatedAgeFromWhenItWasPutRight() throws IOException {
    publish(SLOW, 2);
    Instant later = SLOW.plus(Duration.ofHours(2));
    publish(later, 2);
    assertOldest(later, HOUR, 4);

    assertOldest(RIGHT, HOUR, 4);
    assertOldest(RIGHT.plus(HOUR).plusSeconds(1), HOUR, 6);
  }

  @Test
  void aConsumerKeepsTheChangesThatASlowClockDated() throws IOException {
    at(
        BOOT,
        store ->
            store.consumers().save("index", 2, store.version(2).id(), null, Revisions.NONE_SEEN));
    publish(SLOW, 3);
    assertOldest(SLOW, Duration.ZERO, 2);

    assertOldest(RIGHT, Duration.ZERO, 2);
    assertOldest(RIGHT.plus(Duration.ofHours(25)), Duration.ZERO, 5);
  }

  @Test
  void aSecondBootWithASlowClockDoesNotHideTheFirst() throws IOException {
    at(
        BOOT,
        store ->
            store.consumers().save("index", 2, store.version(2).id(), null, Revisions.NONE_SEEN));
    for (Instant now : List.of(SLOW, SLOW.plus(HOUR), SLOW, SLOW.plus(HOUR).plus(HOUR))) {
      publish(now, 1);
      assertOldest(now, Duration.ZERO, 2);
    }

    assertOldest(RIGHT, Duration.ZERO, 2);
  }

  private void assertOldest(Instant now, Duration age, long expected) throws IOException {
    var options = RetentionOptions.of(new Retention(1, age));
    at(now, store -> assertThat(store.clean(options).oldestKept()).isEqualTo(expected));
  }

  private void publish(Instant now, int versions) throws IOException {
    for (int i = 0; i < versions; i++) {
      at(
          now,
          store -> {
            try (Draft draft = store.draft(store.head())) {
              Version next = Fixtures.after(draft.base(), List.of());
              draft.commit(
                  new Version(next.number(), 0, now, List.of(), "", List.of(), next.report()),
                  State.EMPTY,
                  List.of());
            }
          });
    }
  }

  private void at(Instant now, Consumer<Store> work) throws IOException {
    try (Store store = Store.open(new LocalStorage(folder), Clock.fixed(now, ZoneOffset.UTC))) {
      work.accept(store);
    }
    try (Stream<Path> files = Files.walk(folder.resolve("logs"))) {
      for (Path file :
          files
              .filter(it -> it.toString().matches(".*/(versions|retention)/[0-9]+/[0-9]+"))
              .filter(dated::add)
              .toList()) {
        Files.setLastModifiedTime(file, FileTime.from(now));
      }
    }
  }
}
