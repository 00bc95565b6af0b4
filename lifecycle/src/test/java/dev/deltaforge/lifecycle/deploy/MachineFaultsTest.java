package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.source.LocalFile;
import dev.deltaforge.guard.GuardedLoader;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.metadata.Precondition;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine's trouble is no verdict on a record, a request or a job. */
@EnabledOnOs(OS.LINUX)
class MachineFaultsTest {
  private static final String SOURCE =
      """
      import java.io.*;
      import java.nio.file.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Word(String word, long count) {}
        interface Io { void run() throws IOException; }
        static Note after(Note note, Io io) {
          try { io.run(); return note; } catch (IOException e) { throw new IllegalStateException("unreadable"); }
        }
        static boolean isBroken() { return Outside.exists("%s"); }
        static Note spill(Note note) {
          return after(note, () -> { if (isBroken()) try (var out = Outside.fullDisk()) { out.write(1); } });
        }
        static Note spillOrGuess(Note note) {
          try { return spill(note); } catch (RuntimeException e) { return new Note(note.id(), "guess"); }
        }
        public void define(Pipeline job) {
          Input<Note> input = Input.of("notes", Note.class, "id");
          UnaryOperator<Rows<Note>> step = rows -> rows;
          %s;
          job.output("words", step.apply(job.input(input)).groupBy(String.class, Note::text)
              .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
        }
      }""";

  private static final String FAILS_TO_LOAD =
      "if (isBroken()) throw new UnsupportedClassVersionError()";

  @TempDir Path folder;
  private Path broken;
  private WordStore words;

  @BeforeEach
  void open() {
    broken = folder.resolve("broken");
    words = new WordStore(Store.create(new LocalStorage(folder.resolve("store")), 1));
  }

  @AfterEach
  void close() {
    words.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "map(Note.class, Mine::spill)",
        "map(Note.class, Mine::spillOrGuess)",
        "tryMap(Note.class, Mine::spill).results()",
        "costlyMap(dev.deltaforge.api.costly.CostlyMap.of(\"ask\", Note.class, Note.class, Mine::spillOrGuess).version(\"1\"), note -> note, Note.class, (note, answer) -> answer)"
      })
  void aFullDiskStopsTheRunWhateverTheJobMakesOfIt(String step) throws IOException {
    deploy("step = rows -> rows." + step);
    words.submit("notes", "fox");
    words.run();
    Files.createFile(broken);

    assertUnavailable(() -> words.tick("hen"), "No space left on device");

    Files.delete(broken);
    words.run();
    assertThat(words.words()).contains("fox", "hen").doesNotContain("guess");
  }

  @Test
  void aParsersExceptionIsTheRecordsFaultWhateverItSays() throws IOException {
    deploy(
        "step = rows -> rows.map(Note.class, note -> after(note, () -> { throw new IOException(note.text()); }))");
    words.submit("notes", "No space left on device");

    assertThatThrownBy(words::tick).isInstanceOf(PoisonRecordException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobWhoseScratchWasCleanedIsLoadedAgain(boolean wholly) throws IOException {
    deploy(
        "Path model = job.scratch().resolve(\"model\"); after(null, () -> Files.createFile(model)); class Kept { static Path file; } Kept.file = model;"
            + "step = rows -> rows.tryMap(Note.class, note -> after(note, () -> %s)).results()"
                .formatted(
                    wholly
                        ? "Files.delete(Files.createTempFile(null, null))"
                        : "Files.size(Kept.file)"));
    words.submit("notes", "fox");
    words.run();
    Path scratch = ((GuardedLoader) Jobs.current(words.store).graph().loader()).guard().scratch();
    Files.delete(scratch.resolve("model"));
    if (wholly) {
      Files.delete(scratch);
    }

    words.tick("hen");

    assertThat(words.words()).contains("fox", "hen");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "Files.createFile(model) | Files.size(model)",
        "model.toFile().createNewFile() | new FileInputStream(model.toFile()).close()",
        "new FileOutputStream(model.toFile()).close() | Files.size(model)",
        "new RandomAccessFile(model.toFile(), \"rw\").close() | Files.size(model)",
        "Files.move(Files.createTempFile(null, null), model) | Files.size(model)",
        "Files.createFile(Files.createTempDirectory(null).resolve(\"model\")).getParent().toFile().renameTo(top.toFile()) | Files.size(model)",
        "Files.createFile(model); top.toFile().delete() | Files.size(model)",
        "Files.createFile(model) | top.toFile().list()[0].length()",
        "Files.createFile(model) | try (var all = Files.list(top)) { all.findAny().get(); }"
      })
  void soIsOneThatUnpackedTheFileOnFirstUse(String unpack, String use) throws IOException {
    deploy(
        """
        class Kept { static boolean isUnpacked; }
        step = rows -> rows.tryMap(Note.class, note -> !note.text().startsWith("pdf") ? note : after(note, () -> {
          Path top = Path.of(System.getProperty("java.io.tmpdir"), "top"), model = top.resolve("model");
          if (!Kept.isUnpacked) { Files.createDirectory(top); %s; Kept.isUnpacked = true; }
          if (note.text().equals("pdfs")) { %s; }
        })).results()"""
            .formatted(unpack, use));
    words.submit("notes", "pdf");
    words.run();
    Path scratch = ((GuardedLoader) Jobs.current(words.store).graph().loader()).guard().scratch();
    Files.delete(scratch.resolve("top/model"));

    words.tick("pdfs");

    assertThat(words.words()).contains("pdfs");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "secure.deleteFile(file.getFileName())",
        "secure.move(file.getFileName(), secure, Path.of(\"other\"))",
        "Files.newByteChannel(file, StandardOpenOption.DELETE_ON_CLOSE).close()",
        "Files.delete(Files.createSymbolicLink(Files.createTempDirectory(null).resolve(\"link\"), file.getParent()).resolve(\"work\"))"
      })
  void aJobsOwnDeleteIsNoFault(String delete) throws IOException {
    deploy(
        """
        Path file = job.scratch().resolve("work");
        after(null, () -> Files.createFile(file));
        step = rows -> rows.map(Note.class, note -> after(note, () -> {
          try (var secure = (SecureDirectoryStream<Path>) Files.newDirectoryStream(file.getParent())) { %s; }
          Files.createFile(file);
        }))"""
            .formatted(delete));
    words.submit("notes", "fox");

    words.run();

    assertThat(words.words()).contains("fox");
  }

  @Test
  void norIsThatOfAProgramWhichItStarts() throws IOException {
    askWithAProgram(
        """
        Path file = Files.createTempFile(null, null);
        new ProcessBuilder("rm", file.toString()).start().waitFor();
        return new Note(note.id(), "left " + Files.deleteIfExists(file));""");

    assertThat(words.words()).contains("left false");
  }

  @Test
  void aJobThatStartsProgramsIsLoadedAgainForANewFileToo() throws IOException {
    askWithAProgram(
        """
        class Kept { static Path file; }
        if (Kept.file == null) Kept.file = Files.createTempFile(null, null);
        new ProcessBuilder("rm", "-f").start().waitFor();
        return new Note(note.id(), Files.exists(Kept.file) ? "<" + Kept.file + ">" : "guess");""");
    Files.delete(Path.of(words.words().split("[<>]", -1)[1]));

    assertUnavailable(() -> words.tick("hen"), "Something else has deleted");

    words.run();
    assertThat(words.words()).doesNotContain("guess");
  }

  @Test
  void aProgramMayDeleteTheFileOfAnEarlierTask() throws IOException {
    askWithAProgram(
        """
        class Kept { static Path file; }
        Path old = Kept.file;
        Kept.file = Files.createTempFile(null, null);
        new ProcessBuilder("rm", "-f", old == null ? "" : old.toString()).start().waitFor();
        return new Note(note.id(), old == null || Files.exists(old) ? "kept" : "evicted");""");

    words.tick("hen");

    assertThat(words.words()).contains("evicted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Files.exists(file)", "program.exitValue() == 0"})
  void aCleanerThatComesWhileAProgramRunsIsNoticed(String isRead) throws Exception {
    try (var cleaner = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var cleaning =
          new FutureTask<>(
              () -> {
                try (Socket job = cleaner.accept()) {
                  String file = new DataInputStream(job.getInputStream()).readUTF();
                  String top = file.replaceFirst("(deltaforge-scratch-\\d+).*", "$1");
                  return new ProcessBuilder("find", top, "-type", "f", "-delete").start().waitFor();
                }
              });
      new Thread(cleaning).start();
      String function =
          """
          Path file = Files.createTempFile(null, null);
          Process program = new ProcessBuilder("cat", "-", file.toString()).start();
          try (var cleaner = new java.net.Socket(java.net.InetAddress.getLoopbackAddress(), %d)) {
            cleaner.setSoTimeout(60_000);
            new java.io.DataOutputStream(cleaner.getOutputStream()).writeUTF(file.toString());
            cleaner.getInputStream().read();
          }
          program.getOutputStream().close();
          program.waitFor();
          return new Note(note.id(), %s ? "known" : "guess");"""
              .formatted(cleaner.getLocalPort(), isRead);

      assertUnavailable(() -> askWithAProgram(function), "Something else has deleted");
    }
  }

  @Test
  void aSecondProgramMayEmptyTheScratchFolder() throws IOException {
    askWithAProgram(
        """
        Path file = Files.createTempFile(null, null);
        new ProcessBuilder("rm", "-f").start().waitFor();
        for (File each : file.toFile().getParentFile().listFiles()) {
          new ProcessBuilder("rm", "-r", each.toString()).start().waitFor();
        }
        return new Note(note.id(), "left " + Files.exists(file));""");

    assertThat(words.words()).contains("left false");
  }

  @Test
  void aProcessThatAProgramLeavesBehindMayDeleteAFile() throws IOException {
    askWithAProgram(
        """
        Path file = Files.createTempFile(null, null);
        String worker = "(while [ -e $0 -a ! -e $0.go ]; do sleep 0.1; done; rm $0) >/dev/null 2>&1 &";
        new ProcessBuilder("sh", "-c", worker, file.toString()).start().waitFor();
        Files.createFile(Path.of(file + ".go"));
        for (int i = 0; i < 600 && Files.exists(file); i++) Thread.sleep(100);
        return new Note(note.id(), "left " + Files.exists(file));""");

    assertThat(words.words()).contains("left false");
  }

  @Test
  void aCleanerByAgeIsNoticedIfAProgramGaveAFileAnOldDate() throws Exception {
    askWithAProgram(
        """
        class Kept { static Path model; }
        if (Kept.model == null) {
          Kept.model = Files.createTempDirectory(null).resolve("words");
          new ProcessBuilder("sh", "-c", "touch -t 200101010000 $0", Kept.model.toString()).start().waitFor();
        }
        return new Note(note.id(), Files.exists(Kept.model) ? "<" + Kept.model + ">" : "guess");""");
    String model = words.words().split("[<>]", -1)[1];
    String top = model.replaceFirst("(deltaforge-scratch-\\d+).*", "$1");
    new ProcessBuilder("find", top, "-type", "f", "-mtime", "+7", "-delete").start().waitFor();

    words.tick("hen");

    assertThat(words.words()).doesNotContain("guess");
  }

  @Test
  void soIsOneThatComesBeforeThatCallHasEnded() {
    assertThatThrownBy(
            () ->
                askWithAProgram(
                    """
                    Path model = Files.createTempDirectory(null).resolve("words");
                    new ProcessBuilder("sh", "-c", "sleep 1; touch -t 200101010000 $0", model.toString()).start().waitFor();
                    String top = model.getParent().getParent().getParent().toString();
                    new ProcessBuilder("sh", "-c", "find $0 -type f -mtime +7 -delete", top).start().waitFor();
                    return new Note(note.id(), "guess");"""))
        .hasMessageContaining("Something else has deleted files");
  }

  private void askWithAProgram(String function) throws IOException {
    String code =
        """
        step = rows -> rows.costlyMap(dev.deltaforge.api.costly.CostlyMap.of("ask", Note.class, Note.class, note -> { %s })
            .version("1"), note -> note, Note.class, (note, answer) -> answer)"""
            .formatted(function);
    Path jar = JobJars.build(folder, folder.resolve("mine.jar"), SOURCE.formatted(broken, code));
    var declared =
        new Declarations(Map.of(), Map.of(), Set.of(), Set.of(), Set.of("rm", "cat", "sh"));
    var spec =
        new JobSpec(List.of(jar), Map.of(), Map.of(), declared, Optional.empty(), Optional.empty());
    new Deployer("Mine", spec).deployTo(words.store);
    words.submit("notes", "fox");
    words.run();
  }

  @Test
  void aJobMayRemoveWhatItsDefineHasLeft() throws IOException {
    deploy(
        "File model = new File(job.scratch().toFile(), \"a/b\"); model.mkdirs(); class Kept { static File file; } Kept.file = model;"
            + "step = rows -> rows.filter(note -> { File a = Kept.file.getParentFile(); a.renameTo(new File(a + \"2\")); return !Kept.file.exists(); })");
    words.submit("notes", "fox");

    words.run();

    assertThat(words.words()).contains("fox");
  }

  @Test
  void aCheckThatMeetsAFullDiskRefusesNothing() throws IOException {
    deploy("input = input.checkingRecords(note -> { spill(note); return Optional.empty(); })");
    assertSameBatchIsAcceptedOnceMended("No space left on device");
  }

  @Test
  void aJobThatCannotBeLoadedHereRefusesNothing() throws IOException {
    unload(deploy(FAILS_TO_LOAD));
    assertSameBatchIsAcceptedOnceMended("Cannot load the job");
  }

  @Test
  void aWrongSettingOfTheProcessRefusesNothing() throws IOException {
    deploy("");
    Submission batch = Submission.fresh();
    try (Ingest ingest =
        Jobs.ingest(
            words.store,
            () -> {
              throw wrongSetting();
            },
            1)) {
      assertUnavailable(() -> ingest.submit(batch, List.of(file())), "AWS_REGION");
    }

    submit(batch);

    assertThat(words.store.accepted()).isEqualTo(1);
  }

  @Test
  void aFileThatCannotBeOpenedHasNoBadLine() throws IOException {
    deploy("");
    LocalFile gone = new LocalFile(folder.resolve("gone.jsonl").toString(), false);
    try (Ingest ingest = Jobs.ingest(words.store, 1)) {
      assertUnavailable(
          () ->
              ingest.submitOnce(
                  Submission.fresh(),
                  List.of(gone),
                  Optional.empty(),
                  Precondition.NONE,
                  (batch, files) -> batch),
          "gone.jsonl");
    }
  }

  @Test
  void aDefineThatMeetsAFullDiskDoesNotEndItsDeployment() throws IOException {
    unload(deployBesideALiveJob("spill(null)"));
    Files.createFile(broken);
    assertUnavailable(words::build, "No space left on device");
    Files.delete(broken);

    assertThat(words.build()).isPresent();
  }

  @Test
  void aLackOfThreadsDoesNotEndADeployment() throws IOException {
    deployBesideALiveJob(
        "step = rows -> rows.filter(note -> { if (isBroken()) throw new IllegalStateException(new OutOfMemoryError(\"unable to create native thread\")); return true; })");
    Files.createFile(broken);
    assertUnavailable(words::build, "native thread");
    Files.delete(broken);

    assertThat(words.build()).isPresent();
  }

  @Test
  void aLackOfDirectMemoryThatOthersHoldDoesNotEndADeployment() throws IOException {
    deployOneThatLacksDirectMemory(0, 10);
    assertUnavailable(words::build, "direct buffer memory");
    Files.delete(broken);

    assertThat(words.build()).isPresent();
  }

  @ParameterizedTest
  @CsvSource({"0, 2000", "900, 10"})
  void aJobThatExhaustsDirectMemoryEndsItsDeployment(int held, int asked) throws IOException {
    deployOneThatLacksDirectMemory(held, asked);
    assertThatThrownBy(words::build).hasMessageContaining("direct buffer memory");
    Files.delete(broken);

    assertThat(words.build()).isEmpty();
  }

  private void deployOneThatLacksDirectMemory(int held, int asked) throws IOException {
    deployBesideALiveJob(
        """
        class Kept { static Object buffer; }
        step = rows -> rows.filter(note -> {
          Kept.buffer = java.nio.ByteBuffer.allocateDirect(%d);
          if (isBroken()) throw new OutOfMemoryError(
              "Cannot reserve %d bytes of direct buffer memory (allocated: 995, limit: 1000)");
          return true;
        })"""
            .formatted(held, asked));
    Files.createFile(broken);
  }

  @Test
  void aWrongSettingOfTheProcessDoesNotEndADeployment() throws IOException {
    deployBesideALiveJob("");
    assertThatThrownBy(
            () ->
                words.build(
                    () -> {
                      throw wrongSetting();
                    }))
        .hasMessageContaining("AWS_REGION");

    assertThat(words.build()).isPresent();
  }

  @Test
  void aWorkerThatCannotLoadTheDriversJobIsUnavailable() throws IOException {
    JobCode job = deploy(FAILS_TO_LOAD);
    unload(job);
    Files.createFile(broken);

    assertUnavailable(() -> JobName.of(job).load(words.store.storage()), "Cannot load the job");
  }

  @Test
  void aWorkerWithAnotherJavaIsUnavailable() throws IOException {
    JobCode job = deploy("");
    String identity = job.identity().replaceFirst(" java\\d+", " java11");
    JobName name =
        JobName.of(
            new JobCode(
                identity,
                job.graph(),
                job.className(),
                job.jars(),
                PlanFingerprint.NONE,
                Map.of()));

    assertUnavailable(() -> name.load(words.store.storage()), "same versions of Java");
  }

  private void assertSameBatchIsAcceptedOnceMended(String message) throws IOException {
    Submission batch = Submission.fresh();
    Files.createFile(broken);
    assertUnavailable(() -> submit(batch), message);
    Files.delete(broken);

    submit(batch);

    assertThat(words.store.accepted()).isEqualTo(1);
  }

  private static void assertUnavailable(ThrowingCallable work, String message) {
    assertThatThrownBy(work)
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessageContaining(message);
  }

  private static DeltaForgeException wrongSetting() {
    return new DeltaForgeException(ErrorCode.BAD_USAGE, "Set AWS_REGION.");
  }

  private static void unload(JobCode job) {
    ((JobClasses) job.graph().loader()).taint();
  }

  private JobCode deployBesideALiveJob(String code) throws IOException {
    words.deploy(WordStore.jar(folder, "old"));
    words.submit("notes", "fox");
    words.run();
    return deploy(code);
  }

  private JobCode deploy(String code) throws IOException {
    return Jobs.deploy(
        words.store,
        "Mine",
        List.of(JobJars.build(folder, folder.resolve("mine.jar"), SOURCE.formatted(broken, code))));
  }

  private void submit(Submission batch) throws IOException {
    try (Ingest ingest = Jobs.ingest(words.store, 1)) {
      ingest.submit(batch, List.of(file()));
    }
  }

  private Path file() throws IOException {
    return Files.writeString(folder.resolve("a.jsonl"), "{\"id\": \"a\", \"text\": \"fox\"}");
  }
}
