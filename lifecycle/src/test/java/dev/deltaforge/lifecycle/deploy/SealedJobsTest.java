package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Whatever a job reads and however that changes, the job is refused or equals a rerun. */
class SealedJobsTest {
  private static final String SOURCE =
      """
      import java.io.*;
      import java.nio.file.*;
      import java.util.concurrent.*;
      import javax.xml.transform.*;
      import javax.xml.transform.stream.*;
      public class Mine implements Job {
        record Note(String id, String text) {}
        record Word(String word, long count) {}
        static final Path FILE = Path.of("%s"), FOLDER = FILE.getParent(), LATER = FOLDER.resolve("later");
        static final String SERVICE = "http://127.0.0.1:%d/";
        static Path declared;
        static Object kept;
        static class Lazy { static final String TEXT = value(); }
        static Object read() throws Exception { %s }
        static String value() { try { return String.valueOf(read()); } catch (Exception e) { throw new IllegalStateException(e); } }
        static Source sheet(String body) { return new StreamSource(new StringReader("<stylesheet xmlns='http://www.w3.org/1999/XSL/Transform' version='1.0'>" + body + "</stylesheet>")); }
        public void define(Pipeline job) {
          declared = job.file("word");
          Input<Note> input = Input.of("notes", Note.class, "id");
          Function<Note, String> word = note -> "plain", ask = null;
          %s;
          Rows<Note> notes = job.input(input);
          if (ask != null) {
            var map = dev.deltaforge.api.costly.CostlyMap.of("ask", Note.class, String.class, ask::apply).version("1");
            notes = notes.costlyMap(map, note -> note, Note.class, (note, answer) -> new Note(note.id(), answer));
            word = Note::text;
          }
          job.output("words", notes.groupBy(String.class, word::apply)
              .reduce("count", Reducers.count()).map(Word.class, Word::new), "word");
        }
      }""";

  private static final Map<String, String> PLACES =
      Map.of(
          "define",
          "String text = value(); word = note -> text",
          "initializer",
          "word = note -> Lazy.TEXT",
          "step",
          "word = note -> value()",
          "costly map",
          "ask = note -> value()",
          "its field",
          "ask = note -> Lazy.TEXT",
          "check",
          "input = input.checkingRecords(note -> Optional.of(value()).filter(note.text()::equals))");

  private final TimeZone zone = TimeZone.getDefault();
  @TempDir Path folder;
  private Path file;
  private HttpServer service;
  private Store store;
  private WordStore words;

  @BeforeEach
  void open() throws IOException {
    file = Files.writeString(Files.createDirectory(folder.resolve("side")).resolve("word"), "old");
    System.setProperty("sealed.word", "old");
    service = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    service.start();
    store = Store.create(new LocalStorage(folder.resolve("store")), 1);
    words = new WordStore(store);
  }

  @AfterEach
  void close() {
    words.close();
    service.stop(0);
    System.clearProperty("sealed.word");
    System.clearProperty("declared.word");
    TimeZone.setDefault(zone);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "sealed-jobs.txt", delimiter = '|', quoteCharacter = '`')
  void aJobIsRefusedOrEqualsARerun(String place, String outcome, String code) throws IOException {
    if (outcome.startsWith("=")) {
      buildChangeAndRefresh(place, code);
      assertThat(words.words()).contains(rows(outcome.substring(1), 3));
      words.verifyHead();
    } else {
      // Only a PoisonRecordException could have a record quarantined.
      assertThatThrownBy(() -> buildChangeAndRefresh(place, code))
          .isExactlyInstanceOf(
              place.equals("define") ? RefusedException.class : DeltaForgeException.class)
          .hasMessageContainingAll("may not", "Mine", outcome);
      assertThat(store.accepted() - store.head().inputVersion())
          .isEqualTo(store.deployment().isEmpty() ? 0 : 1);
      if (PLACES.get(place).startsWith("ask")) {
        // Saved answers outlast a full run, so not even the first prompt may have been used.
        assertThatThrownBy(() -> words.publish(Mode.FULL)).hasMessageContaining(outcome);
        assertThat(store.head().number()).isZero();
      }
    }
  }

  @Test
  void uploadsGoOnWhileARefusedJobWaitsForItsDeployment() throws IOException {
    String code = "return Files.exists(LATER);";
    assertThatThrownBy(() -> buildChangeAndRefresh("define", code))
        .isInstanceOf(RefusedException.class);

    words.submit("notes", "hen");
    assertThatThrownBy(() -> words.put("notes", "a", "\",\"text\":{},\"more\":\""))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.BAD_INPUT));
    assertThatThrownBy(words::run).hasMessageContaining("--absent");
    assertThat(words.words()).contains(rows("false", 2));

    deploy("define", code, file.resolveSibling("later").toString());
    words.submit("notes", "owl");
    words.run();
    assertThat(words.words()).contains(rows("false", 5));
    words.verifyHead();
  }

  @Test
  void aRefusedCheckDoesNotCallTheBatchBad() throws IOException {
    deploy("check", "try { return Files.readString(FILE); } catch (Exception e) { return \"\"; }");

    assertThatThrownBy(words::tick)
        .hasMessageContaining("--file")
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));

    deploy("check", "return Files.readString(declared);");
    words.tick();
    assertThat(words.words()).contains(rows("plain", 1));
  }

  private void buildChangeAndRefresh(String place, String code) throws IOException {
    deploy(place, code);
    words.tick();
    Files.writeString(file, "newer");
    Files.createSymbolicLink(file.resolveSibling("later"), file);
    System.setProperty("sealed.word", "new");
    System.setProperty("declared.word", "new");
    TimeZone.setDefault(TimeZone.getTimeZone("GMT+01:23"));
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
    // As after a restart.
    ((JobClasses) Jobs.current(store).graph().loader()).taint();
    assertThat(words.tick().mode()).isEqualTo(Mode.INCREMENTAL);
  }

  private void deploy(String place, String code, String... absent) throws IOException {
    String source = SOURCE.formatted(file, service.getAddress().getPort(), code, PLACES.get(place));
    Path jar = JobJars.build(folder, folder.resolve("mine.jar"), source);
    var declarations =
        new Declarations(
            Map.of("WORD", "old"),
            Map.of("declared.word", "old"),
            Set.of("KEY"),
            Set.of(absent),
            Set.of());
    var spec =
        new JobSpec(
            List.of(jar),
            Map.of(),
            Map.of("word", file),
            declarations,
            Optional.empty(),
            Optional.empty());
    Deployer.following(store, "Mine", spec).deployTo(store);
  }

  private static String rows(String word, int count) {
    return "[{\"word\":\"%s\",\"count\":%d}]".formatted(word, count);
  }
}
