package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.clean.TakenFiles;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.metadata.VersionLog;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a local disk, clean-up and backups meet links, and files that the store did not write. */
class OwnershipTest {
  private static final String UUID = "01234567-89ab-cdef-0123-456789abcdef";

  @TempDir Path folder;
  private Path root;
  private Path outside;
  private Store store;

  @BeforeEach
  void createAStoreAndAFileOutsideIt() throws IOException {
    root = folder.resolve("store");
    store = Store.create(Storage.at(root.toString()), 1);
    outside = write(folder.resolve("elsewhere/" + UUID));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"input/1-old", "state/1-notes", "uploads/2024-01", "ids/0-a", ".trash/a"})
  void aStrangersFolderStays(String name) throws IOException {
    Path theirs = write(root.resolve(name).resolve("theirs"));
    advance(store, "batch", 3);

    store.clean(1);

    assertThat(theirs).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"logs/versions", "logs/versions/0"})
  void aFolderOfALogThatIsAwayIsNotTakenForDroppedEntries(String away) throws IOException {
    advance(store, "batch", 33);
    VersionLog versions = StoreLogs.open(store.storage()).versions();
    versions.head();

    Files.move(root.resolve(away), folder.resolve("away"));
    assertFails(ErrorCode.DAMAGED_FILE, () -> versions.delta(2));

    Files.move(folder.resolve("away"), root.resolve(away));
    assertThat(versions.state(2)).isPresent();
  }

  @Test
  void aDraftThatWasMovedAndLinkedIsNotCleanedThroughTheLink() throws IOException {
    advance(store, "batch", 1);
    Path draft = root.resolve("state").resolve(store.storage().list("state").get(0));
    Path moved = Files.move(draft, folder.resolve("moved"));
    Files.createSymbolicLink(draft, moved);
    Path theirs = write(moved.resolve("theirs"));

    store.clean(1);

    assertThat(theirs).exists();
  }

  @Test
  void aLinkInPlaceOfTheTrashIsNotFollowed() throws IOException {
    Files.createSymbolicLink(root.resolve(".trash"), outside.getParent());
    write(root.resolve("state/dead/file"));

    assertThatThrownBy(() -> store.storage().delete(List.of("state/dead")))
        .hasMessageContaining(".trash is a link");
    assertThat(outside).exists();
  }

  /** Root can unlink anything, so the deleting process gives up that right. */
  @Test
  void aLinkThatCannotBeUnlinkedIsNotFollowed() throws Exception {
    Path locked = Files.createDirectories(root.resolve("state/dead/locked"));
    Files.createSymbolicLink(locked.resolve("link"), outside.getParent());
    locked.toFile().setWritable(false, false);
    List<String> command = new ArrayList<>();
    if (Files.isWritable(locked)) {
      assumeTrue(Files.isExecutable(Path.of("/usr/bin/setpriv")), "As root, this needs setpriv.");
      command.addAll(
          List.of("setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"));
    }
    command.addAll(
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-cp",
            System.getProperty("java.class.path")));
    command.addAll(List.of(Deleter.class.getName(), root.toString(), "state/dead"));

    assertThat(new ProcessBuilder(command).redirectError(Redirect.INHERIT).start().waitFor())
        .isZero();

    assertThat(root.resolve("state")).isEmptyDirectory();
    assertThat(outside).exists();
  }

  @Test
  void aBackupDoesNotCopyWhatAProducersLinkLeadsTo() throws IOException {
    String taken = TakenFiles.pathIn("uploads/" + Folders.uniqueName(1), "day");
    write(root.resolve(taken).resolve("data"));
    Files.createSymbolicLink(root.resolve(taken).resolve("_link"), outside.getParent());

    store.copyTo(Storage.at(folder.resolve("copy").toString()));

    assertThat(folder.resolve("copy").resolve(taken).toFile().list()).containsExactly("data");
  }

  /** Deletes one path of a store. */
  static final class Deleter {
    private Deleter() {}

    public static void main(String[] arguments) {
      Storage.at(arguments[0]).delete(List.of(arguments[1]));
    }
  }

  private static Path write(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    return Files.writeString(file, "not the store's");
  }
}
