package dev.deltaforge.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Privacy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivacyTest {
  @TempDir Path folder;

  @Test
  void newStoresAndBackupsArePrivate() throws IOException {
    Files.setAttribute(Files.createDirectory(folder.resolve("copy")), "unix:mode", 0775);
    try (Store store = Store.create(at("store"), 1)) {
      store.copyTo(at("copy"), copy -> {});
    }
    assertThat(modeOf("store")).isEqualTo("rwx------");
    assertThat(modeOf("copy")).isEqualTo("rwx------");
  }

  @Test
  void aNamedGroupGetsTheStoreAndItsInbox() throws IOException {
    Privacy.shareWith(
        Files.readAttributes(folder, PosixFileAttributes.class).group().getName(), at("store"));
    Store.create(at("store"), 1).close();
    assertThat(modeOf("store")).isEqualTo("rwxr-x---");
    assertThat(modeOf("store/inbox")).isEqualTo("rwxrwx---");
  }

  @Test
  void theFolderThatAnEarlierReleaseSharedIsNarrowed() throws IOException {
    Store.create(at("store"), 1).close();
    Files.setAttribute(folder.resolve("store"), "unix:mode", 02770);
    Files.setAttribute(folder.resolve("store/inbox"), "unix:mode", 02770);

    Privacy.narrow(at("store"));
    // As in a repeated restore.
    Privacy.protect(at("store"));

    assertThat(modeOf("store")).isEqualTo("rwxr-x---");
    assertThat(modeOf("store/inbox")).isEqualTo("rwxrwx---");
  }

  @Test
  void anUnknownGroupAndAFolderOfAllUsersAreRefused() throws IOException {
    assertThatThrownBy(() -> Privacy.shareWith("no-such-group", at("store")))
        .hasMessageContaining("no-such-group");
    Files.setAttribute(folder.resolve("store"), "unix:mode", 01777);
    assertThatThrownBy(() -> Store.create(at("store"), 1)).hasMessageContaining("for all users");
    assertThat(modeOf("store")).isEqualTo("rwxrwxrwx");
    assertThat(folder.resolve("store")).isEmptyDirectory();
  }

  private LocalStorage at(String name) {
    return new LocalStorage(folder.resolve(name));
  }

  private String modeOf(String name) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name)));
  }
}
