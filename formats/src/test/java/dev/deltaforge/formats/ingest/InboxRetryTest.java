package dev.deltaforge.formats.ingest;

import static dev.deltaforge.formats.ingest.Site.page;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Limits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch from the inbox takes four steps: its list of files, two renames, and the commit. */
class InboxRetryTest extends SiteTest {
  private static final Set<String> STEPS = Set.of("move", "putIfAbsent");
  private static final Submission MONDAY = Submission.fresh().withId("monday");
  private static final String[] PATHS = {"store/inbox/a", "store/inbox/b.jsonl.gz"};
  private static final Map<String, String> PUBLISHED = Map.of("1", "from a", "2", "from b");
  private static final Runnable DIE =
      () -> {
        throw new Death();
      };

  /** The death of a process: no handler sees it. */
  private static final class Death extends Error {
    private static final long serialVersionUID = 1;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSealedStoreLeavesTheFilesInTheInbox(int moves) throws IOException {
    Path file = site.file("store/inbox/late", Site.page(1, "late"));
    Runnable seal = () -> site.store.succession().sealFor("elsewhere");
    if (moves == 0) {
      seal.run();
    }

    try (Store store = pausing(Set.of("move"), moves, seal);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      assertThatThrownBy(() -> ingest.submit(MONDAY, List.of(file))).hasMessageContaining("sealed");
    }
    assertThat(file).exists();
  }

  @Test
  void soDoesAFullBacklog() throws IOException {
    site.file("first", Site.page(1, "first"));
    site.submit("first");
    Path file = site.file("store/inbox/late", Site.page(1, "late"));

    Limits usual = Limits.ofThisProcess();
    Limits limits =
        new Limits(
            1,
            usual.runBatches(),
            usual.runBytesPerCore(),
            usual.listedBatches(),
            usual.manifestItems(),
            usual.parts());
    try (Store store = Store.open(new LocalStorage(site.folder.resolve("store")), limits);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      assertThatThrownBy(() -> ingest.submit(MONDAY, List.of(file)))
          .hasMessageContaining("pending");
    }
    assertThat(file).exists();
  }

  @Test
  void aBatchOfMoreFilesThanTheHeapHoldsIsLeftForALargerOne() throws IOException {
    List<Path> files = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      files.add(site.file("store/inbox/many-" + i, Site.page(i, "many")));
    }

    Limits fourParts = new Limits(1000, 1000, 1 << 30, 1000, 4096, 4);
    try (Store store = Store.open(new LocalStorage(site.folder.resolve("store")), fourParts);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      assertThatThrownBy(() -> ingest.submit(MONDAY, files))
          .hasMessageContainingAll("6 files", "at most 5");
    }

    try (Ingest ingest = new Ingest(site.store, site.job, 1)) {
      assertThat(ingest.submit(MONDAY, files).duplicate()).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"1,0", "2,0", "3,0", "4,0", "1,2", "2,2", "3,2", "4,2"})
  void retryAfterACrashSucceedsOrIsADuplicate(int step, int days) throws IOException {
    dieAfter(step);
    cleanAfter(days);

    assertThat(site.submit(MONDAY, PATHS)).isEqualTo(new Submitted(1, step == 4, 0));

    assertThat(site.publish()).isEqualTo(PUBLISHED);
    assertThat(site.submit(MONDAY, PATHS)).isEqualTo(new Submitted(1, true, 0));
    cleanAfter(4);
    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void retryThatOvertakesALiveFirstTryKeepsItsFiles(int step) throws IOException {
    submitPausingAfter(step, () -> site.submit(MONDAY, PATHS));

    assertThat(site.store.accepted()).isEqualTo(1);
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  @ParameterizedTest
  @CsvSource({"status,2", "secure,2", "putIfAbsent,2", "status,3", "secure,3", "putIfAbsent,3"})
  void aTryFollowsTheFilesThatAnotherTakesAndHasNotCommitted(String call, int othersSteps)
      throws IOException {
    site.file("store/inbox/a/deep/0.jsonl", page(1, "from a") + page(2, "from a"));
    site.file("store/inbox/b.jsonl.gz", page(2, "from b"));
    Runnable other =
        () ->
            assertThatThrownBy(() -> submitPausing(STEPS, othersSteps, DIE))
                .isInstanceOf(Death.class);

    assertThat(submitPausing(Set.of(call), 1, other)).isEqualTo(new Submitted(1, false, 0));

    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  @Test
  void aRetryKnowsTheFoldersThatTheTakenFilesHaveLeft() throws IOException {
    Path file = site.file("store/inbox/html=x/a.csv", "url\n1\n");
    try (Store store = pausing(STEPS, 2, DIE);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      assertThatThrownBy(() -> ingest.submit(MONDAY, List.of(file))).isInstanceOf(Death.class);
    }
    assertThat(file).doesNotExist();

    site.ingest.submit(MONDAY, List.of(file));

    assertThat(site.publish()).isEqualTo(Map.of("1", "x"));
  }

  @Test
  void aSnapshotThatIsRefusedAtItsCommitIsBackInTheInbox() throws IOException {
    assertThatThrownBy(() -> snapshotOvertaken(() -> {}))
        .hasMessageContaining("--confirm")
        .hasMessageNotContaining("safe in");

    site.submit(Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT), PATHS);

    assertThat(site.publish()).isEqualTo(PUBLISHED);
    cleanAfter(4);
    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).isEmpty();
  }

  @Test
  void butItReplacesNoNewFile() {
    Path reused = site.folder.resolve(PATHS[1]);
    Runnable producer = () -> site.store.storage().putIfAbsent("inbox/b.jsonl.gz", new byte[3]);

    assertThatThrownBy(() -> snapshotOvertaken(producer)).hasMessageContaining("safe in");

    assertThat(reused).hasSize(3);
  }

  @Test
  void andItLeavesTheFilesThatAnotherTryMayYetCommit() {
    Submission confirmed = MONDAY.withKind(Submission.Kind.CONFIRMED_SNAPSHOT);
    Runnable frozenTry =
        () ->
            assertThatThrownBy(() -> submitPausing(confirmed, STEPS, 2, DIE))
                .isInstanceOf(Death.class);

    assertThatThrownBy(() -> snapshotOvertaken(frozenTry)).hasMessageContaining("safe in");

    assertThat(inbox()).isEmpty();
  }

  /** Once the snapshot has taken its files, another batch makes it delete most of the input. */
  private void snapshotOvertaken(Runnable meanwhile) throws IOException {
    site.file("store/inbox/a/deep/0.jsonl", page(1, "from a"));
    site.file("store/inbox/b.jsonl.gz", page(2, "from b"));
    site.file("other.jsonl", Site.pages(10, 30, "other"));
    submitPausing(
        MONDAY.withKind(Submission.Kind.SNAPSHOT),
        Set.of("move"),
        2,
        () -> {
          site.submit("other.jsonl");
          meanwhile.run();
        });
  }

  @Test
  void whatATryTookComesBackIfAnUploadSpendsItsId() throws IOException {
    dieAfter(3);
    site.ingest.submit(
        MONDAY,
        "a",
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(page(9, "sent").getBytes(UTF_8)));

    assertRefused(() -> site.submit(MONDAY, PATHS), ErrorCode.ID_REUSED);
    assertThat(site.publish()).containsOnlyKeys("9");
    cleanAfter(2);
    assertThat(inbox()).hasSize(2);
  }

  @Test
  void aRetryDoesNotAcceptATakenFolderThatABackupCopiedWithoutItsLinks() throws IOException {
    Files.createDirectory(site.folder.resolve("store/inbox/a"));
    Files.createSymbolicLink(
        site.folder.resolve("store/inbox/a/linked.jsonl"), site.file("outside", page(3, "linked")));
    dieAfter(3);
    Path restored = site.folder.resolve("restored");
    site.store.copyTo(Storage.at(restored.toString()));
    site.close();
    Files.move(site.folder.resolve("store"), site.folder.resolve("lost"));
    Files.move(restored, site.folder.resolve("store"));
    site =
        new Site(
            site.folder,
            Store.open(new LocalStorage(site.folder.resolve("store"))),
            Site.PAGES,
            "url");

    assertRefused(
        () -> site.submit(MONDAY, PATHS), ErrorCode.BAD_USAGE, "linked.jsonl, which is gone");
  }

  @Test
  void retryIsADuplicateThoughCleanUpTakesTheFilesThatItReads() throws IOException {
    dieAfter(3);
    Runnable overtake =
        () -> {
          site.submit(MONDAY, PATHS);
          new Engine(site.store, site.runner, Phases.NONE).run(site.job, Mode.AUTO);
          cleanAfter(0);
        };

    assertThat(submitPausing(Set.of("secure"), 1, overtake).duplicate()).isTrue();
    assertThat(site.uploads()).isEmpty();
  }

  @Test
  void filesThatWereNeverAcceptedComeBackToTheInbox() throws IOException {
    dieAfter(3);
    assertThat(inbox()).isEmpty();

    cleanAfter(2);

    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).hasSize(2).allMatch(name -> name.startsWith("unaccepted-"));
    site.submit(inbox().stream().map("store/inbox/"::concat).toArray(String[]::new));
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  @Test
  void aFileThatAppearsJustBeforeTheRenameComesBack() throws IOException {
    submitPausingAfter(1, () -> write("store/inbox/a/deep/1.jsonl", page(3, "late")));

    assertThat(site.publish()).isEqualTo(PUBLISHED);
    assertThat(site.returned()).containsOnlyKeys("deep/1.jsonl");
  }

  @Test
  void aFileThatIsRewrittenJustBeforeTheRenameIsNotAcceptedAsItWas() throws IOException {
    Runnable rewrite = () -> write("store/inbox/a/deep/0.jsonl", page(1, "anew"));

    assertThatThrownBy(() -> submitPausingAfter(1, rewrite)).hasMessageContaining("changed while");

    site.submit(MONDAY, PATHS);
    assertThat(site.publish()).isEqualTo(Map.of("1", "anew", "2", "from b"));
  }

  @Test
  void aRetryDoesNotTakeALateFileForTheWholeFolder() throws IOException {
    dieAfter(3);
    Path late = site.file("store/inbox/a/late.jsonl", page(3, "late"));

    assertThatThrownBy(() -> site.submit(MONDAY, PATHS)).hasMessageContaining("exists again");

    Files.move(late.getParent(), site.folder.resolve("store/inbox/late"));
    site.submit(MONDAY, PATHS);
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  @ParameterizedTest
  @CsvSource({"a/deep/0.jsonl,0", "b.jsonl.gz,0", "b.jsonl.gz,2"})
  void aRetryDoesNotTakeTheNextFileOfTheSameNameForItsOwn(String name, int days)
      throws IOException {
    dieAfter(3);
    cleanAfter(days);
    site.file("store/inbox/" + name, page(2, "tuesday"));

    assertThatThrownBy(() -> site.submit(MONDAY, PATHS)).hasMessageContaining("exists again");
    assertThat(site.store.accepted()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aRetryThatNamesOnlyWhatIsLeftIsRefused(int days) throws IOException {
    dieAfter(2);
    cleanAfter(days);

    assertRefused(() -> site.submit(MONDAY, PATHS[1]), ErrorCode.BAD_USAGE, "without a wildcard");
    site.file("outside", page(3, "outside"));
    assertRefused(() -> site.submit(MONDAY, "outside"), ErrorCode.BAD_USAGE, "without a wildcard");

    site.submit(MONDAY, PATHS);
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  @Test
  void aRetryTakesTheFilesOfATryThatWasFenced() throws IOException {
    dieAfter(3);
    site.store.fenceUploads(Folders.numberIn(site.uploads().get(0)) + 1);

    assertThat(site.submit(MONDAY, PATHS)).isEqualTo(new Submitted(1, false, 0));

    assertThat(site.publish()).isEqualTo(PUBLISHED);
    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).isEmpty();
  }

  @Test
  void allProcessesAreLookedAtOnceHoweverManyThePaths() throws IOException {
    site.file("store/inbox/a/0.jsonl", page(1, "from a"));
    site.file("store/inbox/b.jsonl.gz", page(2, "from b"));

    assertThat(submitPausing(Set.of("mayHaveUnseenWriters"), 2, DIE).inputVersion()).isEqualTo(1);
  }

  @Test
  void aRetryFindsWhatAnEarlierReleaseTook() throws IOException {
    String batch =
        UUID.nameUUIDFromBytes("monday\0inbox/a".getBytes(StandardCharsets.UTF_8)).toString();
    site.file("store/" + site.store.upload().placeOf(batch + "-0-a"), page(1, "taken"));

    site.submit(MONDAY, "store/inbox/a");

    assertThat(site.publish()).containsOnlyKeys("1");
  }

  @Test
  void aMissingPathIsNoDuplicateOfAnotherKindOfBatch() throws IOException {
    submitPausingAfter(0, () -> {});
    Submission snapshot = MONDAY.withKind(Submission.Kind.SNAPSHOT);

    assertRefused(
        () -> site.submit(snapshot, "store/inbox/typo"), ErrorCode.NOT_FOUND, "accepted before");
  }

  @Test
  void aLinkThatIsSwappedInAfterATakeoversCheckIsNotFollowed() throws IOException {
    Path day = site.file("store/inbox/day/a", page(1, "public")).getParent();
    Path hidden = site.file("private/a", page("x y", "secr")).getParent();
    Runnable swap =
        () -> {
          try {
            Files.move(day, day.resolveSibling("away"));
            Files.createSymbolicLink(day, hidden);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };

    try (Store store = pausing(Set.of("openForWriting"), 1, swap);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      assertThatThrownBy(
              () ->
                  ingest.takeOver(
                      JointBatch.of(MONDAY, List.of(day.toString())), "", Optional.empty()))
          .hasMessageContaining("Cannot read inbox/day/a");
    }
  }

  @Test
  void whatOnlyAFailedTryHasReadIsNotDeletedWithItsUpload() throws IOException {
    dieAfter(3);
    site.file("store/inbox/b.jsonl.gz", page(2, "from b"));

    site.submit(MONDAY, PATHS);

    assertThat(site.publish()).isEqualTo(PUBLISHED);
    assertThat(inbox()).singleElement().asString().matches("unaccepted-.*b.jsonl.gz");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aCleanUpThatDiesLosesNothingAndReturnsNothingThatWasAccepted(int step) throws IOException {
    site.file("store/inbox/a/_logs", "mine");
    submitPausingAfter(0, () -> {});
    new Engine(site.store, site.runner, Phases.NONE).run(site.job, Mode.AUTO);

    // The first delete is that of the drafts' garbage, which comes before the uploads.
    try (Store dying = pausing(Set.of("move", "delete", "deleteIfEmpty"), step + 1, DIE)) {
      assertThatThrownBy(() -> dying.clean(1)).isInstanceOf(Death.class);
    }

    assertThat(site.submit(MONDAY, PATHS).duplicate()).isTrue();
    cleanAfter(2);
    assertThat(site.uploads()).isEmpty();
    assertThat(inbox()).hasSize(1);
    assertThat(site.returned()).containsOnlyKeys("_logs");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aRepeatBesideTheCleanUpOfItsBatchIsADuplicate(int listing) throws IOException {
    submitPausingAfter(0, DIE);
    Runnable publishAndClean =
        () -> {
          new Engine(site.store, site.runner, Phases.NONE).run(site.job, Mode.AUTO);
          site.store.clean(1);
        };

    assertThat(submitPausing(Set.of("listEach"), listing, publishAndClean).duplicate()).isTrue();
    assertThat(site.publish()).isEqualTo(PUBLISHED);
  }

  private void write(String name, String lines) {
    try {
      site.file(name, lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> inbox() {
    return site.store.storage().list("inbox");
  }

  private void cleanAfter(int days) {
    Clock later = Clock.offset(Clock.systemUTC(), Duration.ofDays(days));
    try (Store store = Store.open(site.store.storage(), later)) {
      store.clean(1);
    }
  }

  private void dieAfter(int step) {
    assertThatThrownBy(() -> submitPausingAfter(step, DIE)).isInstanceOf(Death.class);
  }

  private void submitPausingAfter(int step, Runnable meanwhile) throws IOException {
    site.file("store/inbox/a/deep/0.jsonl", page(1, "from a") + page(2, "from a"));
    site.file("store/inbox/b.jsonl.gz", page(2, "from b"));
    submitPausing(STEPS, step, meanwhile);
  }

  private Submitted submitPausing(Set<String> calls, int step, Runnable meanwhile) {
    return submitPausing(MONDAY, calls, step, meanwhile);
  }

  private Submitted submitPausing(
      Submission batch, Set<String> calls, int step, Runnable meanwhile) {
    try (Store store = pausing(calls, step, meanwhile);
        Ingest ingest = new Ingest(store, site.job, 1)) {
      return ingest.submit(batch, Stream.of(PATHS).map(site.folder::resolve).toList());
    }
  }

  private Store pausing(Set<String> calls, int step, Runnable meanwhile) {
    AtomicInteger steps = new AtomicInteger();
    InvocationHandler pausing =
        (proxy, method, arguments) -> {
          Object result;
          try {
            result = method.invoke(site.store.storage(), arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
          if (calls.contains(method.getName()) && steps.incrementAndGet() == step) {
            meanwhile.run();
          }
          return result;
        };
    Storage storage = Intercepted.storage(pausing);
    return Store.open(storage);
  }
}
