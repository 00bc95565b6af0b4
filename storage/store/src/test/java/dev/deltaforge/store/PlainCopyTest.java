package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator's own tools, and root, do to a store. */
class PlainCopyTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "logs",
        "input",
        "uploads",
        "ids",
        "jobs",
        "state",
        "logs/batches",
        "logs/versions/0"
      })
  void aStoreWithALinkedFolderIsOnlyReadAndBackedUp(String top) throws Exception {
    Path root = folder.resolve("store");
    advance(Store.create(new LocalStorage(root), 1), "monday", 2);
    Fixtures.submit(open(root), "pending");
    link(root.resolve(top));
    List<Path> before = allFiles();

    assertChangesNothing(root);
    Store reader = open(root);
    assertThat(reader.kept().whilePinned(1, () -> wordsOf(reader, 1))).hasSize(1);
    assertThat(allFiles()).isEqualTo(before);

    Path backup = folder.resolve("backup");
    reader.copyTo(new LocalStorage(backup));
    assertThat(wordsOf(open(backup), Fixtures.run(open(backup)).number())).hasSize(3);
  }

  @Test
  void noStoreIsMadeAroundALink() throws Exception {
    Path root = folder.resolve("store");
    link(Files.createDirectories(root.resolve("input")));

    assertThatThrownBy(() -> Store.create(new LocalStorage(root), 1))
        .hasMessageContaining("input is a link");
    assertThat(root.toFile().list()).containsExactly("input");
  }

  @Test
  void theStoreAndItsInboxMayBeLinks() throws Exception {
    Path root = folder.resolve("store");
    Store.create(new LocalStorage(root), 1).close();
    link(root.resolve("inbox"));
    advance(open(root), "monday", 2);
    link(root);
    advance(open(root), "tuesday", 1);

    assertThat(wordsOf(open(root), 3)).hasSize(3);
  }

  private static void assertChangesNothing(Path root) {
    assertThatThrownBy(() -> Fixtures.submit(open(root), "trial")).hasMessageContaining("cp -aL");
    assertThatThrownBy(() -> open(root).draft(open(root).head()).stateFolder())
        .hasMessageContaining("cp -aL");
    assertThatThrownBy(() -> open(root).deploy(new byte[1])).hasMessageContaining("cp -aL");
    assertThatThrownBy(() -> open(root).clean(1)).hasMessageContaining("cp -aL");
  }

  @Test
  void aCopyNeverUsesItsOriginalsVersionNumbersAndARenamedStoreCountsOn() throws Exception {
    Path original = folder.resolve("original");
    advance(Store.create(new LocalStorage(original), 1), "monday", 1);
    Path copy = copy(original, "copy");
    Path renamed = Files.move(original, folder.resolve("renamed"));
    advance(open(renamed), "tuesday", 1);
    assertThat(open(renamed).head().number()).isEqualTo(2);

    Store reader = open(copy);
    assertThat(reader.head().number()).isEqualTo(1);
    advance(open(copy), "trial", 1);
    long first = open(copy).head().number();
    advance(open(copy), "more", 1);

    assertThat(first).isGreaterThan(1_000_000);
    for (Store store : List.of(reader, open(copy))) {
      assertThat(store.peekHead()).isEqualTo(first + 1);
      assertFails(ErrorCode.EXPIRED, () -> store.version(2));
      assertThat(wordsOf(store, 1)).hasSize(1);
      assertThat(wordsOf(store, first)).hasSize(2);
      assertThat(store.identity())
          .isEqualTo(reader.identity())
          .isNotEqualTo(open(renamed).identity());
    }
  }

  @Test
  void aCopyWithTheMarkOfHdfsIsACopy() throws Exception {
    advance(Store.create(new LocalStorage(folder), 1), "monday", 1);
    run("sh", "-c", "cd \"$0\"/logs && rm original-* && touch original-16386", folder);

    advance(open(folder), "tuesday", 1);
    long first = open(folder).head().number();
    advance(open(folder), "wednesday", 1);

    assertThat(first).isGreaterThan(1_000_000);
    assertThat(open(folder).head().number()).isEqualTo(first + 1);
  }

  @Test
  void metadataFromBeforeAJumpCanReplaceADamagedFile() throws Exception {
    Path root = folder.resolve("store");
    advance(Store.create(new LocalStorage(root), 1), "monday", 1);
    open(root).copyTo(new LocalStorage(folder.resolve("backup")));
    copy(root, "copy");
    for (String day : List.of("tuesday", "wednesday", "thursday")) {
      advance(open(root), day, 3);
      spoilMark(root);
    }
    List<Version> history = open(root).kept().history(99);

    for (String source : List.of("backup", "copy")) {
      run("cp", folder.resolve(source + "/logs/charter"), root.resolve("logs/charter"));
      assertThat(open(root).kept().history(99)).isEqualTo(history).hasSize(10);
      assertThat(wordsOf(open(root), 2)).hasSize(2);
      open(root).checkLogs();
    }
  }

  @Test
  void aWriterFromBeforeTheJumpMayWinOrLoseTheVersion() throws Exception {
    Path root = folder.resolve("store");
    Store server = Store.create(new LocalStorage(root), 1);
    advance(server, "monday", 1);

    spoilMark(root);
    Store command = open(root);
    try (Draft loser = command.draft(command.head())) {
      advance(server, "tuesday", 1);
      assertThat(command.head().number()).isEqualTo(2);
      assertFails(ErrorCode.LOST_RACE, loser::checkNotOvertaken);
    }

    spoilMark(root);
    try (Draft loser = server.draft(server.head())) {
      Version third = Fixtures.after(server.head(), List.of());
      advance(open(root), "wednesday", 1);
      assertThat(server.head().number()).isGreaterThan(1_000_000);
      assertFails(ErrorCode.LOST_RACE, () -> loser.commit(third, server.state(2), List.of()));
    }
    advance(server, "thursday", 1);
    assertThat(open(root).kept().history(9)).isEqualTo(server.kept().history(9)).hasSize(4);
    assertThat(wordsOf(open(root), 2)).hasSize(2);
  }

  /** After a second jump, clean-up would judge its folders by versions that do not name them. */
  @Test
  void aBranchWhoseJumpWasLostStartsAgain() throws Exception {
    Path root = folder.resolve("store");
    Store server = Store.create(new LocalStorage(root), 1);
    advance(server, "monday", 1);
    spoilMark(root);
    Store command = open(root);

    try (Branch branch = command.branch(UUID.randomUUID().toString())) {
      advance(server, "tuesday", 1);
      Draft draft = branch.draft(command.head());
      Version third = Fixtures.after(command.head(), List.of());

      assertFails(ErrorCode.EXPIRED, () -> draft.commit(third, command.state(1), List.of()));
    }
    try (Branch branch = command.branch(UUID.randomUUID().toString())) {
      branch
          .draft(branch.base())
          .commit(Fixtures.after(branch.base(), List.of()), command.state(2), List.of());
    }
    assertThat(server.head().number()).isEqualTo(3);
  }

  @Test
  void whatRootWritesToAnotherUsersStoreIsThatUsers() throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")), "Only root can give files away.");
    Store.create(new LocalStorage(folder), 1).close();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.toList()) {
        Files.setAttribute(path, "unix:uid", 65534);
      }
    }

    advance(open(folder), "b", 33);

    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.toList()) {
        assertThat(Files.getAttribute(path, "unix:uid")).as("%s", path).isEqualTo(65534);
      }
    }
  }

  private void link(Path path) throws IOException {
    Files.createSymbolicLink(path, Files.move(path, folder.resolve("real-" + path.getFileName())));
  }

  private List<Path> allFiles() throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.sorted().toList();
    }
  }

  private Path copy(Path store, String name) throws Exception {
    run("cp", "-a", store, folder.resolve(name));
    return folder.resolve(name);
  }

  /** Makes a store seem a copy, as `chown -R` does. */
  private static void spoilMark(Path store) throws Exception {
    run("sh", "-c", "for f in \"$0\"/logs/original-*.*; do mv \"$f\" \"$f\"0; done", store);
  }

  private static void run(Object... command) throws Exception {
    List<String> words = Stream.of(command).map(Object::toString).toList();
    assertThat(new ProcessBuilder(words).start().waitFor()).isZero();
  }

  private static Store open(Path store) {
    return Store.open(new LocalStorage(store));
  }
}
