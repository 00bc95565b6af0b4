package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Only the fields of the live job say whether two records are equal, and whether a line is sound.
 */
class LiveFieldsTest {
  private static final String PLAIN = "record Row(BigDecimal id, String v) {}";
  private static final String WIDER =
      "record Row(BigDecimal id, String v, Optional<String> lang) {}";
  private static final String NUMBERED =
      "record Row(BigDecimal id, String v, Optional<Long> lang) {}";
  private static final String LINE = "{'id':1.50,'v':'a','lang':'en','at':20}";
  private static final String SEEN = " record Seen(BigDecimal id) {}";
  private static final String READS_KEY = ".readAs(Seen.class, it -> new Seen(it.id()))";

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuarantineOutlastsADroppedField(boolean isPublished) {
    start(WIDER);
    quarantine();
    if (isPublished) {
      published();
    }
    site.deployOrdered(PLAIN, "at");
    site.build(() -> {});

    site.submit(LINE);
    assertThat(published()).isEmpty();

    site.submit(LINE.replace("'a'", "'b'"));
    assertThat(published()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuarantineOutlastsTheFieldOfAWaitingJob(boolean goesLive) {
    start(PLAIN);
    quarantine();
    site.deployOrdered(WIDER, "at");

    site.submit(LINE);
    assertThat(published()).isEmpty();
    if (goesLive) {
      site.build(() -> {});
    } else {
      cancel();
    }
    site.submit(LINE);
    assertThat(published()).isEmpty();

    site.submit(LINE.replace("'en'", "'de'"));
    assertThat(published()).hasSize(goesLive ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSnapshotMayRepeatARecordAtALesserValue(boolean isCancelled) {
    start(PLAIN);
    site.deployOrdered(WIDER, "at");
    if (isCancelled) {
      site.submit(LINE);
      cancel();
    }
    Submission.Kind kind = Submission.Kind.SNAPSHOT;
    String older = LINE.replace("20", "10");

    site.submit(Submission.fresh().withKind(kind), older);

    assertThatThrownBy(
            () -> site.submit(Submission.fresh().withKind(kind), older.replace("'a'", "'b'")))
        .hasMessageContaining("would undo");
  }

  @Test
  void aQuarantinedRecordIsPrintedWithItsOrderValue() {
    start(PLAIN);
    quarantine();
    published();

    assertThat(new String(site.quarantines().record(Optional.empty(), List.of("1.5")), UTF_8))
        .isEqualTo("{\"id\":1.50,\"v\":\"a\",\"at\":20}");
  }

  @Test
  void anEarlierVersionsInputHasTheFieldsThatWereDroppedSince() {
    start(WIDER);
    site.deployOrdered(PLAIN, "at");
    site.build(() -> {});

    JobCode job =
        new Deployments(site.store)
            .declaring("rows", Jobs.current(site.store), site.store.version(1));

    assertThat(site.linesOf(Split.ofInput(site.store, 1, job, "rows", 0, 1))).containsExactly(LINE);
    assertThat(site.keptInput()).containsExactly("{'id':1.50,'v':'a','at':20}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuarantineOutlastsADroppedFieldAfterNoise(boolean isPublished) {
    String noise = quarantineNoiseAndDrop("en");
    if (isPublished) {
      published();
    }

    site.submit(noise);
    assertThat(published()).isEmpty();
  }

  @Test
  void anotherLineEndsAQuarantineAfterNoiseAndADroppedField() {
    String noise = quarantineNoiseAndDrop("en");

    site.submit(noise.replace("bb", "cc"));
    assertThat(published()).hasSize(1);
  }

  @Test
  void aQuarantineOutlastsADroppedFieldThatWasNoise() {
    String noise = quarantineNoiseAndDrop("de");

    site.submit(noise);
    assertThat(published()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'x':1", "'x':2", "'x':null"})
  void soDoesItIfThatFieldWasInAList(String first) {
    String row =
        "record In(Optional<Integer> x%s) {} record Row(BigDecimal id, String v, List<In> in) {}"
            + " record Seen(BigDecimal id) {}";
    String calls = ".readAs(Seen.class, it -> new Seen(it.id()))";
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "','in':[{%s,'y':'%s'},{'y':'c'}]}";
    site.ingest.trustFunctions();
    site.deployUnchecked(row.formatted(", String y"), calls);
    site.submit(line.formatted("'x':2", "a"));
    published();
    assertThat(site.submit(line.formatted("'x':1", "b")).noise()).isOne();
    quarantine();
    site.rereading().deployUnchecked(row.formatted(""), calls);
    site.build(() -> {});

    site.submit(line.formatted(first, "d"));

    assertThat(published()).hasSize(first.equals("'x':1") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"['a',null]", "['a']", "['a',null,null]"})
  void aListWithOtherNullsAtItsEndIsAnotherRecord(String tags) {
    String row =
        "record Row(BigDecimal id, String v, List<Optional<String>> tags%s) {}"
            + " record Seen(BigDecimal id) {}";
    String calls = ".readAs(Seen.class, it -> new Seen(it.id()))";
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "','tags':%s,'y':'b'}";
    site.ingest.trustFunctions();
    site.deployUnchecked(row.formatted(", String y"), calls);
    site.submit(line.formatted("['first']"));
    published();
    assertThat(site.submit(line.formatted("['a',null]")).noise()).isOne();
    quarantine();
    site.rereading().deployUnchecked(row.formatted(""), calls);
    site.build(() -> {});

    site.submit(line.formatted(tags));

    assertThat(published()).hasSize(tags.equals("['a',null]") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "double", "BigDecimal"})
  void aWiderNumberIsTheSame(String type) {
    String row = "record Row(BigDecimal id, String v, %s) {} record Seen(BigDecimal id) {}";
    String calls = ".readAs(Seen.class, it -> new Seen(it.id()))";
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "','n':%d,'y':'%<d'}";
    site.ingest.trustFunctions();
    site.deployUnchecked(row.formatted("int n, String y"), calls);
    site.submit(line.formatted(1));
    published();
    assertThat(site.submit(line.formatted(20_000_000)).noise()).isOne();
    quarantine();
    site.rereading().deployUnchecked(row.formatted(type + " n"), calls);
    site.build(() -> {});

    site.submit(line.formatted(20_000_000));
    assertThat(published()).isEmpty();

    site.submit(line.formatted(20_000_001));
    assertThat(published()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'in':{},'fix':'x'", "'in':{'fix':'x'}", "'in':{}"})
  void aValueInANewFieldEndsAQuarantineAfterNoise(String rest) {
    String row =
        "record In(Optional<String> %s) {}"
            + " record Row(BigDecimal id, String v, int n, In in, Optional<String> %<s) {}";
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "','n':%d,%s}";
    sendNoise(row.formatted("old"), "", line.formatted(1, "'in':{}"), line.formatted(2, "'in':{}"));
    quarantine();
    goLiveWithFunction(row.formatted("fix"), "");

    site.submit(line.formatted(2, rest));

    assertThat(published()).hasSize(rest.contains("fix") ? 1 : 0);
  }

  @Test
  void soDoesOneInANestedFieldThatOnlyTheNoiseLacked() {
    String row = "record In(Optional<String> %s) {} record Row(BigDecimal id, String v, In in) {}";
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "%d','in':{%s}}";
    sendNoise(row.formatted("old"), "", line.formatted(1, ""), line.formatted(2, ""));
    goLiveWithFunction(row.formatted("fix"), "");
    site.submit("{'id':1.5,'deleted':true}");
    published();
    site.submit(line.formatted(3, "'fix':'x'"));
    published();
    assertThat(site.submit(line.formatted(4, "")).noise()).isOne();
    quarantine();

    site.submit(line.formatted(4, "'fix':'x'"));

    assertThat(published()).hasSize(1);
  }

  @Test
  void aQuarantineAfterNoiseOutlastsTheReplacementOfTheOnlyField() {
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "%d'}";
    sendNoise(PLAIN, "", line.formatted(1), line.formatted(2));
    quarantine();
    goLiveWithFunction("record Row(BigDecimal id, Optional<String> w) {}", "");

    site.submit(line.formatted(2));

    assertThat(published()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "noise is compared by its whole fingerprint",
      withExceptions = BatchRefusedException.class)
  void aSnapshotMayRepeatNoiseAtALesserValueAfterADrop() {
    String order = ".orderedBy(\"at\")";
    String line = "{'id':1.5,'v':'" + "a".repeat(300) + "%d','lang':'en','at':%d}";
    sendNoise(WIDER, order, line.formatted(1, 10), line.formatted(2, 20));
    goLiveWithFunction(PLAIN, order);

    site.submit(Submission.fresh().withKind(Submission.Kind.SNAPSHOT), line.formatted(2, 15));

    assertThat(published()).hasSize(1);
  }

  private void sendNoise(String row, String order, String first, String noise) {
    site.ingest.trustFunctions();
    site.deployUnchecked(row + SEEN, order + READS_KEY);
    site.submit(first);
    published();
    assertThat(site.submit(noise).noise()).isOne();
  }

  private void goLiveWithFunction(String row, String order) {
    site.rereading().deployUnchecked(row + SEEN, order + READS_KEY);
    site.build(() -> {});
  }

  /** Returns the line that was noise. */
  private String quarantineNoiseAndDrop(String lang) {
    String calls = ".readAs(Seen.class, it -> new Seen(it.id()))";
    String seen = " record Seen(BigDecimal id) {}";
    String first = LINE.replace("'a'", "'" + "a".repeat(300) + "'");
    String noise = first.replace("aa", "bb").replace("en", lang);
    site.ingest.trustFunctions();
    site.deployUnchecked(WIDER + seen, calls);
    site.submit(first);
    published();
    assumeTrue(site.submit(noise).noise() == 1);
    quarantine();
    site.rereading().deployUnchecked(PLAIN + seen, calls);
    site.build(() -> {});
    return noise;
  }

  @Test
  void aCancelledFieldBindsNeitherBatchesNorJobs() {
    start(PLAIN);
    site.deployOrdered(NUMBERED, "at");
    Submission batch = Submission.fresh();
    site.submit(batch, "{'id':2,'v':'b','lang':7,'at':1}");
    cancel();

    site.submit("{'id':3,'v':'c','lang':'de','at':1}");
    assertThat(site.submit(batch, "{'id':2,'v':'b','lang':7,'at':1}").duplicate()).isTrue();
    site.deployOrdered(WIDER, "at");
    site.submit("{'id':4,'v':'d','lang':'fr','at':1}");
    site.build(() -> {});

    assertThat(published())
        .containsExactly(
            "{'id':1.50,'v':'a','lang':null}",
            "{'id':2,'v':'b','lang':null}",
            "{'id':3,'v':'c','lang':null}",
            "{'id':4,'v':'d','lang':'fr'}");
    assertThat(site.verify(Jobs.current(site.store))).isTrue();
  }

  @Test
  void theSameJobMayComeAgainAndGetsWhatWasStoredForIt() {
    start(PLAIN);
    site.deployOrdered(WIDER, "at");
    site.submit(LINE);
    cancel();
    site.submit("{'id':3,'v':'c','at':1}");

    site.deployOrdered(WIDER, "at");
    site.build(() -> {});

    assertThat(published()).contains("{'id':1.50,'v':'a','lang':'en'}");
  }

  @Test
  void aCancelledFieldOfAnotherTypeEmptiesNoOther() {
    String row = "record In(String a%s) {} record Row(long id, List<In> in%s) {}";
    String added = ", Optional<String> lang, Optional<%s> zip";
    site.deployOrdered(row.formatted("", ""), "at");
    site.submit("{'id':1,'in':[],'at':1}");
    published();
    site.deployOrdered(row.formatted(added.formatted("Long"), added.formatted("Long")), "at");
    site.submit("{'id':1,'in':[{'a':'x','lang':'de','zip':4}],'lang':'en','zip':5,'at':2}");
    cancel();

    site.deployOrdered(row.formatted(added.formatted("String"), added.formatted("String")), "at");
    site.build(() -> {});

    assertThat(published())
        .containsExactly("{'id':1,'in':[{'a':'x','lang':'de','zip':null}],'lang':'en','zip':null}");
  }

  @Test
  void aQuarantineOutlastsACancelledUndoOfADrop() {
    undoADrop(WIDER);
    cancel();

    site.submit(LINE.replace("'en'", "'de'"));

    assertThat(published()).isEmpty();
  }

  @Test
  void aQuarantineOutlastsAWaitingUndoOfADrop() {
    undoADrop(WIDER);

    site.submit(LINE.replace("'en'", "'de'"));

    assertThat(published()).isEmpty();
  }

  @Test
  void aQuarantineOutlastsACancelledUndoOfARequiredFieldsDrop() {
    undoADrop(WIDER.replace("Optional<String>", "String"));
    cancel();

    site.submit(LINE.replace("'en'", "'de'"));

    assertThat(published()).isEmpty();
  }

  private void undoADrop(String row) {
    start(row);
    quarantine();
    published();
    site.deployOrdered(PLAIN, "at");
    site.build(() -> {});
    site.deployOrdered(row, "at");
  }

  @Test
  void aQuarantinedRecordIsPrintedWithItsOrderValueOnceAJobDeclaresThat() {
    start(PLAIN);
    quarantine();
    published();
    site.deployOrdered("record Row(BigDecimal id, String v, Optional<Long> at) {}", "at");

    assertThat(new String(site.quarantines().record(Optional.empty(), List.of("1.5")), UTF_8))
        .contains("\"at\":20");
  }

  @Test
  void anotherShapeOfAFunctionsRecordOrResultNeedsConsent() {
    String types =
        "record Row(String id, @dev.deltaforge.api.codec.Named(\"%s\") String one, @dev.deltaforge.api.codec.Named(\"%s\") String two) {} record Seen(String id, %s String text) {}";
    String calls = ".readAs(Seen.class, it -> new Seen(it.id(), it.one()))";
    site.deployUnchecked(types.formatted("a", "b", ""), calls);
    site.submit("{'id':'x','a':'1','b':'2'}");
    published();

    for (String other :
        List.of(
            types.formatted("b", "a", ""),
            types.formatted("a", "b", "@dev.deltaforge.api.codec.Descending"))) {
      assertThatThrownBy(() -> site.deployUnchecked(other, calls))
          .hasMessageContaining("--reread rows");
    }
  }

  @Test
  void aHashByTheRulesOfAnEarlierReleaseNeedsNoConsent() {
    String types = "record Row(String id) {}";
    String calls = ".readAs(Row.class, it -> it)";
    site.deployUnchecked(types, calls);
    site.submit("{'id':'x'}");
    published();
    String record = new String(site.store.deployment().orElseThrow(), UTF_8);
    long hash = InputFunction.of(Jobs.current(site.store), "rows").hash();
    assertThat(record).contains("" + hash);
    site.store.deploy(record.replace("" + hash, "7").getBytes(UTF_8));

    assertThat(InputFunction.of(site.deployUnchecked(types, calls), "rows"))
        .isEqualTo(new InputFunction(7, 0));
  }

  private void start(String row) {
    site.deployOrdered(row, "at");
    site.submit(LINE);
    published();
  }

  private void quarantine() {
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1.5")));
  }

  private void cancel() {
    assertThat(new Deployments(site.store).cancel(Long.MAX_VALUE)).isTrue();
  }

  private List<String> published() {
    site.run(new Deployments(site.store).publisher().orElseThrow(), Mode.INCREMENTAL);
    return site.table();
  }
}
