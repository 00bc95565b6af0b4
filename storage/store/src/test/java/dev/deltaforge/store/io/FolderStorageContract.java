package dev.deltaforge.store.io;

import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.zset.io.NewFile;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a {@link FolderStorage} must do besides. */
public abstract class FolderStorageContract extends StorageContract {
  private FolderStorage storage;

  @BeforeEach
  void takeAsFolders() {
    storage = storage().folders().orElseThrow();
  }

  @Test
  void onlyAnEmptyFolderIsDeletedIfEmpty() {
    storage.makeFolder("b");
    storage.putIfAbsent("a/file", BYTES);

    List.of("a", "b", "missing").forEach(storage::deleteIfEmpty);

    assertThat(storage.status("b")).isEmpty();
    assertThat(storage.status("a").map(FileStatus::kind)).contains(FileStatus.Kind.FOLDER);
    assertThat(storage.status("a/file").map(FileStatus::bytes)).contains(3L);
  }

  @Test
  void aConditionalPutGetsIntoNoFolderThatHasTakenThePath() {
    storage.putIfAbsent("a/known", BYTES);
    long stamp = storage.lastingStamp("a/known").orElseThrow();
    assertThat(storage.putIfAbsent("a/file", BYTES, "a/known", stamp)).isTrue();

    storage.move("a", "old");
    storage.makeFolder("a");
    assertThat(storage.putIfAbsent("a/file", BYTES, "a/known", stamp)).isFalse();
    storage.putIfAbsent("a/known", BYTES);

    assertThat(storage.putIfAbsent("a/file", new byte[0], "a/known", stamp)).isFalse();
    assertThat(storage.size("a/file")).isEmpty();
  }

  @Test
  void aFilesStatusSurvivesRenames() {
    storage.putIfAbsent("a/file", BYTES);
    FileStatus before = storage.status("a/file").orElseThrow();

    storage.move("a/file", "a/renamed");
    storage.move("a", "b");

    assertThat(storage.status("b/renamed")).contains(before);
  }

  @Test
  void neverBringsBackAFolder() {
    storage.putIfAbsent("a/file", BYTES);
    storage.makeFolder("b");
    try (NewFile late = storage.create("a/late")) {
      storage.delete(List.of("a", "never/there"));

      assertFails(ErrorCode.UNAVAILABLE, late::finish);
    }
    assertThat(storage.putIfAbsent("a/file", BYTES)).isFalse();
    assertThat(storage.makeFolder("a/inner")).isFalse();
    assertThat(storage.move("a", "c")).isFalse();
    assertFails(ErrorCode.UNAVAILABLE, () -> writeEmpty("a/other"));
    assertThat(storage.list("")).doesNotContain("a", "c").contains("b");
  }

  @Test
  void movesAFolderOnlyToAFreeName() {
    storage.putIfAbsent("a/first", BYTES);
    storage.makeFolder("b");
    storage.putIfAbsent("b/second", BYTES);

    assertThat(storage.move("b", "a")).isFalse();
    assertThat(storage.move("b", "c")).isTrue();
    assertThat(storage.list("a")).containsExactly("first");
    assertThat(storage.list("c")).containsExactly("second");
    assertThat(storage.list("")).doesNotContain("b");
  }
}
