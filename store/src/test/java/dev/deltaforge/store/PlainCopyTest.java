package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static dev.deltaforge.store.Fixtures.assertFails;
import static dev.deltaforge.store.Fixtures.wordsOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator's own tools, and root, do to a store. */
class PlainCopyTest {
  @TempDir Path folder;

  @Test
  void aCopyThatSharesALinkedFolderChangesNothingUntilItsOriginalIsGone() throws Exception {
    Path original = folder.resolve("original");
    Path copy = folder.resolve("copy");
    Store.create(new LocalStorage(original), 1).close();
    Path input = original.resolve("input");
    Files.createSymbolicLink(input, Files.move(input, folder.resolve("large")));
    advance(open(original), "monday", 1);
    assertThat(new ProcessBuilder("cp", "-a", "" + original, "" + copy).start().waitFor()).isZero();
    advance(open(original), "tuesday", 1);

    assertThatThrownBy(() -> advance(open(copy), "trial", 1)).hasMessageContaining("cp -aL");
    assertThatThrownBy(() -> open(copy).clean(1)).hasMessageContaining("cp -aL");

    Path moved = Files.move(original, folder.resolve("moved"));
    advance(open(moved), "wednesday", 1);
    assertThat(wordsOf(open(moved), 3)).hasSize(3);
  }

  @Test
  void aCopyTakesALinkedFolderFromARenamedOriginalOnlyOnRequest() throws Exception {
    Path original = storeWithLinkedInput();
    advance(open(original), "monday", 1);
    Path copy = copy(original, "copy");
    advance(open(original), "tuesday", 1);
    Path aside = Files.move(original, folder.resolve("aside"));

    assertThatThrownBy(() -> open(copy).clean(1)).hasMessageContaining("take-over-links");
    Files.move(copy, original);
    assertThatThrownBy(() -> open(original).clean(1)).hasMessageContaining("take-over-links");
    assertThat(wordsOf(open(aside), 2)).hasSize(2);

    Path request = Files.createFile(original.resolve("take-over-links"));
    advance(open(original), "wednesday", 1);
    assertThat(request).doesNotExist();
    advance(open(original), "thursday", 1);
    assertThatThrownBy(() -> open(aside).clean(1)).hasMessageContaining("cp -aL");
  }

  @Test
  void aCopyDoesNotTakeALinkedFolderThatHasNoMarkYet() throws Exception {
    Path original = storeWithLinkedInput();
    run("touch", "-h", "-t", "202001010000", original.resolve("input"));
    Path copy = copy(original, "copy");

    assertThatThrownBy(() -> open(copy).clean(1)).hasMessageContaining("cp -aL");
  }

  /** The copy gets its original's directory, as the roots of two volumes have one inode. */
  @Test
  void aCopyFromBeforeTheFirstRunDoesNotTakeALinkedFolder() throws Exception {
    Path store = storeWithLinkedInput();
    open(store).clean(1);
    run(
        "sh",
        "-c",
        "rm -f \"$0\"/logs/original-* && mkdir \"$1\" && mv \"$0\"/* \"$1\" && sleep 0.1 && cp -a \"$1\"/. \"$0\"",
        store,
        folder.resolve("aside"));

    assertThatThrownBy(() -> open(store).clean(1)).hasMessageContaining("cp -aL");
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
      assertThat(store.lineage()).isEqualTo(open(renamed).lineage());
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

  /** As the roots of two volumes do, the copy's directory has the inode of the original's. */
  @Test
  void aCopyIsNotKnownByItsDirectorysInodeAlone() throws Exception {
    Path original = storeWithLinkedInput();
    advance(open(original), "monday", 1);
    spoilMark(original);
    advance(open(original), "after a chmod", 1);
    Path input = original.resolve("input");
    Files.delete(input);
    Files.createSymbolicLink(input, folder.resolve("large"));
    advance(open(original), "after a new link", 1);

    Path aside = Files.createDirectory(folder.resolve("aside"));
    run("sh", "-c", "sleep 0.05 && mv \"$0\"/* \"$1\" && cp -a \"$1\"/* \"$0\"", original, aside);

    assertThatThrownBy(() -> open(original).clean(1)).hasMessageContaining("cp -aL");
  }

  @Test
  void aStoreMayChangeItsPathOrItsDeviceButBothIsAClone() throws Exception {
    Path original = storeWithLinkedInput();
    advance(open(original), "monday", 1);
    markWithAnotherDevice(original);
    advance(open(original), "after a reboot", 1);
    Path renamed = Files.move(original, folder.resolve("renamed"));
    advance(open(renamed), "after a rename", 1);

    markWithAnotherDevice(renamed);
    Path clone = Files.move(renamed, folder.resolve("clone"));

    assertThatThrownBy(() -> open(clone).clean(1)).hasMessageContaining("take-over-links");
    Files.createFile(clone.resolve("take-over-links"));
    advance(open(clone), "tuesday", 1);
    advance(open(clone), "wednesday", 1);
  }

  /** Renames stand in for two mounts, of which a container sees only one. */
  @Test
  void afterARebootAStoreIsKnownByEachOfItsPaths() throws Exception {
    Path inContainer = storeWithLinkedInput();
    advance(open(inContainer), "by the server", 1);
    Path onHost = Files.move(inContainer, folder.resolve("on-host"));
    advance(open(onHost), "by the operator", 1);

    markWithAnotherDevice(onHost);
    Files.move(onHost, inContainer);
    advance(open(inContainer), "after a reboot", 1);

    markWithAnotherDevice(inContainer);
    Path third = Files.move(inContainer, folder.resolve("third"));
    Files.createSymbolicLink(inContainer, third);
    advance(open(third), "while the marked path leads here", 1);
  }

  private static void markWithAnotherDevice(Path store) throws IOException {
    Path input = store.resolve("input");
    Path file = input.resolve(".owner");
    String name = "user:deltaforge.owner";
    byte[] mark =
        Files.exists(file) ? Files.readAllBytes(file) : (byte[]) Files.getAttribute(input, name);
    byte[] other = new String(mark, UTF_8).replaceFirst("(:[0-9]+):[0-9]+", "$1:0").getBytes(UTF_8);
    if (Files.exists(file)) {
      Files.write(file, other);
    } else {
      Files.setAttribute(input, name, other);
    }
  }

  /** Only its logs tell a clone of a volume from its original. Entry 32 begins a new folder. */
  @ParameterizedTest
  @CsvSource({"1, versions/0/2", "31, versions/32", "1, batches/0/3"})
  void aCloneThatIsBehindItsLinkedFolderChangesNothing(int cloned, String later) throws Exception {
    Path store = storeWithLinkedInput();
    advance(open(store), "monday", cloned);
    Store running = open(store);
    running.clean(100);
    advance(open(store), "tuesday", 1);
    Fixtures.submit(open(store), "pending");
    Files.move(store.resolve("logs/" + later), folder.resolve("unknown"));

    assertThatThrownBy(() -> open(store).clean(1)).hasMessageContaining("take-over-links");
    assertThatThrownBy(() -> running.storage().delete(List.of("input/any")))
        .hasMessageContaining("take-over-links");

    Files.createFile(store.resolve("take-over-links"));
    open(store).clean(100);
    assertThat(store.resolve("take-over-links")).doesNotExist();
    open(store).clean(100);
  }

  @Test
  void norDoesOneThatLacksAPin() throws Exception {
    Path store = storeWithLinkedInput();
    advance(open(store), "monday", 2);
    open(store).kept().pin(1, Duration.ofHours(1));
    run("sh", "-c", "cd \"$0\"/logs/upkeep/0 && rm $(ls | sort -n | tail -1)", store);

    assertThatThrownBy(() -> open(store).clean(1)).hasMessageContaining("take-over-links");
  }

  @Test
  void aCopyThatSharesItsLogsIsKnownByItsLink() throws Exception {
    Path original = folder.resolve("original");
    Store.create(new LocalStorage(original), 1).close();
    Path logs = original.resolve("logs");
    Files.createSymbolicLink(logs, Files.move(logs, folder.resolve("fast")));
    advance(open(original), "monday", 1);
    advance(open(original), "tuesday", 1);

    Path aside = Files.createDirectory(folder.resolve("aside"));
    run("sh", "-c", "sleep 0.05 && mv \"$0\"/* \"$1\" && cp -a \"$1\"/* \"$0\"", original, aside);

    assertThatThrownBy(() -> open(original).clean(1)).hasMessageContaining("cp -aL");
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
      assertFails(ErrorCode.LOST_RACE, () -> loser.commit(third, server.state(2)));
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

    try (Branch branch = command.branch()) {
      advance(server, "tuesday", 1);
      Draft draft = branch.draft(command.head());
      Version third = Fixtures.after(command.head(), List.of());

      assertFails(ErrorCode.EXPIRED, () -> draft.commit(third, command.state(1)));
    }
    try (Branch branch = command.branch()) {
      branch
          .draft(branch.base())
          .commit(Fixtures.after(branch.base(), List.of()), command.state(2));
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

  private Path storeWithLinkedInput() throws IOException {
    Path store = folder.resolve("original");
    Store.create(new LocalStorage(store), 1).close();
    Path input = store.resolve("input");
    Files.createSymbolicLink(input, Files.move(input, folder.resolve("large")));
    return store;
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
