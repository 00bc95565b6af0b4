package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.batch.BodyReader;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.zset.SegmentReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An ordered input, through deployments, exports and backups. */
class OrderedInputTest {
  private static final String ROW = "record Row(long id, String v) {}";
  private static final String DECLARING = "record Row(long id, String v, Optional<Long> at) {}";

  private static final String AT_A_TIME = "{'id':1,'v':'new','at':'2025-01-02T00:00:00Z'}";
  private static final String AT_A_NUMBER = "{'id':1,'v':'old','at':1735689600000}";

  @TempDir Path folder;
  private ChangingStore site;

  @BeforeEach
  void open() {
    site = new ChangingStore(folder).cuttingOverAtOnce(true);
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void timesCompareAcrossOffsetsAndToTheNanosecond() {
    site.deployOrdered(ROW, "at");
    site.submit(
        "{'id':1,'v':'new','at':'2025-01-01T09:00:00Z'}",
        "{'id':1,'v':'old','at':'2025-01-01T10:00:00+02:00'}",
        "{'id':2,'v':'new','at':'2025-01-01T09:00:00.000000002Z'}",
        "{'id':2,'v':'old','at':'2025-01-01T09:00:00.000000001Z'}");
    assertThat(published()).containsExactly("{'id':1,'v':'new'}", "{'id':2,'v':'new'}");
  }

  @Test
  void anUnchangedRefetchMovesTheOrderOnAndMapsNothing() {
    site.deployOrdered(ROW, "at");
    site.submit("{'id':1,'v':'a','at':1}");
    site.run();
    site.submit("{'id':1,'v':'a','at':3}");
    assertThat(site.run().changedRecords()).isZero();
    site.submit("{'id':1,'v':'b','at':2}");
    assertThat(published()).containsExactly("{'id':1,'v':'a'}");
  }

  @Test
  void aValueThatCannotOrderRefusesItsBatch() {
    site.deployOrdered(ROW, "at");
    for (String value :
        List.of(
            "1.5", "true", "[1]", "''", "'soon'", "'2025-01-01T09:00:00'", "9223372036854775808")) {
      assertThatThrownBy(
              () ->
                  site.submit(
                      "{'id':1,'v':'a','at':null}", "{'id':1,'deleted':true,'at':" + value + "}"))
          .hasMessageContainingAll("line 2", "\"at\"", "neither a 64-bit whole number nor a time");
    }
    String line = "{'id':1,'v':'a','at':'%s'}";
    assertThatThrownBy(() -> site.submit(line.formatted(Instant.now().plus(Duration.ofHours(30)))))
        .hasMessageContaining("over a day ahead");
    assertThat(site.store.accepted()).isZero();
    site.submit(line.formatted(Instant.now().plus(Duration.ofHours(20))));
    assertThat(published()).hasSize(1);
  }

  @Test
  void aFieldThatCannotOrderRefusesItsJob() {
    assertThatThrownBy(() -> site.deployOrdered(ROW, "id")).hasMessageContaining("part of its key");
    assertThatThrownBy(() -> site.deployOrdered(ROW, "deleted"))
        .hasMessageContaining("marks a delete");
    assertThatThrownBy(() -> site.deployOrdered("record Row(long id, double at) {}", "at"))
        .hasMessageContaining("not an Instant");
  }

  @Test
  void aRepeatMustHaveTheSameValuesUnlessTheOrderHasChanged() {
    site.changingOrdersAsEarlierReleases();
    Submission first = Submission.fresh();
    Submission second = Submission.fresh();
    site.deploy(ROW);
    site.submit(first, "{'id':1,'v':'a','at':'soon'}");
    site.deployOrdered(ROW, "at");
    assertThat(site.submit(first, "{'id':1,'v':'a','at':'soon'}").duplicate()).isTrue();
    site.submit(second, "{'id':1,'v':'a','at':1}");
    assertThat(site.submit(second, "{'at':1,'id':1,'v':'a'}").duplicate()).isTrue();
    assertThatThrownBy(() -> site.submit(second, "{'id':1,'v':'a','at':2}"))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ID_REUSED));
    site.deploy(ROW);
    assertThat(site.submit(second, "{'id':1,'v':'a','at':1}").duplicate()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"at, seq", "at, ''", "'', at"})
  void theOrderIsFixedOnceTheInputHasABatch(String first, String second) {
    Consumer<String> deploy =
        field -> site.deployUnchecked(ROW, field.isEmpty() ? "" : ".orderedBy(\"" + field + "\")");
    deploy.accept(second);
    deploy.accept(first);
    site.submit("{'id':1,'v':'a','at':9}");

    assertThatThrownBy(() -> deploy.accept(second))
        .hasMessageContainingAll("as fixed as its key", "migrate");

    deploy.accept(first);
    assertThat(published()).containsExactly("{'id':1,'v':'a'}");
  }

  @ParameterizedTest
  @CsvSource({
    "long, %d, published",
    "Optional<java.time.Instant>, \"2025-01-0%dT00:00:00Z\", pending",
    "String, \"2025-01-0%dT00:00:00+02:00\", snapshot"
  })
  void recordsFromBeforeTheOrderHaveTheValuesThatTheyHold(String type, String value, String how) {
    site.changingOrdersAsEarlierReleases();
    String row = "record Row(long id, String v, " + type + " at) {}";
    String line = "{'id':%d,'v':'%s','at':" + value.replace('"', '\'') + "}";
    String[] kept = {
      line.formatted(1, "a", 5), line.formatted(2, "a".repeat(20_000), 5), line.formatted(3, "a", 5)
    };
    site.deploy(row);
    site.submit(how.equals("snapshot") ? snapshot() : Submission.fresh(), kept);
    if (how.equals("published")) {
      site.run();
    }
    site.deployOrdered(row, "at");
    site.submit(line.formatted(1, "old", 4), line.formatted(3, "equal", 5));
    assertThat(published()).containsExactly(kept[0], kept[1], line.formatted(3, "equal", 5));

    site.submit(
        line.formatted(1, "new", 6), line.formatted(2, "", 4).replace("'v':''", "'deleted':true"));
    assertThat(published())
        .containsExactly(line.formatted(1, "new", 6), kept[1], line.formatted(3, "equal", 5));
  }

  @ParameterizedTest
  @ValueSource(strings = {"published", "quarantined", "pending", "snapshot"})
  void anOlderSnapshotNeedsConfirmationToUndoRecordsFromBeforeTheOrder(String how) {
    site.changingOrdersAsEarlierReleases();
    String kept = "{'id':1,'v':'" + "a".repeat(20_000) + "','at':5}";
    String[] others = {"{'id':2,'v':'a','at':1}", "{'id':3,'v':'a','at':2}"};
    site.deploy(DECLARING);
    site.submit(
        how.equals("snapshot") ? snapshot() : Submission.fresh(), kept, others[0], others[1]);
    if (how.equals("quarantined")) {
      site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1")));
    }
    if (how.equals("published") || how.equals("quarantined")) {
      site.run();
    }
    site.deployOrdered(DECLARING, "at");

    assertThatThrownBy(
            () -> site.submit(snapshot(), "{'id':1,'v':'old','at':4}", others[0], others[1]))
        .hasMessageContainingAll("1 of them", "--reset-order")
        .rootCause()
        .hasMessageContaining("at 5");
    assertThatThrownBy(() -> site.submit(snapshot(), others))
        .rootCause()
        .hasMessageContaining("at 5");
    site.submit(snapshot(), kept, others[0], "{'id':3,'v':'new','at':3}");
    assertThat(published()).contains("{'id':3,'v':'new','at':3}");
  }

  @Test
  void aRecordHasItsValueAfterARollbackAndAfterEachChangeOfOrder() {
    site.changingOrdersAsEarlierReleases();
    String row = "record Row(long id, long at, long seq) {}";
    site.deploy(row);
    site.submit("{'id':1,'at':5,'seq':5}");
    long unordered = site.run().version();
    site.deployOrdered(row, "at");
    site.submit("{'id':1,'at':8,'seq':5}");
    site.run();
    site.store.rollBack("undo", unordered, true);
    site.submit("{'id':1,'at':4,'seq':5}");
    assertThat(published()).containsExactly("{'id':1,'at':5,'seq':5}");
    site.submit("{'id':1,'at':6,'seq':5}");
    assertThat(published()).containsExactly("{'id':1,'at':6,'seq':5}");

    site.deploy(row);
    site.submit("{'id':1,'at':9,'seq':5}");
    site.run();
    site.deployOrdered(row, "at");
    site.submit("{'id':1,'at':7,'seq':5}");
    site.deployOrdered(row, "seq");
    site.submit("{'id':1,'at':10,'seq':4}");
    assertThat(published()).containsExactly("{'id':1,'at':9,'seq':5}");
  }

  @Test
  void aLineWithoutAValueTakesThatOfARecordFromBeforeTheOrder() {
    site.changingOrdersAsEarlierReleases();
    site.deploy(DECLARING);
    site.submit("{'id':1,'v':'a','at':5}", "{'id':2,'v':'a','at':5}");
    site.run();
    site.submit("{'id':3,'v':'a','at':5}");
    site.deployOrdered(DECLARING, "at");
    site.submit(
        "{'id':1,'deleted':true,'at':null}",
        "{'id':2,'v':'edited','at':null}",
        "{'id':3,'deleted':true,'at':null}");
    List<String> table = published();
    site.submit("{'id':1,'v':'b','at':4}", "{'id':2,'v':'b','at':4}", "{'id':3,'v':'b','at':4}");
    assertThat(published()).hasSize(1).isEqualTo(table);
  }

  @Test
  void aRecordWhoseValueWouldNowBeRefusedDoesNotFreezeItsKey() {
    site.changingOrdersAsEarlierReleases();
    String row = "record Row(long id, String at) {}";
    site.deploy(row);
    site.submit("{'id':1,'at':'9999-01-01T00:00:00Z'}", "{'id':2,'at':'soon'}");
    site.run();
    site.deployOrdered(row, "at");
    String[] lines = {
      "{'id':1,'at':'2025-01-01T00:00:00Z'}", "{'id':2,'at':'2025-01-01T00:00:00Z'}"
    };
    site.submit(lines);
    assertThat(published()).containsExactly(lines);
  }

  @Test
  void quarantineAlsoKnowsTheValueOfAKeptRecord() {
    site.changingOrdersAsEarlierReleases();
    site.deploy(DECLARING);
    String[] kept = {"{'id':1,'v':'a','at':5}", "{'id':2,'v':'a','at':5}"};
    site.submit(kept);
    site.run();
    site.deployOrdered(DECLARING, "at");
    site.submit("{'id':1,'v':'old','at':4}");
    site.run(Jobs.current(site.store), Mode.FULL);
    assertThat(site.table()).containsExactly(kept);

    site.submit("{'id':2,'v':'old','at':4}");
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("2")));
    assertThat(published()).containsExactly(kept[0]);
    site.submit("{'id':2,'v':'older','at':3}");
    assertThat(published()).containsExactly(kept[0]);
  }

  @Test
  void anUploadThatADeploymentOfAnOrderOvertakesIsSentAgain() {
    site.deployUnchecked(ROW, "");
    Submission slow = Submission.fresh();
    String old = "{'id':1,'v':'old','at':1}";
    InputStream meanwhile =
        new InputStream() {
          @Override
          public int read() {
            site.deployUnchecked(ROW, ".orderedBy(\"at\")");
            site.submit("{'id':1,'v':'new','at':2}");
            return -1;
          }

          @Override
          public int read(byte[] bytes, int from, int length) {
            return read();
          }
        };
    InputStream sent = new SequenceInputStream(streamOf(old), meanwhile);

    assertThatThrownBy(() -> site.ingest.submit(slow, "body", StreamCompression.UNSTATED, sent))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    site.submit(slow, old);

    assertThat(published()).contains("{'id':1,'v':'new'}");
  }

  @Test
  void filesThatWereStagedBeforeAChangeOfOrderAreSentAgainUnderTheirId() {
    site.deploy(ROW);
    Submission batch = Submission.fresh();
    String[] lines = {"{'id':1,'v':'new','at':2}", "{'id':1,'v':'old','at':1}"};
    var early = site.ingest.stage("rows", "body", StreamCompression.UNSTATED, streamOf(lines));
    site.deployOrdered(ROW, "at");

    assertThatThrownBy(() -> site.ingest.accept(batch, List.of(early)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED)
        .hasMessageContaining("changed the order");
    var again = site.ingest.stage("rows", "body", StreamCompression.UNSTATED, streamOf(lines));
    site.ingest.accept(batch, List.of(again));

    assertThat(published()).contains("{'id':1,'v':'new'}");
  }

  @Test
  void timesAndNumbersDoNotMixUntilASnapshotResetsTheOrder() {
    String time = "{'id':1,'v':'new','at':'2025-01-02T00:00:00Z'}";
    String millis = "{'id':1,'v':'old','at':1735689600000}";
    site.deployOrdered(ROW, "at");
    assertThatThrownBy(() -> site.submit(time, millis)).hasMessageContaining("both times and");
    site.submit(time);
    site.submit(time);
    assertThatThrownBy(() -> site.submit(millis)).hasMessageContaining("has numbers");
    site.run();
    assertThatThrownBy(() -> site.submit(millis)).hasMessageContaining("has numbers");
    assertThat(published()).containsExactly("{'id':1,'v':'new'}");

    assertThatThrownBy(() -> site.submit(snapshot(), millis)).hasMessageContaining("--reset-order");
    site.submit(Submission.fresh().withKind(Submission.Kind.RESET), millis);
    assertThatThrownBy(() -> site.submit(time)).hasMessageContaining("has times");
    site.submit(millis);
    site.run();
    assertThat(published()).containsExactly("{'id':1,'v':'old'}");
  }

  @Test
  void ofTwoKindsThatRaceIntoAnEmptyInputOneIsRefused() throws InterruptedException {
    site.deployOrdered(ROW, "at");
    site.store.holdOnUploads().place(Duration.ofMinutes(10));
    var both = List.of(checkedAndWaiting(AT_A_TIME), checkedAndWaiting(AT_A_NUMBER));
    site.store.holdOnUploads().lift();

    assertThatThrownBy(CompletableFuture.allOf(both.get(0), both.get(1))::join)
        .hasMessageContaining("do not compare");
    assertThat(site.store.accepted()).isEqualTo(1);
  }

  @Test
  void aBatchIsRefusedIfARollbackToTheOtherKindGetsAheadOfIt() throws InterruptedException {
    site.deployOrdered(ROW, "at");
    site.submit(AT_A_TIME);
    long withTimes = site.run().version();
    site.submit(Submission.fresh().withKind(Submission.Kind.RESET), AT_A_NUMBER);
    site.run();
    site.store.holdOnUploads().place(Duration.ofMinutes(10));
    var late = checkedAndWaiting(AT_A_NUMBER);
    site.store.rollBack("back", withTimes, true);
    site.store.holdOnUploads().lift();

    assertThatThrownBy(late::join).hasMessageContaining("has numbers");
    assertThat(published()).containsExactly("{'id':1,'v':'new'}");
  }

  @Test
  void aServerNoticesAtOnceThatAnotherOnesSnapshotHasChangedTheKind() {
    site.deployOrdered(ROW, "at");
    site.submit(AT_A_NUMBER);
    site.submit(AT_A_NUMBER);
    try (Ingest other = Jobs.ingest(site.store, 1)) {
      Submission reset = Submission.fresh().withKind(Submission.Kind.RESET);
      other.submit(reset, "body", StreamCompression.UNSTATED, streamOf(AT_A_TIME));
    }

    assertThatThrownBy(() -> site.submit(AT_A_NUMBER)).hasMessageContaining("has numbers");
  }

  /** Submits a line, and returns once it has passed its checks and waits for a hold to end. */
  private CompletableFuture<?> checkedAndWaiting(String line) throws InterruptedException {
    List<Thread> sender = new ArrayList<>();
    var answer =
        CompletableFuture.supplyAsync(
            () -> site.submit(line), task -> sender.add(new Thread(task)));
    sender.get(0).start();
    while (!answer.isDone()
        && !Arrays.toString(sender.get(0).getStackTrace()).contains("UploadHold.")) {
      Thread.sleep(5);
    }
    return answer;
  }

  @Test
  void anExportFindsTheValuesOfDecimalKeysInAnyScale() {
    site.deployOrdered("record Row(BigDecimal id, String v) {}", "at");
    site.submit(
        "{'id':1.50,'v':'a','at':5}",
        "{'id':1.5,'v':'b','at':4}",
        "{'id':100.0,'v':'a','at':6}",
        "{'id':2.500,'deleted':true,'at':7}");
    site.run();

    assertThat(site.keptInput())
        .containsExactly(
            "{'deleted':true,'id':2.5,'at':7}",
            "{'id':1.50,'v':'a','at':5}",
            "{'id':100.0,'v':'a','at':6}");
  }

  @Test
  void aBuildKeepsTheValuesThatTheOldJobPublishesMeanwhile() {
    site.cuttingOverAtOnce(false);
    JobCode old = site.deployOrdered(ROW, "at");
    site.submit("{'id':1,'v':'a','at':1}");
    site.run();
    site.deployOrdered(ROW, "at");
    site.build(
        () -> {
          site.submit("{'id':1,'v':'a','at':5}", "{'id':2,'deleted':true,'at':5}");
          site.run(old, Mode.AUTO);
        });
    site.store.clean(1);
    site.submit("{'id':1,'v':'b','at':4}", "{'id':2,'v':'b','at':4}");
    assertThat(published()).containsExactly("{'id':1,'v':'a'}");
  }

  @Test
  void aBackupKeepsTheOrderAndAPendingSnapshot() throws IOException {
    site.deployOrdered(ROW, "at");
    site.submit(
        snapshot(),
        "{'id':1,'v':'a','at':5}",
        "{'id':2,'deleted':true,'at':5}",
        "{'id':3,'v':'a','at':null}");
    try (SegmentReader reader = new SegmentReader(site.store.storage())) {
      BodyReader.check(reader, site.store.batches(0, 1).get(0).parts().get(0));
    }
    site = site.moveToBackup();
    site.run();
    site = site.moveToBackup();
    site.submit("{'id':1,'v':'b','at':4}", "{'id':2,'v':'b','at':4}");
    assertThat(published()).containsExactly("{'id':1,'v':'a'}", "{'id':3,'v':'a'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {ROW, DECLARING})
  void anExportThatIsSubmittedAsASnapshotChangesNothing(String row) {
    site.deployOrdered(row, "at");
    site.submit(
        "{'id':1,'v':'a','at':5}",
        "{'id':2,'deleted':true,'at':5}",
        "{'id':3,'v':'a','at':5}",
        "{'id':3,'v':'edited','at':null}");
    List<String> table = published();
    List<String> export = site.keptInput();
    // Sorted, the delete that gives a record its value still comes before that record.
    site.submit(snapshot(), export.toArray(String[]::new));
    site.submit("{'id':1,'v':'b','at':4}", "{'id':2,'v':'b','at':4}", "{'id':3,'v':'b','at':4}");
    assertThat(published()).hasSize(2).isEqualTo(table);
    assertThat(site.keptInput()).isEqualTo(export);
  }

  @ParameterizedTest
  @ValueSource(strings = {ROW, DECLARING})
  void aLineThatLacksTheFieldIsRefusedButANullWins(String row) {
    site.deployOrdered(row, "at");
    site.submit("{'id':1,'v':'new','at':5}");

    for (String line : List.of("{'id':1,'v':'old','seen':4}", "{'id':1,'deleted':true}")) {
      assertThatThrownBy(() -> site.submit(line))
          .hasMessageContainingAll("line 1", "no \"at\" field", "null");
    }

    site.submit("{'id':1,'deleted':true,'AT':null}");
    assertThat(published()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAConfirmedSnapshotLowersValues(boolean runsBetween) {
    String[] late = {"{'id':1,'v':'late','at':7}", "{'id':2,'v':'late','at':7}"};
    site.deployOrdered(ROW, "at");
    site.submit("{'id':1,'v':'a','at':9}", "{'id':2,'deleted':true,'at':9}");
    if (runsBetween) {
      site.run();
    }

    site.submit(snapshot(), "{'id':1,'v':'a','at':5}");
    site.submit(late);
    assertThat(published()).containsExactly("{'id':1,'v':'a'}");

    site.submit(
        Submission.fresh().withKind(Submission.Kind.CONFIRMED_RESET), "{'id':1,'v':'a','at':5}");
    site.submit(late);
    assertThat(published()).containsExactly("{'id':1,'v':'late'}", "{'id':2,'v':'late'}");
  }

  @ParameterizedTest
  @ValueSource(strings = {ROW, DECLARING})
  void aValueDoesNotOutliveItsField(String row) {
    site.changingOrdersAsEarlierReleases();
    site.deployOrdered(row, "at");
    site.submit("{'id':1,'v':'a','at':9000}", "{'id':2,'deleted':true,'at':9000}");
    site.run();
    site.deploy(row);
    site.run();
    site.submit("{'id':1,'v':'b','at':1}");
    site.run();
    site.deployOrdered(row, "at");
    site.run();

    site.submit("{'id':1,'v':'new','at':2}", "{'id':2,'v':'new','at':2}");

    assertThat(published()).hasSize(2).allMatch(it -> it.contains("new"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.time.Instant", "String"})
  void recordsFromBeforeTheOrderSetItsKind(String type) {
    site.changingOrdersAsEarlierReleases();
    String row = "record Row(long id, String v, " + type + " at) {}";
    site.deploy(row);
    site.submit(AT_A_TIME);
    site.run();
    site.deployOrdered(row, "at");
    site.run();

    assertThatThrownBy(() -> site.submit("{'id':1,'deleted':true,'at':1700000000000}"))
        .hasMessageContaining("has numbers");

    site.submit("{'id':1,'v':'newer','at':'2025-01-03T00:00:00Z'}");
    assertThat(published()).singleElement().asString().contains("newer");
  }

  private static InputStream streamOf(String... lines) {
    return new ByteArrayInputStream(ChangingStore.bytesOf(lines));
  }

  private static Submission snapshot() {
    return Submission.fresh().withKind(Submission.Kind.SNAPSHOT);
  }

  private List<String> published() {
    site.run();
    return site.table();
  }
}
