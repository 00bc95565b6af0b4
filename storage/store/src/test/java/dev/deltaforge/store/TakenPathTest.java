package dev.deltaforge.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TakenPathTest {
  /** After 31 entries, the next one begins an epoch. */
  @ParameterizedTest
  @CsvSource({"2, logs/batches/0/3", "2, logs/batches/0/.won-", "31, logs/batches/0/."})
  void aWriterThatSleptInACommitAddsNothingToTheStoreThatTookItsPath(
      int entries, String sleepsBefore, @TempDir Path folder) {
    var parent = new LocalStorage(folder);
    var disk = new LocalStorage(folder.resolve("store"));
    try (Store store = Store.create(disk, 2)) {
      store.restoreTo(new LocalStorage(folder.resolve("copy")), store, copy -> {});
      for (int i = 0; i < entries; i++) {
        acceptEmpty(store, "early" + i);
      }
    }
    FolderStorage sleeping =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (method.getName().matches("putIfAbsent|makeFolder")
                  && arguments[0].toString().startsWith(sleepsBefore)
                  && Files.exists(folder.resolve("copy"))) {
                parent.move("store", "old");
                parent.move("copy", "store");
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });

    try (Store sleeper = Store.open(sleeping)) {
      assertThatThrownBy(
              () -> {
                acceptEmpty(sleeper, "slow");
                acceptEmpty(sleeper, "next");
              })
          .isInstanceOf(DeltaForgeException.class);
    }

    assertThat(disk.list("logs/batches")).containsExactly("0");
    assertThat(disk.list("logs/batches/0"))
        .filteredOn(it -> !it.startsWith(".32-"))
        .as("all but an empty staged epoch")
        .containsExactly("0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"state/", "logs/versions/"})
  void aCleanUpThatSleptDeletesNothingInTheStoreThatTookItsPath(
      String where, @TempDir Path folder) {
    var parent = new LocalStorage(folder);
    var disk = new LocalStorage(folder.resolve("store"));
    List<Path> victims = new ArrayList<>();
    FolderStorage sleeping =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (method.getName().equals("delete") && arguments[0].toString().contains(where)) {
                Runnable sleep =
                    () -> {
                      if (Files.exists(folder.resolve("copy"))) {
                        parent.move("store", "old");
                        parent.move("copy", "store");
                        ((Collection<?>) arguments[0])
                            .stream()
                                .map(it -> folder.resolve("store/" + it))
                                .filter(Files::exists)
                                .forEach(victims::add);
                      }
                    };
                // It sleeps after its last check.
                if (arguments[arguments.length - 1] instanceof Runnable check) {
                  arguments[1] =
                      (Runnable)
                          () -> {
                            check.run();
                            sleep.run();
                          };
                } else {
                  sleep.run();
                }
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
    try (Store store = Store.create(disk, 2)) {
      Fixtures.submit(store, "first");
      Fixtures.runWithTable(store);
      Fixtures.advance(store, "b", 40);
      store.restoreTo(new LocalStorage(folder.resolve("copy")), store, copy -> {});
    }

    try (Store sleeper = Store.open(sleeping)) {
      assertThatThrownBy(
              () -> {
                sleeper.clean(1);
                sleeper.identityGuard().check();
              })
          .isInstanceOf(DeltaForgeException.class);
    }

    assertThat(victims).isNotEmpty().allMatch(Files::exists);
  }

  private static void acceptEmpty(Store store, String id) {
    try (Upload upload = store.upload()) {
      upload.accept(new Batch(id, "pages", "", false, Instant.now(), List.of()));
    }
  }

  @Test
  void aCleanUpThatWakesBesideAnUnfinishedCopyDeletesNothingInIt(@TempDir Path folder) {
    var parent = new LocalStorage(folder);
    var disk = new LocalStorage(folder.resolve("store"));
    try (Store sleeper = Store.create(disk, 2)) {
      Fixtures.submit(sleeper, "first");
      Fixtures.runWithTable(sleeper);
      sleeper.copyTo(new LocalStorage(folder.resolve("copy")));
      parent.move("store", "old");
      parent.move("copy/logs", "copy/.new-logs");
      parent.move("copy", "store");

      assertThatThrownBy(() -> disk.delete(List.of("state"), sleeper.identityGuard()::check))
          .hasMessageContaining("is gone");
    }

    assertThat(disk.list("state")).isNotEmpty();
  }

  @Test
  void aRestoreThatSleptLeavesTheLogsOfAnOpenedStore(@TempDir Path folder) {
    var target = new LocalStorage(folder.resolve("copy"));
    FolderStorage sleeping =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              Object result;
              try {
                result = method.invoke(target, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
              if (method.getName().equals("move") && arguments[1].equals(".next-logs")) {
                try (Store opened = Store.open(target)) {
                  opened.succession().stopFollowing();
                  opened.deploy(new byte[] {2});
                }
              }
              return result;
            });
    try (Store backup = Store.create(new LocalStorage(folder.resolve("store")), 2)) {
      backup.deploy(new byte[] {1});
      backup.restoreTo(target, backup, copy -> {});

      assertThatThrownBy(() -> backup.restoreTo(sleeping, backup, copy -> {}))
          .hasMessageContaining("has overtaken this one");
    }
    try (Store opened = Store.open(target)) {
      assertThat(opened.deployment().orElseThrow()).containsExactly(2);
    }
  }

  @Test
  void aRestoreThatWasRevokedLeavesNoLogsThatCouldTakeOver(@TempDir Path folder) {
    var target = new LocalStorage(folder.resolve("copy"));
    try (Store backup = Store.create(new LocalStorage(folder.resolve("store")), 2)) {
      backup.restoreTo(target, backup, copy -> {});

      assertThatThrownBy(
              () ->
                  backup.restoreTo(
                      target,
                      backup,
                      copy -> {
                        try (Store opened = Store.open(target)) {
                          opened.succession().stopFollowing();
                        }
                      }))
          .hasMessageContaining("has overtaken this one");
    }

    assertThat(target.list("")).doesNotContain(".next-logs");
  }

  /** A tool such as {@code distcp} copies a staged entry that has only been begun. */
  @Test
  void aWriterThatSleptLeavesNoBegunEntryInAForeignCopy(@TempDir Path folder) {
    var parent = new LocalStorage(folder);
    var disk = new LocalStorage(folder.resolve("store"));
    try (Store store = Store.create(disk, 2)) {
      store.restoreTo(new LocalStorage(folder.resolve("copy")), store, copy -> {});
    }
    FolderStorage sleeping =
        Intercepted.storage(
            (proxy, method, arguments) -> {
              if (method.getName().equals("putIfAbsent")
                  && arguments[0].equals("logs/batches/0/1")) {
                parent.move("store", "old");
                parent.move("copy", "store");
                return disk.putIfAbsent(
                    "logs/batches/0/1", Arrays.copyOf((byte[]) arguments[1], 4));
              }
              try {
                return method.invoke(disk, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });

    try (Store sleeper = Store.open(sleeping)) {
      assertThatThrownBy(() -> acceptEmpty(sleeper, "slow"))
          .isInstanceOf(DeltaForgeException.class);
    }

    try (Store copy = Store.open(disk)) {
      acceptEmpty(copy, "own");
      assertThat(copy.accepted()).isOne();
    }
  }

  @Test
  void aLogThatFindsAnotherStoreAtItsPathStopsTheWholeStore(@TempDir Path folder)
      throws IOException {
    Path path = folder.resolve("store");
    Store.create(new LocalStorage(path), 2).close();
    try (Store sleeper = Store.open(new LocalStorage(path))) {
      sleeper.deploy(new byte[] {1});
      sleeper.restoreTo(new LocalStorage(folder.resolve("copy")), sleeper, copy -> {});
      Files.move(path, folder.resolve("old"));
      Files.move(folder.resolve("copy"), path);

      assertThatThrownBy(() -> sleeper.deploy(new byte[] {2}))
          .hasMessageContaining("has stopped using " + path);
      assertThat(sleeper.identityGuard().isStopped()).isTrue();
    }
    try (Store other = Store.open(new LocalStorage(path))) {
      assertThat(other.deployment().orElseThrow()).containsExactly(1);
    }
  }
}
