package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.formats.stream.UploadWait;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SchemaChangesTest {
  private static final String PLAIN = "public record Row(String id, int size) {}";
  private static final String WITH_NOTE =
      "public record Row(String id, Optional<String> note, int size) {}";
  private static final String WITHOUT_SIZE = "public record Row(String id) {}";

  @TempDir Path folder;
  private ChangingStore site;

  @BeforeEach
  void open() {
    site = new ChangingStore(folder);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void aStoreWhoseSchemasNeverChangedSavesNone() {
    start(PLAIN, "{'id':'a','size':1}");
    site.deploy(PLAIN);

    assertThat(Schemas.in(site.store).changed()).isEmpty();
  }

  @Test
  void batchesKeepTheFieldOfAJobThatNeverPublishes() {
    JobCode old = start(PLAIN, "{'id':'a','size':1,'note':'before the deployment'}");
    site.deploy(WITH_NOTE);
    site.submit("{'id':'b','size':2,'note':'kept'}");

    assertThat(site.run(old, Mode.INCREMENTAL).mode()).isEqualTo(Mode.INCREMENTAL);
    assertThat(site.table()).containsExactly("{'id':'a','size':1}", "{'id':'b','size':2}");

    site.deploy(WITH_NOTE);
    site.run();
    assertThat(site.table())
        .containsExactly("{'id':'a','note':null,'size':1}", "{'id':'b','note':'kept','size':2}");
  }

  @Test
  void linesMustSuitTheOldJobUntilTheNewOneHasPublished() {
    start(
        "enum E {A, C} public record Row(String id, E e, int n, int gone) {}",
        "{'id':'a','e':'C','n':1,'gone':1}");
    site.deploy("enum E {A, B, C} public record Row(String id, E e, long n) {}");
    List<String> forTheNewJob =
        List.of(
            "{'id':'b','e':'B','n':1,'gone':1}",
            "{'id':'c','e':'A','n':3000000000,'gone':1}",
            "{'id':'d','e':'A','n':1}");

    for (String line : forTheNewJob) {
      assertThatThrownBy(() -> site.submit(line))
          .hasMessageContaining("must also suit the job before");
    }
    site.run();
    forTheNewJob.forEach(site::submit);
    site.run();

    assertThat(site.table())
        .containsExactly(
            "{'id':'a','e':'C','n':1}",
            "{'id':'b','e':'B','n':1}",
            "{'id':'c','e':'A','n':3000000000}",
            "{'id':'d','e':'A','n':1}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Float", "List<Float>", "Optional<Float>"})
  void aFloatNeverBecomesADouble(String type) {
    String narrow = "public record Row(String id, %s size) {}".formatted(type);
    start(narrow, type.startsWith("List") ? "{'id':'a','size':[0.1]}" : "{'id':'a','size':0.1}");

    assertThatThrownBy(() -> site.deploy(narrow.replace("Float", "Double")))
        .hasMessageContainingAll("'size' is a double", "migrate");
  }

  @Test
  void aStoreThatAnEarlierReleaseHasWidenedTakesItsJobAndLaterOnes() {
    String wide = "public record Row(String id, double size) {}";
    start(wide.replace("double", "float"), "{'id':'a','size':1}");
    site.deploy("public record Row(String id, float size, Optional<String> note) {}");
    site.store.updateSchemas(
        saved -> {
          ObjectNode all = WIRE.read(saved.orElseThrow(), ObjectNode.class);
          ObjectNode input = (ObjectNode) all.get("changed").elements().next();
          JsonNode narrow = ((ArrayNode) input.get("versions")).remove(0);
          ((ArrayNode) input.get("versions")).removeAll().add(narrow);
          byte[] widened = narrow.toString().replace("FLOAT", "DOUBLE").getBytes(UTF_8);
          input.set("deployed", WIRE.read(widened, JsonNode.class));
          return Optional.of(WIRE.write(all));
        });

    site.deploy(wide);
    site.submit("{'id':'b','size':1234567.891}");
    site.run();
    site.deploy(wide.replace("size", "size, Optional<Long> more"));
    site.run();

    assertThat(site.table())
        .containsExactly(
            "{'id':'a','size':1.0,'more':null}", "{'id':'b','size':1234567.891,'more':null}");
  }

  @Test
  void anUpgradeDoesNotUndoACutoverThatNoBatchHasFollowed() {
    start(PLAIN, "{'id':'a','size':1}");
    JobCode job = site.deploy(WITHOUT_SIZE);
    String beforeUpgrade = job.identity().replaceFirst("state\\d+", "state0") + "0";
    site.run(
        new JobCode(
            beforeUpgrade,
            job.graph(),
            job.className(),
            job.jars(),
            PlanFingerprint.NONE,
            Map.of()),
        Mode.FULL);

    site.submit("{'id':'b'}");
    site.run();

    assertThat(site.table()).containsExactly("{'id':'a'}", "{'id':'b'}");
  }

  @Test
  void aDropCanBeUndoneUntilABatchFollowsTheCutover() {
    start(PLAIN, "{'id':'a','size':1}");
    site.deploy(WITHOUT_SIZE);
    site.submit("{'id':'b','size':2}");
    site.run();
    site.deploy(PLAIN);
    site.run();
    assertThat(site.table()).containsExactly("{'id':'a','size':1}", "{'id':'b','size':2}");

    site.deploy(WITHOUT_SIZE);
    site.run();
    site.submit("{'id':'b','size':3}");

    assertThatThrownBy(() -> site.deploy(PLAIN)).hasMessageContaining("'size' is required");
    assertThatThrownBy(() -> site.deploy("public record Row(String id, Optional<String> size) {}"))
        .hasMessageContaining("may have it as int");
    assertThatThrownBy(() -> site.deploy("public record Row(String id, Optional<Long> size) {}"))
        .hasMessageContainingAll("'size' was dropped", "another name");
  }

  @Test
  void otherChangesAreRefusedWithTheReasonAndChangeNothing() {
    String types =
        "enum K {X, Y} enum E {A, B} record In(long n, Optional<Double> d) {} public record Row(K id, E e, List<In> ins) {}";
    JobCode old = start(types, "{'id':'X','e':'A','ins':[]}");
    List<List<String>> changes =
        List.of(
            List.of("long n", "int n", "'ins.n' has the type int"),
            List.of("long n", "double n", "'ins.n' has the type double"),
            List.of("long n", "long renamed", "'ins.renamed' is required"),
            List.of("Optional<Double> d", "double d", "'ins.d' is required"),
            List.of("List<In> ins", "In ins", "may have it as list of"),
            List.of("{A, B}", "{A}", "lacks the constant B"),
            List.of("{X, Y}", "{X, W, Y}", "only after its last"),
            List.of("K id", "@Descending K id", "kept records are sorted by"));

    for (List<String> change : changes) {
      assertThatThrownBy(() -> site.deploy(types.replace(change.get(0), change.get(1))))
          .hasMessageContainingAll(change.get(2), "export --input rows");
    }
    assertThat(Jobs.current(site.store).identity()).isEqualTo(old.identity());
    assertThat(Schemas.in(site.store).changed()).isEmpty();
  }

  @Test
  void aKeyThatIsWidenedStillFindsItsRecords() {
    start(
        "enum K {X} record Id(K k, int n) {} public record Row(Id id) {}",
        "{'id':{'k':'X','n':-300}}",
        "{'id':{'k':'X','n':7}}");
    site.deploy("enum K {X, Y} record Id(K k, long n) {} public record Row(Id id) {}");
    site.run();
    site.submit("{'id':{'k':'X','n':-300},'deleted':true}", "{'id':{'k':'Y','n':3000000000}}");
    site.run();

    assertThat(site.table())
        .containsExactly("{'id':{'k':'X','n':7}}", "{'id':{'k':'Y','n':3000000000}}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "@Descending "})
  void theScaleOfADecimalKeySurvives(String order) {
    start("public record Row(%sBigDecimal id) {}".formatted(order), "{'id':1.50}", "{'id':-2.50}");
    site.deploy("public record Row(%sBigDecimal id, Optional<Integer> n) {}".formatted(order));
    site.submit("{'id':3.50,'n':3}", "{'id':4.50}");
    site.run();

    assertThat(site.table())
        .containsExactly(
            "{'id':-2.50,'n':null}",
            "{'id':1.50,'n':null}",
            "{'id':3.50,'n':3}",
            "{'id':4.50,'n':null}")
        .isEqualTo(site.keptInput());
  }

  @Test
  void aRecordThatIsSentAgainIsNoChangeAndStaysInQuarantine() {
    String[] lines = {"{'id':'a','size':1}", "{'id':'b','size':2}"};
    start(PLAIN, lines);
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("a")));
    site.deploy("public record Row(String id, Optional<String> note, BigDecimal size) {}");
    site.run();

    site.submit(lines);

    assertThat(site.run().changedRecords()).isZero();
    assertThat(site.quarantines().record(Optional.empty(), List.of("a")))
        .asString(UTF_8)
        .isEqualTo("{\"id\":\"a\",\"note\":null,\"size\":1}");
    site.quarantines().release(QuarantineRequest.of("rows", List.of("a")));
    site.run();
    assertThat(site.table()).contains("{'id':'a','note':null,'size':1}");
  }

  @Test
  void theJobsCheckSeesANewField() {
    start(PLAIN, "{'id':'a','size':1}");
    site.deploy(WITH_NOTE);

    assertThatThrownBy(() -> site.submit("{'id':'a','size':1,'note':'forbidden'}"))
        .hasMessageContaining("it is forbidden");
  }

  @Test
  void linesMustPassTheOldJobsCheckUntilTheNewOneHasPublished() {
    start(PLAIN, "{'id':'a','size':1}");
    site.deploy(PLAIN, "other");
    site.deploy(WITH_NOTE, "banned");

    assertThatThrownBy(() -> site.submit("{'id':'forbidden','size':1}"))
        .hasMessageContainingAll("it is forbidden", "must also suit the job before");
    assertThatThrownBy(() -> site.submit("{'id':'banned','size':1}"))
        .hasMessageContaining("it is forbidden");
    site.submit("{'id':'other','size':1,'note':'forbidden, but the old job cannot see it'}");
    site.run();
    site.submit("{'id':'forbidden','size':1}");
  }

  @Test
  void anUploadThatWouldLoseANewFieldIsToldToTryAgain() {
    start(PLAIN, "{'id':'a','size':1}");
    Submission batch = Submission.fresh();
    String line = "{'id':'a','size':1,'note':'new'}";

    assertThatThrownBy(() -> submitWhileDeploying(batch, line, WITH_NOTE))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    site.submit(batch, line);
    submitWhileDeploying(
        Submission.fresh(),
        "{'id':'b','size':2}",
        "public record Row(String id, Optional<String> note) {}");
    site.run();

    assertThat(site.table()).containsExactly("{'id':'a','note':'new'}", "{'id':'b','note':null}");
  }

  @Test
  void stagedFilesAreRefusedIfTheyLackANewFieldUnlessTheirBatchIsARepeat() {
    start(PLAIN, "{'id':'a','size':1}");
    Submission first = Submission.fresh();
    String line = "{'id':'a','size':2,'note':'new'}";
    site.ingest.accept(first, List.of(stage(first, line)));
    StagedBatch early = stage(Submission.fresh(), line);
    site.deploy(WITH_NOTE);

    assertThatThrownBy(() -> site.ingest.accept(Submission.fresh(), List.of(early)))
        .hasMessageContaining("gained a field");
    assertThat(site.ingest.accept(first, List.of(stage(first, line))).duplicate()).isTrue();
    assertThatThrownBy(() -> site.submit(first, "{'id':'a','size':3}"))
        .hasMessageContaining("with other content");
  }

  @Test
  void aSnapshotsFileIsParsedAgainOnceOtherFieldsAreKept() throws IOException {
    start(PLAIN, "{'id':'a','size':1}");
    List<Path> file =
        List.of(
            Files.write(folder.resolve("all.jsonl"), ChangingStore.bytesOf("{'id':'a','size':2}")));
    site.deploy(WITHOUT_SIZE);
    site.ingest.submit(Submission.fresh().withKind(Submission.Kind.SNAPSHOT), file);
    site.run();
    site.ingest.submit(Submission.fresh().withKind(Submission.Kind.SNAPSHOT), file);

    assertThat(site.run().changedRecords()).isOne();
  }

  @Test
  void aJobThatHasBeenReplacedFailsOnARecordThatItCannotRead() {
    JobCode old = start(PLAIN, "{'id':'a','size':1}");
    site.deploy(PLAIN.replace("int", "long"));
    site.run();
    site.submit("{'id':'a','size':3000000000}");

    assertThatThrownBy(() -> site.run(old, Mode.AUTO)).hasMessageContaining("cannot be read as");
  }

  private JobCode start(String types, String... lines) {
    JobCode job = site.deploy(types);
    site.submit(lines);
    site.run();
    return job;
  }

  private StagedBatch stage(Submission batch, String line) {
    return site.ingest.stage(
        batch,
        "file",
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(ChangingStore.bytesOf(line)),
        UploadWait.ALONE);
  }

  private void submitWhileDeploying(Submission batch, String line, String types) {
    InputStream deploying =
        new ByteArrayInputStream(new byte[0]) {
          @Override
          public void close() {
            site.deploy(types);
          }
        };
    InputStream body =
        new SequenceInputStream(new ByteArrayInputStream(ChangingStore.bytesOf(line)), deploying);
    site.ingest.submit(batch, "body", StreamCompression.UNSTATED, body);
  }
}
