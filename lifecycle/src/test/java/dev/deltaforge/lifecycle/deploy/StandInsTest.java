package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A batch that is accepted while the guard refuses a job is read as that job would have read it.
 */
class StandInsTest {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        @dev.deltaforge.api.input.ReplacesSurrogates
        @dev.deltaforge.api.input.CaseSensitive record Note(String id, %s) {}
        public void define(Pipeline job) {
          new java.io.File("%s").exists();
          job.output("words", job.input(Input.of("notes", Note.class, "id").deletedWhen("gone")%s), "id");
        }
      }""";

  private static final String NOT_NEGATIVE =
      ".checkingRecords(it -> Optional.of(\"it is negative\").filter(x -> it.size() < 0))";
  private static final String NARROW = "int size";
  private static final String WIDE = "long size, Optional<String> tag";

  @TempDir Path folder;
  private WordStore words;
  private String checks = "";

  @BeforeEach
  void open() throws IOException {
    words = new WordStore(Store.create(new LocalStorage(folder.resolve("store")), 1));
    deploy("first", NARROW);
    submit("{'id':'a','size':1}\n{'id':'b','size':2}");
    words.run();
  }

  @AfterEach
  void close() {
    words.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewSchemaKeepsItsFieldsAndDeletes(boolean isLive) throws IOException {
    deploy("second", WIDE);
    if (isLive) {
      words.run();
    }
    refuse("second");

    submit("{'id':'c','size':3,'tag':'kept'}\n{'id':'b','gone':true}");
    deploy("mended", WIDE);

    assertRows("{'id':'a','size':1,'tag':null},{'id':'c','size':3,'tag':'kept'}");
  }

  @Test
  void aLineMustStillSuitTheLiveJob() throws IOException {
    deploy("second", WIDE);
    refuse("second");

    assertThatThrownBy(() -> submit("{'id':'c','size':3000000000}"))
        .hasMessageContaining("must also suit the job before");
    submit("{'id':'b','size':3,'tag':'dropped'}");
    assertThat(words.deployments.cancel(Long.MAX_VALUE)).isTrue();

    assertRows("{'id':'a','size':1},{'id':'b','size':3}");
  }

  @Test
  void theMendedJobMayChangeTheSchema() throws IOException {
    refuse("first");
    submit("{'id':'a','size':3}");
    deploy("mended", WIDE);
    String wide = "{'id':'b','size':3000000000,'tag':'kept'}";
    assertThatThrownBy(() -> submit(wide)).hasMessageContaining("must also suit the job before");
    words.run();
    submit(wide);

    assertRows("{'id':'a','size':3,'tag':null},{'id':'b','size':3000000000,'tag':'kept'}");
  }

  @Test
  void aCancelledChangeOfSchemaDropsNoFieldFromLaterBatches() throws IOException {
    deploy("second", WIDE);
    words.run();
    refuse("second");
    deploy("cancelled", "long size");
    assertThat(words.deployments.cancel(Long.MAX_VALUE)).isTrue();

    submit("{'id':'b','size':3,'tag':'kept'}");
    deploy("mended", WIDE);

    assertRows("{'id':'a','size':1,'tag':null},{'id':'b','size':3,'tag':'kept'}");
  }

  @Test
  void aMarkerInAnotherLetterCaseDeletesNothingFromACaseSensitiveInput() throws IOException {
    refuse("first");
    submit("{'id':'b','size':3,'Gone':true}");
    deploy("mended", NARROW);

    assertRows("{'id':'a','size':1},{'id':'b','size':3}");
  }

  @Test
  void anUnpairedSurrogateIsReplacedIfTheInputSaysSo() throws IOException {
    refuse("first");
    submit("{'id':'b\\ud800','size':3}");
    deploy("mended", NARROW);

    assertRows("{'id':'a','size':1},{'id':'b','size':2},{'id':'b\uFFFD','size':3}");
  }

  @Test
  void aDeleteMarkerThatWasNotRecordedIsNotGuessed() throws IOException {
    words.editDeployment(record -> record.remove("deleteMarkers"));
    refuse("first");

    assertThatThrownBy(() -> submit("{'id':'b','size':2,'gone':true}"))
        .hasMessageContaining("which field marks a delete");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anInputWithACheckTakesNoBatch(boolean isOfOlderRelease) throws IOException {
    checks = NOT_NEGATIVE;
    deploy("checking", NARROW);
    words.run();
    if (isOfOlderRelease) {
      words.editDeployment(record -> record.remove("hasChecks"));
    }
    refuse("checking");

    assertUnavailable("{'id':'a','size':-1}");
  }

  @Test
  void norDoesItWhileAJobWithoutTheCheckIsBuilt() throws IOException {
    checks = NOT_NEGATIVE;
    deploy("checking", NARROW);
    words.run();
    refuse("checking");
    checks = "";
    deploy("lax", NARROW);

    assertUnavailable("{'id':'a','size':-1}");
    words.run();
    submit("{'id':'a','size':-1}");
    assertRows("{'id':'a','size':-1},{'id':'b','size':2}");
  }

  @Test
  void norOnceThatBuildHasFailedBesideALiveJobThatIsAway() throws IOException {
    checks = NOT_NEGATIVE;
    deploy("checking", NARROW);
    words.run();
    Path stored =
        folder.resolve("store").resolve(Deployment.of(words.store).orElseThrow().jars().get(0));
    checks = ").filter(it -> 1 / (it.size() - 1) > 0";
    deploy("unsound", NARROW);
    words.editDeployment(
        record -> ((ObjectNode) record.at("/rollout/earlier/0")).put("deployedAtMillis", 0));
    Files.delete(stored);
    assertThatThrownBy(words::run).hasMessageContaining("by zero");

    assertUnavailable("{'id':'a','size':-1}");
  }

  private void assertUnavailable(String line) {
    assertThatThrownBy(() -> submit(line))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private void deploy(String name, String fields) throws IOException {
    String source = SOURCE.formatted(fields, folder.resolve(name), checks);
    words.deploy(JobJars.build(folder, folder.resolve(name + ".jar"), source));
  }

  /** Makes the file that the newest job looks for, and has that job loaded afresh. */
  private void refuse(String name) throws IOException {
    ((JobClasses) Jobs.current(words.store).graph().loader()).taint();
    Files.createFile(folder.resolve(name));
    assertThatThrownBy(() -> Jobs.current(words.store)).isInstanceOf(RefusedException.class);
  }

  private void submit(String lines) {
    var file = new ByteArrayInputStream(lines.replace('\'', '"').getBytes(UTF_8));
    try (Ingest ingest = Jobs.ingest(words.store, 1)) {
      ingest.submit(Submission.fresh(), "batch.jsonl", StreamCompression.UNSTATED, file);
    }
  }

  private void assertRows(String rows) {
    words.run();
    assertThat(words.words().replace('"', '\'')).contains("[" + rows + "]");
    words.verifyHead();
  }
}
