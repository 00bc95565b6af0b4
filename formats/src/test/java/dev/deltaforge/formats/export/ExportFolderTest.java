package dev.deltaforge.formats.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFolderTest {
  private static final List<String> TABLES = List.of("a", "b");

  @TempDir Path folder;

  @Test
  void anExportThatSleepsAtAnyStepOfItsEndLeavesItsSuccessorsAlone() {
    AtomicBoolean struck = new AtomicBoolean(true);
    for (int step = 1; struck.getAndSet(false); step++) {
      Path out = folder.resolve("out" + step);
      export(out, 1, TABLES);
      Hook hook = new Hook();
      try (ExportFolder sleeper =
          new ExportFolder(hook.on(out), tablesOf(2), Format.JSONL, TABLES, TABLES)) {
        Set<String> files = write(out, sleeper.begin(), TABLES);
        hook.at(
            step,
            () -> {
              struck.set(true);
              export(out, 3, TABLES);
            });
        sleeper.publish(files);
      } catch (DeltaForgeException e) {
        assertThat(e.code()).as(e.getMessage()).isEqualTo(ErrorCode.LOST_RACE);
      }
      assertHolds(out, struck.get() ? 3 : 2);
    }
  }

  @Test
  void anExportIsWholeOrRefusedWhereverARivalPausesInItsBeginning() {
    AtomicBoolean struck = new AtomicBoolean(true);
    for (int step = 1; struck.getAndSet(false); step++) {
      Path out = folder.resolve("out" + step);
      export(out, 1, TABLES);
      Hook hook = new Hook();
      try (ExportFolder first =
              new ExportFolder(out.toString(), tablesOf(2), Format.JSONL, TABLES, TABLES);
          ExportFolder rival =
              new ExportFolder(hook.on(out), tablesOf(3), Format.JSONL, TABLES, TABLES)) {
        Set<String> files = write(out, first.begin(), TABLES);
        hook.at(
            step,
            () -> {
              struck.set(true);
              assertHolds(out, publishes(first, files) ? 2 : 1);
            });
        rival.begin();
        hook.at(-1, () -> {});
      }
    }
  }

  @Test
  void anExportThatFailsAtAnyStepOfItsEndLeavesTheEarlierOne() {
    for (int step = 1; ; step++) {
      Path out = folder.resolve("out" + step);
      export(out, 1, TABLES);
      Hook hook = new Hook();
      boolean published;
      try (ExportFolder next =
          new ExportFolder(hook.on(out), tablesOf(2), Format.JSONL, TABLES, TABLES)) {
        Set<String> files = write(out, next.begin(), TABLES);
        hook.at(
            step,
            () -> {
              throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The disk failed.");
            });
        published = publishes(next, files);
        hook.at(-1, () -> {});
      }
      assertHolds(out, published ? 2 : 1);
      if (published) {
        return;
      }
    }
  }

  @Test
  void aTableThatTheVersionNoLongerHasIsNotLeftBesideIt() {
    export(folder, 1, TABLES);

    assertThatThrownBy(() -> export(folder, 2, List.of("a", "c")))
        .hasMessageContaining("'b' is of version 1");

    assertHolds(folder, 1);
  }

  @Test
  void aFileThatOnlyLooksExportedIsNotDeleted() throws IOException {
    export(folder, 1, TABLES);
    export(folder, 2, TABLES);
    assertThat(folder.toFile().list())
        .filteredOn(name -> name.startsWith(ExportManifests.PREFIX))
        .hasSameSizeAs(TABLES);
    String exported = folder.resolve("a").toFile().list()[0];
    Path converted =
        Files.writeString(
            folder.resolve("a/" + exported.replace(".jsonl", ".parquet")), "own work");

    assertThatThrownBy(() -> export(folder, 3, TABLES))
        .hasMessageContaining(".parquet is no export's file");

    assertThat(converted).hasContent("own work");
  }

  @Test
  void anInputDoesNotReplaceTheTableOfItsName(@TempDir Path out) {
    export(out, 1, TABLES);

    assertThatThrownBy(() -> export(out, new ExportOrigin(2, "id2", "input"), TABLES))
        .hasMessageContaining("which the input of that name would replace");
    assertHolds(out, 1);
  }

  @Test
  void twoVersionsOfOneNumberAreNotMixed(@TempDir Path out) {
    export(out, 1, TABLES);
    var rebuilt = new ExportOrigin(1, "another", "table");

    assertThatThrownBy(() -> export(out, rebuilt, TABLES.subList(0, 1)))
        .hasMessageContaining("another store's version 1");

    export(out, rebuilt, TABLES);
    export(out, rebuilt, TABLES.subList(0, 1));
    assertHolds(out, 1);
  }

  private static ExportOrigin tablesOf(long version) {
    return new ExportOrigin(version, "id" + version, "table");
  }

  private static boolean publishes(ExportFolder export, Set<String> files) {
    try {
      export.publish(files);
      return true;
    } catch (DeltaForgeException e) {
      return false;
    }
  }

  private static void export(Path out, long version, List<String> tables) {
    export(out, tablesOf(version), tables);
  }

  private static void export(Path out, ExportOrigin origin, List<String> tables) {
    try (var export = new ExportFolder(out.toString(), origin, Format.JSONL, tables, tables)) {
      export.publish(write(out, export.begin(), tables));
    }
  }

  private static Set<String> write(Path out, Staging staging, List<String> tables) {
    Set<String> files = new HashSet<>();
    tables.forEach(it -> files.addAll(List.of(staging.newFile(it, 0), staging.newFile(it, 1))));
    files.forEach(file -> Storage.at(out.toString()).putIfAbsent(file, new byte[1]));
    return files;
  }

  private static void assertHolds(Path out, long version) {
    for (String table : TABLES) {
      assertThat(Storage.at(out.toString()).list(table))
          .as("%s/%s", out, table)
          .hasSize(2)
          .allMatch(file -> Staging.versionOf(file) == version);
    }
  }

  /** Does something just before a chosen call to a storage. */
  private static final class Hook {
    private final AtomicInteger left = new AtomicInteger(-1);
    private Runnable action;

    void at(int step, Runnable next) {
      left.set(step);
      action = next;
    }

    Storage on(Path out) {
      Storage real = Storage.at(out.toString());
      return Intercepted.storage(
          (proxy, method, arguments) -> {
            if (left.decrementAndGet() == 0) {
              action.run();
            }
            try {
              return method.invoke(real, arguments);
            } catch (InvocationTargetException e) {
              throw e.getCause();
            }
          });
    }
  }
}
