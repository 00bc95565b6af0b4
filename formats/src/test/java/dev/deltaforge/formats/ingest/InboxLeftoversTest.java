package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_USAGE;
import static dev.deltaforge.formats.ingest.Site.page;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer's folder holds more than the batch, or the producer is not done with it. */
class InboxLeftoversTest extends SiteTest {
  private static final Submission MONDAY = Submission.fresh().withId("monday");
  private static final String DAY = "store/inbox/day";

  private Path data;

  @BeforeEach
  void writeAFolder() throws IOException {
    data = site.file(DAY + "/a.jsonl", page("a", "taken"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "_temporary/b.jsonl",
        ".c.inprogress",
        "x/_d.parquet.tmp",
        "_SUCCESS",
        ".b.crc",
        "_p.jsonl.inprogress"
      })
  void aFileThatWasPassedOverComesBack(String name) throws IOException {
    site.file(DAY + "/" + name, page("b", "passed over"));

    site.submit(MONDAY, DAY);

    assertThat(site.publish()).containsOnlyKeys("a");
    assertThat(site.uploads()).isEmpty();
    assertThat(site.returned()).containsOnlyKeys(name);
    assertThat(site.submit(MONDAY, DAY).duplicate()).isTrue();
  }

  @Test
  void hadoopsMarkersGoWithTheirFiles() throws IOException {
    site.file(DAY + "/_SUCCESS", "");
    site.file(DAY + "/._SUCCESS.crc", "crc");
    site.file(DAY + "/.a.jsonl.crc", "crc");

    site.submit(DAY);
    site.publish();

    assertThat(site.folder.resolve("store/inbox")).isEmptyDirectory();
  }

  @Test
  void aFileThatArrivesAfterTheRenameComesBackAndARepeatIsStillADuplicate() throws IOException {
    site.submit(MONDAY, DAY);
    Files.writeString(taken().resolveSibling("late.jsonl"), page("b", "late"));

    assertThat(site.submit(MONDAY, DAY).duplicate()).isTrue();

    assertThat(site.publish()).containsOnlyKeys("a");
    assertThat(site.returned()).containsExactly(entry("late.jsonl", page("b", "late")));
  }

  @Test
  void aFileThatGrowsAfterwardsComesBack() throws IOException {
    site.submit(DAY);
    Files.writeString(taken(), page("b", "late"), StandardOpenOption.APPEND);

    assertThat(site.publish()).containsOnlyKeys("a");
    assertThat(site.returned().get("a.jsonl")).endsWith(page("b", "late"));
  }

  @Test
  void aFileThatIsReplacedByOneOfTheSameSizeComesBack() throws IOException {
    site.submit(DAY);
    Path taken = taken();
    new Engine(site.store, site.runner, Phases.NONE).run(site.job, Mode.AUTO);
    Files.move(site.file("new", page("b", "other")), taken, StandardCopyOption.REPLACE_EXISTING);

    assertThat(site.publish()).containsOnlyKeys("a");
    assertThat(site.returned()).containsExactly(entry("a.jsonl", page("b", "other")));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aWriterIsSeenUnderAnyNameOfTheFile() throws IOException {
    Path otherName = Files.createLink(site.folder.resolve("today.jsonl"), data);
    Files.createSymbolicLink(site.folder.resolve("latest"), data.getParent());

    try (var unused = Files.newOutputStream(otherName, StandardOpenOption.APPEND)) {
      assertRefused(() -> site.submit(DAY), BAD_USAGE, "still open for writing");
      assertRefused(() -> site.submit("latest"), BAD_USAGE, "still open for writing");
    }
  }

  @Test
  void aFileWhoseWritersCannotBeSeenIsCopiedAndStays() throws IOException {
    Path own = site.file("store/inbox/own.jsonl", page("c", "taken"));
    List<Path> paths = List.of(data.getParent(), own);
    InvocationHandler blind =
        (proxy, method, arguments) ->
            method.getName().equals("mayHaveUnseenWriters")
                ? ((List<?>) arguments[0]).stream().filter("inbox/day/a.jsonl"::equals).toList()
                : method.invoke(site.store.storage(), arguments);
    Storage storage = Intercepted.storage(blind);

    try (Store store = Store.open(storage);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      ingest.submit(MONDAY, paths);
      assertThat(ingest.submit(MONDAY, paths).duplicate()).isTrue();
    }
    Files.writeString(data, page("b", "rewritten"), StandardOpenOption.WRITE);

    assertThat(site.publish()).containsOnlyKeys("a", "c");
    assertThat(data).hasContent(page("b", "rewritten"));
    assertThat(own).doesNotExist();
  }

  @Test
  void linksIntoTheInboxAreOrderedByTheirOwnNamesAndLeaveTheirTargets() throws IOException {
    Path newer = site.file(DAY + "/0.jsonl", page("a", "newer"));
    Path first = Files.createSymbolicLink(site.folder.resolve("store/inbox/1.jsonl"), data);
    Files.createSymbolicLink(first.resolveSibling("2.jsonl"), Path.of("day/0.jsonl"));
    String[] links = {"store/inbox/1.jsonl", "store/inbox/2.jsonl"};

    site.submit(MONDAY, links);

    assertThat(site.publish()).containsExactly(entry("a", "newer"));
    assertThat(List.of(data, newer)).allMatch(Files::exists);
    assertThat(first).doesNotExist();
    assertThat(site.submit(MONDAY, links).duplicate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {DAY, "outside"})
  @EnabledOnOs(OS.LINUX)
  void namesThatAreNotUtf8AreRefused(String folder) throws Exception {
    Path files = Files.createDirectories(site.folder.resolve(folder));
    String script = "for n in 351 350; do echo > $(printf 'a\\'$n); done";
    assertThat(new ProcessBuilder("sh", "-c", script).directory(files.toFile()).start().waitFor())
        .isZero();

    try {
      assertRefused(() -> site.submit(folder), BAD_USAGE, "not valid UTF-8");
    } finally {
      new ProcessBuilder("sh", "-c", "rm a?").directory(files.toFile()).start().waitFor();
    }
  }

  @Test
  void aHardLinkIsCopiedSoItsProducerMayReuseTheOtherName() throws IOException {
    Path today = Files.createLink(site.folder.resolve("today.jsonl"), data);

    site.submit(DAY);
    Files.writeString(today, page("a", "later"));
    Files.setLastModifiedTime(today, FileTime.fromMillis(0));

    assertThat(site.publish()).containsExactly(entry("a", "taken"));
    assertThat(site.returned()).containsExactly(entry("a.jsonl", page("a", "later")));
  }

  @Test
  void filesBehindALinkedFolderAreAcceptedAndNotDeleted() throws IOException {
    Path outside = site.file("elsewhere/b.jsonl", page("b", "linked"));
    Files.createSymbolicLink(data.resolveSibling("more"), outside.getParent());

    site.submit(DAY);

    assertThat(site.publish()).containsOnlyKeys("a", "b");
    assertThat(outside).exists();
    assertThat(site.folder.resolve("store/inbox")).isEmptyDirectory();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatIsOpenForWritingIsRefused() throws IOException {
    try (OutputStream producer = Files.newOutputStream(data, StandardOpenOption.APPEND)) {
      assertRefused(() -> site.submit(DAY), BAD_USAGE, "a.jsonl is still open for writing");
      producer.write(page("b", "late").getBytes(UTF_8));
    }

    try (var unused = Files.newInputStream(data)) {
      site.submit(DAY);
    }

    assertThat(site.publish()).containsOnlyKeys("a", "b");
  }

  @Test
  void whatASnapshotPassedOverComesBackOnceItIsPublished() throws IOException {
    site.file(DAY + "/_logs", "mine");
    site.submit(Submission.fresh().withKind(Submission.Kind.SNAPSHOT), DAY);

    site.publish();

    assertThat(site.uploads()).isEmpty();
    assertThat(site.returned()).containsOnlyKeys("_logs");
  }

  @Test
  void aBackupKnowsWhichOfItsFilesWereAccepted() throws IOException {
    site.file(DAY + "/_logs", "mine");
    site.submit(DAY);
    Path restored = site.folder.resolve("restored");
    site.store.copyTo(Storage.at(restored.toString()));
    Files.move(site.folder.resolve("store"), site.folder.resolve("lost"));
    Files.move(restored, site.folder.resolve("store"));

    try (Site reopened =
        new Site(site.folder, Store.open(site.store.storage()), Site.PAGES, "url")) {
      assertThat(reopened.publish()).containsOnlyKeys("a");
      assertThat(reopened.returned()).containsOnlyKeys("_logs");
    }
  }

  /** A restore onto the same disk can give a file its old inode, with a new time. */
  @Test
  void aPublishedFileWithANewTimeAndItsOldContentDoesNotComeBack() throws IOException {
    site.submit(DAY);
    Files.setLastModifiedTime(taken(), FileTime.fromMillis(0));

    assertThat(site.publish()).containsOnlyKeys("a");
    assertThat(site.returned()).isEmpty();
  }

  /** To submit these files again, as one does with unaccepted ones, would undo later batches. */
  @Test
  void whatVersion01AcceptedWithoutAListDoesNotComeBackAsUnaccepted() throws IOException {
    site.submit(MONDAY, DAY);
    Path upload = taken().getParent().getParent();
    try (var lists = Files.newDirectoryStream(upload, "*.taken")) {
      Files.delete(lists.iterator().next());
    }

    assertThat(site.publish()).containsOnlyKeys("a");

    assertThat(site.uploads()).isEmpty();
    assertThat(site.store.storage().list("inbox"))
        .singleElement()
        .asString()
        .startsWith("published-");
    assertThat(site.submit(MONDAY, DAY).duplicate()).isTrue();
  }

  @Test
  void theLongestNamesAreTakenAndReturned() throws IOException {
    String folder = "store/inbox/" + "x".repeat(255);
    String file = "store/inbox/" + "y".repeat(246) + ".jsonl.gz";
    site.file(folder + "/b.jsonl", page("b", "taken"));
    site.file(folder + "/_logs", "mine");
    site.file(file, page("c", "taken"));

    site.submit(folder, file);

    assertThat(site.publish()).containsOnlyKeys("b", "c");
    assertThat(site.returned()).containsOnlyKeys("_logs");
  }

  @Test
  void filesWhoseListCannotBeReadDoNotComeBackAsUnaccepted() throws IOException {
    site.submit(MONDAY, DAY);
    try (var lists = Files.newDirectoryStream(taken().getParent().getParent(), "*.taken")) {
      Files.writeString(lists.iterator().next(), "damaged");
    }

    site.publish();

    assertThat(site.store.storage().list("inbox"))
        .singleElement()
        .asString()
        .startsWith("maybe-published-");
  }

  @ParameterizedTest
  @ValueSource(strings = {"store/inbox", DAY})
  @EnabledOnOs(OS.LINUX)
  void aWriterIsSeenBehindALinkedFolder(String link) throws IOException {
    Path folder = site.folder.resolve(link);
    Files.createSymbolicLink(folder, Files.move(folder, site.folder.resolve("disk")));

    try (var unused = Files.newOutputStream(data, StandardOpenOption.APPEND)) {
      assertRefused(() -> site.submit(DAY), BAD_USAGE, "still open for writing");
      assertRefused(() -> site.submit(DAY + "/a.jsonl"), BAD_USAGE, "still open for writing");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void filesThatCannotBeMovedToTheUploadsAreCopied() throws IOException {
    Path memory = Path.of("/dev/shm");
    assumeTrue(
        Files.isWritable(memory)
            && !Files.getAttribute(memory, "unix:dev")
                .equals(Files.getAttribute(data, "unix:dev")));
    Path other = Files.createTempDirectory(memory, "uploads");
    Path uploads = site.folder.resolve("store/uploads");
    Files.delete(uploads);
    Files.createSymbolicLink(uploads, other);

    try {
      site.submit(DAY);
      assertThat(site.lastBatch().parts().get(0).original()).isNull();
      assertThat(data).exists();
    } finally {
      try (Stream<Path> all = Files.walk(other)) {
        all.sorted(Comparator.reverseOrder()).forEach(path -> path.toFile().delete());
      }
    }
  }

  @Test
  void rootCopiesItsFilesIntoAnotherUsersStore() throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")));
    Path store = site.folder.resolve("store");
    try {
      Files.setAttribute(store.resolve("logs"), "unix:uid", 1234);
    } catch (IOException e) {
      Assumptions.abort("This root may not give files away.");
    }

    try (Store anothers = Store.open(Storage.at(store.toString()));
        Ingest ingest = new Ingest(anothers, site.job, 1)) {
      ingest.submit(MONDAY, List.of(data));
    }

    assertThat(site.lastBatch().parts().get(0).original()).isNull();
    assertThat(data).exists();
  }

  @Test
  void aFolderThatCannotGoBackDoesNotStopCleanUp() throws IOException {
    site.file("store/inbox/x/b.jsonl", page("b", "taken"));
    site.submit("store/inbox/x");
    // With what clean-up puts before it, this name is too long for the file system.
    Files.createDirectory(taken().getParent().resolveSibling("taken-" + "x".repeat(240)));
    site.submit(DAY);

    assertThat(site.publish()).containsOnlyKeys("a", "b");

    assertThat(site.uploads()).hasSize(1);
  }

  private Path taken() {
    return site.folder.resolve("store").resolve(site.lastBatch().parts().get(0).original().file());
  }
}
