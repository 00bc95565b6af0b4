package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.submit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.Revisions;
import dev.deltaforge.store.metadata.StoreLogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** To free room must need none. */
class FullDiskTest {
  @TempDir Path folder;
  private Store store;

  @BeforeEach
  void create() {
    store = Store.create(new LocalStorage(folder), 1);
    advance(store, "b", 3);
  }

  /** A file in its place stands for a disk without room for the folder, or another file system. */
  @Test
  void foldersGoThoughNothingCanBeMovedIntoTheTrash() throws IOException {
    Files.deleteIfExists(folder.resolve(".trash"));
    Files.createFile(folder.resolve(".trash"));

    store.clean(1);

    assertThat(folder.resolve("state").toFile().list()).hasSize(1);
    assertThat(folder.resolve("uploads")).isEmptyDirectory();
  }

  @Test
  void aReserveThatAnEarlierReleaseMadeSmallerGrows() throws IOException {
    Path reserve = Files.write(folder.resolve("logs/reserve"), new byte[1]);

    store.clean(1);

    assertThat(reserve).hasSize(256 << 10);
  }

  @Test
  void whatAKilledCleanUpLeftGoesThoughNothingElseIsDue() throws IOException {
    store.clean(1);
    List<Path> left =
        Stream.of(".trash/", "state/.trash-", "logs/upkeep/.trash-")
            .map(start -> folder.resolve(start + UUID.randomUUID()))
            .toList();
    for (Path doomed : left) {
      Files.createFile(Files.createDirectories(doomed).resolve("file"));
    }

    store.clean(1);

    assertThat(left).noneMatch(Files::exists);
  }

  @Test
  void theReserveHasInodesForACommitThatStartsAnEpoch() {
    store.clean(3);
    while (!Files.exists(folder.resolve("logs/upkeep/0/31"))) {
      store.kept().pin(3, Duration.ofHours(1));
    }

    assertThat(withoutInodes().clean(1).oldestKept()).isEqualTo(3);
  }

  @Test
  void anUpgradeWithoutInodesLeavesTheStoreAndItsReserveAsTheyWere() throws IOException {
    store.clean(3);
    advance(store, "c", 4);
    EarlierFormatsTest.giveFormat(8, folder.resolve("logs"));
    Store full = withoutInodes();

    assertThatThrownBy(() -> full.clean(1)).hasMessageContaining("the earlier release's `clean`");
    assertThat(StoreLogs.open(new LocalStorage(folder)).hasEarlierFormat()).isTrue();
    assertThat(folder.resolve("logs/reserve-3")).exists();
    assertThat(Store.open(new LocalStorage(folder)).clean(1).oldestKept()).isEqualTo(7);
  }

  @Test
  void aRestoredStoreHasAReserveBeforeItsFirstCleanUp(@TempDir Path copy) {
    store.backupTo(new LocalStorage(copy), unchecked -> {}, Optional.empty()).make();

    assertThat(copy.resolve("logs/reserve")).isNotEmptyFile();
  }

  @Test
  void aDeadRunsFilesGoThoughItsMarkerHasNoRoom() {
    store.clean(3);
    Draft dead = store.draft(store.head());
    dead.allowAbandoning();
    String file = Fixtures.write(store.storage(), dead.inputFolder() + "/words", "dead").file();

    withoutInodes().openDrafts().abandonAll();

    assertThat(folder.resolve(file)).doesNotExist();
  }

  @Test
  void anArchiveOfIdsThatDoesNotFitIsDeletedAndLeftForLater() {
    for (int i = 0; i < 33; i++) {
      submit(store, "more" + i);
    }
    Fixtures.run(store);
    Store cramped =
        hooked(
            (method, path) -> {
              if (method.equals("create") && path.startsWith("ids/")) {
                Fixtures.write(store.storage(), path, "half");
                throw new DiskFullException("Cannot write.", null);
              }
            });

    assertThat(cramped.clean(1).oldestKept()).isEqualTo(4);

    assertThat(folder.resolve("ids")).isEmptyDirectory();
    store.clean(1);
    assertThat(folder.resolve("ids")).isNotEmptyDirectory();
    assertThat(submit(store, "more0").duplicate()).isTrue();
  }

  @Test
  void aConsumerLetsGoOfAFullDiskEvenAfterACleanUpThatFreedNothing() throws IOException {
    store.consumers().save("mirror", 1, store.version(1).id(), null, Revisions.ALL_SEEN);
    store.clean(3);
    long most = bytes();
    Storage real = new LocalStorage(folder);
    Store full =
        Store.open(
            Intercepted.storage(
                (proxy, method, arguments) -> {
                  if (method.getName().equals("folders")) {
                    return Optional.of(proxy);
                  } else if (method.getName().matches("putIfAbsent|replace")
                      && bytes() + ((byte[]) arguments[1]).length > most) {
                    throw new DiskFullException("Cannot write.", null);
                  }
                  return method.invoke(real, arguments);
                }));
    assertThat(full.clean(1).oldestKept()).isEqualTo(1);
    Files.write(folder.resolve("what producers send"), new byte[(int) (most - bytes())]);

    assertThatCode(
            () -> full.consumers().save("mirror", 3, store.head().id(), null, Revisions.ALL_SEEN))
        .doesNotThrowAnyException();
    Files.write(folder.resolve("and send"), new byte[(int) (most - bytes())]);

    assertThat(full.clean(1).oldestKept()).isEqualTo(3);
  }

  @Test
  void aRepeatedRestoreThatFillsTheDiskLetsCleanUpIn(@TempDir Path other) {
    store
        .backupTo(new LocalStorage(other.resolve("backup")), unchecked -> {}, Optional.empty())
        .make();
    Store backup = Store.open(new LocalStorage(other.resolve("backup")));
    Path target = other.resolve("restored");
    backup.restoreTo(new LocalStorage(target), backup, copy -> {});

    assertThatThrownBy(
            () ->
                backup.restoreTo(
                    new LocalStorage(target),
                    backup,
                    copy -> {
                      throw new DiskFullException("Cannot write.", null);
                    }))
        .isInstanceOf(DiskFullException.class);

    assertThat(Store.open(new LocalStorage(target)).clean(1).oldestKept()).isEqualTo(3);
  }

  private long bytes() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }

  /** Opens the store on a disk that holds no more files and folders than it has now. */
  private Store withoutInodes() {
    long most = inodes();
    return hooked(
        (method, path) -> {
          if (method.matches("create|makeFolder|putIfAbsent") && inodes() >= most) {
            throw new DiskFullException("Cannot write.", null);
          }
        });
  }

  private long inodes() {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.count();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Store hooked(BiConsumer<String, String> before) {
    Storage real = new LocalStorage(folder);
    return Store.open(
        Intercepted.storage(
            (proxy, method, arguments) -> {
              before.accept(method.getName(), arguments == null ? "" : "" + arguments[0]);
              try {
                return method.invoke(real, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
