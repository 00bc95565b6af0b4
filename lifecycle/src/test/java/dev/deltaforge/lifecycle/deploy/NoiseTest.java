package dev.deltaforge.lifecycle.deploy;

import static dev.deltaforge.lifecycle.deploy.NoisyStore.changes;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.fetch;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.html;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.line;
import static dev.deltaforge.lifecycle.deploy.NoisyStore.row;
import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.run.Explainer;
import dev.deltaforge.engine.run.NoiseReport;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.ingest.NoiseCall;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.model.Batch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines that an input's function cannot tell from their kept records. */
class NoiseTest {
  private static final String FIRST = html("a", "first");
  private static final String SECOND = html("a", "second");

  @TempDir Path folder;
  private NoisyStore site;

  @BeforeEach
  void publishTwoPages() throws IOException {
    site = new NoisyStore(folder);
    site.deploy(1);
    site.send(fetch("response", "one", FIRST, 1) + fetch("response", "two", FIRST, 1));
    site.published();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @Test
  void onlyARealChangeIsStored() {
    Submitted answer =
        site.send(line("one", SECOND) + line("two", html("b", "third")) + line("new", FIRST));

    assertThat(answer.noise()).isOne();
    assertThat(site.site.run().changedRecords()).isEqualTo(2);
    assertThat(NoiseReport.of(site.store.head()).lines()).isOne();
    assertThat(site.site.table())
        .containsExactly(row("new", "a"), row("one", "a"), row("two", "b"));
    assertThat(site.kept()).contains("third").doesNotContain("second");
    assertThat(site.site.verify(Jobs.current(site.store))).isTrue();
  }

  @Test
  void equalBytesAreAMarkerButNoNoise() {
    assertThat(site.send(line("one", FIRST)).noise()).isZero();
    assertThat(site.store.batches(1, 2).get(0).parts().get(0).markers().count()).isOne();
  }

  @Test
  void aProcessThatCannotBeEndedDoesNotCallTheFunction() {
    try (Ingest other = Jobs.ingest(site.store, 1)) {
      var bytes = new ByteArrayInputStream(line("one", SECOND).getBytes(UTF_8));
      assertThat(other.submit(changes(), "a.jsonl", StreamCompression.UNSTATED, bytes).noise())
          .isZero();
    }
    assertThat(site.published()).contains(row("one", "a"));
    assertThat(site.kept()).contains("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWorkerCallsItInstead(boolean fails) {
    try (Ingest server = Jobs.ingest(site.store, 1)) {
      NoiseCall.Target worker =
          call -> {
            if (fails) {
              throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "It has died.");
            }
            return WIRE.read(WIRE.write(call), NoiseCall.class).runIn(site.ingest);
          };
      server.callFunctionsOn(() -> List.of(worker));
      String lines = line("one", html("b", "x")) + line("two", SECOND);
      var bytes = new ByteArrayInputStream(lines.getBytes(UTF_8));

      assertThat(server.submit(changes(), "a.jsonl", StreamCompression.UNSTATED, bytes).noise())
          .isEqualTo(fails ? 0 : 1);
    }
    assertThat(site.published()).containsExactly(row("one", "b"), row("two", "a"));
  }

  @Test
  void anUploadReadsOnlyChangedBytesOfKnownKeys() throws Exception {
    Field calls = Jobs.current(site.store).graph().loader().loadClass("Mine").getField("calls");
    int before = calls.getInt(null);

    site.send(line("new", html("a", "counted")));
    assertThat(calls.getInt(null)).isEqualTo(before);
    site.send(line("two", html("b", "counted")));
    assertThat(calls.getInt(null)).isEqualTo(before + 1);
    site.quarantine("new");
    site.published();
    assertThat(calls.getInt(null))
        .as("the run trusts no result of an upload")
        .isEqualTo(before + 2);
    site.send(line("two", html("b", "counted")));
    assertThat(calls.getInt(null)).isEqualTo(before + 2);
  }

  @Test
  void aRepeatIsJudgedByTheLinesAsSent() {
    Submission batch = changes();
    site.send(batch, line("one", SECOND));

    assertThat(site.send(batch.with(Noise.KEPT), line("one", SECOND)).duplicate()).isTrue();
    assertThatThrownBy(() -> site.send(batch, line("one", FIRST)))
        .hasMessageContaining("other content");
  }

  @Test
  void aMarkerHasItsOwnTimeAndValidators() {
    assertThat(site.send(fetch("response", "one", SECOND, 5)).noise()).isOne();
    site.send(fetch("response", "one", html("late", "x"), 3));

    assertThat(site.published()).contains(row("one", "a"));
    assertThat(site.send(fetch("revisit", "one", SECOND, 6)).refetch().count()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMarkerWithTheNewestBasisEndsAQuarantine(boolean isPublished) {
    site.send(line("plain", FIRST));
    site.published();
    site.quarantine("plain");
    if (isPublished) {
      assertThat(site.published()).doesNotContain(row("plain", "a"));
    }

    assertThat(site.send(line("plain", SECOND) + line("one", SECOND)).noise())
        .isEqualTo(isPublished ? 1 : 2);
    assertThat(site.published()).contains(row("plain", "a"));
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void onlyTheBytesLastSentStayInQuarantine(boolean isMarker, boolean isPublished) {
    sendNoise(isMarker, line("one", SECOND) + line("two", SECOND));
    site.quarantine("one");
    site.quarantine("two");
    if (isPublished) {
      assertThat(site.published()).isEmpty();
    }

    site.send(line("one", FIRST));
    site.send(changes().with(Noise.KEPT), line("two", SECOND));

    assertThat(site.published()).containsExactly(row("one", "a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRollbackRestoresWhatWasLastSentUnlessASnapshotFollows(boolean hasSnapshot) {
    sendNoise(true, line("one", SECOND));
    site.published();
    long noisy = site.store.head().number();
    site.send(line("one", html("b", "x")));
    site.published();
    site.store.rollBack("back", noisy, true);
    if (hasSnapshot) {
      site.send(changes().withKind(Submission.Kind.CONFIRMED_RESET), line("one", FIRST));
    }
    assertThat(site.published()).contains(row("one", "a"));

    site.quarantine("one");
    site.send(line("one", hasSnapshot ? FIRST : SECOND));

    assertThat(site.published()).doesNotContain(row("one", "a"));
  }

  @Test
  void releasingAllFreesARecordThatAPendingRepeatReplaces() {
    sendNoise(true, line("one", SECOND));
    site.quarantine("one");
    site.published();
    site.send(line("one", SECOND));

    site.releaseAll();

    assertThat(site.published()).contains(row("one", "a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQuarantineAppliesThoughARepeatGotAheadOfIt(boolean isMarker) {
    Submission slow = changes().with(isMarker ? Noise.KEPT : changes().noise());
    var repeat = site.stage(slow, line("one", SECOND));
    sendNoise(isMarker, line("one", SECOND));
    site.quarantine("one");
    long last = site.store.accepted();
    var asResolved = site.store.batches(last - 1, last).get(0).operation();
    site.release("one");

    site.ingest.accept(slow, List.of(repeat));
    site.published();
    try (var upload = site.store.upload()) {
      upload.accept(Batch.of("late", "pages", "late", Instant.now(), asResolved));
    }

    assertThat(site.published()).containsExactly(row("two", "a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRevisitDoesNotConfirmAPageThatAJsonLineReplaced(boolean isMarker) {
    sendNoise(isMarker, line("one", SECOND));

    assertThat(site.send(fetch("revisit", "one", FIRST, 9)).refetch().count()).isOne();
    site.send(fetch("response", "one", html("late", "x"), 5));
    assertThat(site.published()).contains(row("one", "late"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJsonLineKeepsTheValidatorsOfJustTheFetchThatItRepeats(boolean isMarker) {
    sendNoise(isMarker, fetch("response", "one", SECOND, 2) + fetch("response", "two", SECOND, 2));
    site.published();
    site.send(changes().with(Noise.KEPT), line("one", SECOND) + line("two", FIRST));

    assertThat(site.send(fetch("revisit", "one", SECOND, 9)).refetch().count()).isZero();
    assertThat(site.send(fetch("revisit", "two", SECOND, 9)).refetch().count()).isOne();
  }

  /** Sends noisy lines, as if a cache knew their kept records or did not. */
  private void sendNoise(boolean asMarkers, String lines) {
    Submitted answer = site.send(asMarkers ? changes() : changes().with(Noise.KEPT), lines);
    assertThat(answer.noise() > 0).isEqualTo(asMarkers);
  }

  @Test
  void aMarkerUndoesARivalsEditAndEndsAQuarantine() {
    Submission slow = changes();
    var file = site.stage(slow, line("one", SECOND) + line("two", SECOND));
    site.send(line("one", html("b", "x")));
    site.quarantine("two");
    assertThat(site.published()).containsExactly(row("one", "b"));

    assertThat(site.ingest.accept(slow, List.of(file)).noise()).isEqualTo(2);
    assertThat(site.published()).containsExactly(row("one", "a"), row("two", "a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"poison", "bottomless"})
  void theRunJudgesAPageOnWhichTheFunctionFails(String token) {
    assertThat(site.send(line("one", html("a", token))).noise()).isZero();

    assertThatThrownBy(site::published)
        .isInstanceOf(PoisonRecordException.class)
        .hasMessageContaining("http://one/");
  }

  /** The thread is not known as the job's, as one of the common pool is not. */
  @Test
  void aPageIsNoNoiseIfAnyThreadLackedMemoryMeanwhile() {
    Submitted answer = site.send(line("one", html("a", "starved")) + line("two", SECOND));

    assertThat(answer.noise()).isOne();
  }

  @Test
  void aCallThatIsStoppedLeavesItsLineWhole() {
    assertThat(site.send(line("one", html("a", "deaf")) + line("two", SECOND)).noise()).isZero();
    assertThat(site.store.accepted()).isEqualTo(2);
  }

  @Test
  void aCallThatCannotBeStoppedAsksForWholeLines() {
    Submission batch = changes();
    String lines = line("one", html("a", "deaf".repeat(5)));

    assertThatThrownBy(() -> site.send(batch, lines)).hasMessageContaining("Whole-Lines: true");
    assertThat(site.send(batch.with(Noise.KEPT), lines).duplicate()).isFalse();
  }

  @Test
  void aPlainRepeatGetsPastSuchACallToo() {
    Submission batch = changes();
    String lines = line("one", html("a", "deaf".repeat(5)));
    assertThatThrownBy(() -> site.send(batch, lines)).hasMessageContaining("does not return");

    assertThat(site.send(batch, lines).duplicate()).isFalse();
  }

  @Test
  void aLargePageIsKeptWhole() {
    assertThat(site.send(line("one", html("a", "x".repeat(3 << 20)))).noise()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noSlowMarkerUndoesARedaction(boolean isPublished) {
    Submission slow = changes();
    var redacted = site.stage(slow, line("one", html("a", "third")));
    Submission other = changes();
    var unrelated = site.stage(other, line("two", html("a", "third")));
    assertThat(site.send(changes().with(Noise.EXACT), line("one", SECOND)).noise()).isZero();
    if (isPublished) {
      site.published();
    }

    assertThatThrownBy(() -> site.ingest.accept(slow, List.of(redacted)))
        .hasMessageContaining("exact batch");
    assertThat(site.ingest.accept(other, List.of(unrelated)).noise()).isOne();
    site.published();
    assertThat(site.kept()).contains("'http://one/','html':'a|second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noMarkerBringsBackADeletedRecord(boolean isOneBatch) {
    String delete = "{\"url\":\"http://one/\",\"deleted\":true}\n";
    if (!isOneBatch) {
      site.send(delete);
      assertThat(site.send(line("two", SECOND)).noise()).isOne();
    }
    Submission batch = changes();
    String lines = (isOneBatch ? delete : "") + line("one", SECOND);

    assertThatThrownBy(() -> site.send(batch, lines)).isInstanceOf(SendAgainException.class);

    assertThat(site.send(batch, lines).noise()).isZero();
    site.published();
    assertThat(site.kept()).contains("'http://one/','html':'a|second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noMarkerBringsBackWhatAPendingRollbackOrSnapshotRemoves(boolean isRollback) {
    site.send(line("one", html("b", "secret")));
    site.published();
    Submission slow = changes();
    var file = site.stage(slow, line("one", html("b", "slow")));
    if (isRollback) {
      site.store.rollBack("back", 1, true);
    } else {
      site.send(changes().withKind(Submission.Kind.CONFIRMED_RESET), line("two", FIRST));
    }

    assertThatThrownBy(() -> site.ingest.accept(slow, List.of(file)))
        .isInstanceOf(SendAgainException.class);
    assertThat(site.send(line("one", html("b", "clean"))).noise()).isZero();

    site.published();
    assertThat(site.kept()).contains("clean").doesNotContain("secret");
    assertThat(site.send(line("one", html("b", "later"))).noise()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"response", "revisit"})
  void aRedactionThatWouldLoseIsRefused(String type) {
    site.send(fetch(type, "one", type.equals("revisit") ? FIRST : SECOND, 5));
    String clean = html("a", "clean");

    assertThatThrownBy(
            () -> site.send(changes().with(Noise.EXACT), fetch("response", "one", clean, 1)))
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContainingAll("http://one/", "not be replaced");

    site.send(
        changes().with(Noise.EXACT),
        fetch("response", "one", clean, 5) + fetch("response", "two", clean, 1));
    site.published();
    assertThat(site.kept()).contains("clean").doesNotContain("first");
  }

  @Test
  void aDeletedKeyLeavesNoMarkOfAChangedFunction() {
    site.cutOverTo(2);
    site.send(line("plain", FIRST));
    site.published();
    assertThat(stampedKeys()).isEqualTo(3);

    site.send("{\"url\":\"http://plain/\",\"deleted\":true}\n");
    site.published();

    assertThat(stampedKeys()).isEqualTo(2);
  }

  private long stampedKeys() {
    return site.store.state(site.store.head().number()).digest(SetNames.order("pages")).rows();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFetchDuringABuildServesTheRevisitsOfEitherFunction(boolean goesLive) {
    site.deploy(2);
    site.send(fetch("response", "one", SECOND, 2));
    assertThat(site.send(fetch("revisit", "two", FIRST, 3)).refetch().count()).isZero();
    if (goesLive) {
      site.site.build(() -> {});
    } else {
      new Deployments(site.store).cancel(Long.MAX_VALUE);
    }

    assertThat(site.send(fetch("revisit", "one", SECOND, 4)).refetch().count()).isZero();
    assertThat(site.send(fetch("revisit", "two", FIRST, 4)).refetch().count())
        .isEqualTo(goesLive ? 1 : 0);
  }

  @Test
  void aRedactionIsNoDuplicateOfTheBatchThatWasTakenForNoise() {
    Submission batch = changes();
    site.send(batch, line("one", SECOND));

    assertThatThrownBy(() -> site.send(batch.with(Noise.EXACT), line("one", SECOND)))
        .hasMessageContainingAll("not as an exact one", "new id");
    Submission exact = changes().with(Noise.EXACT);
    site.send(exact, line("one", SECOND));
    assertThat(site.send(exact, line("one", SECOND)).duplicate()).isTrue();
  }

  @Test
  void anExactBatchTakesNoFileWithNoiseMarkers() {
    Submission batch = changes();
    var file = site.stage(batch, line("one", SECOND));

    assertThatThrownBy(() -> site.ingest.accept(batch.with(Noise.EXACT), List.of(file)))
        .hasMessageContaining("staged without");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void anotherFunctionNeedsConsent(int fields) {
    assertThatThrownBy(() -> site.deployer(fields, "copy").preview(site.store))
        .hasMessageContaining("--reread pages");
    assertThatThrownBy(() -> site.deployer(fields, "copy").deployTo(site.store))
        .hasMessageContaining("--reread pages");
  }

  @Test
  void anEditOfOtherStepsNeedsNoneAndKeepsMarkersAndValidators() {
    site.deployer(1, "renamed").deployTo(site.store);
    assertThat(site.send(fetch("response", "one", SECOND, 2)).noise()).isOne();
    site.site.build(() -> {});

    assertThat(site.send(fetch("revisit", "one", SECOND, 3)).refetch().count()).isZero();
    assertThat(site.send(line("two", SECOND)).noise()).isOne();
  }

  @Test
  void linesStayWholeWhileAnotherFunctionIsBuilt() {
    site.deploy(2);

    assertThat(site.send(line("one", SECOND)).noise()).isZero();
    site.site.build(() -> {});
    assertThat(site.published()).contains(row("one", "a|second"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"response", "revisit"})
  void theCutoverKeepsOutASlowUpload(String type) {
    String fetch = fetch(type, "one", type.equals("revisit") ? FIRST : SECOND, 3);
    site.send(line("two", SECOND));
    Submission slow = changes();
    var file = site.stage(slow, fetch);
    site.cutOverTo(2);

    assertThatThrownBy(() -> site.ingest.accept(slow, List.of(file)))
        .isInstanceOf(SendAgainException.class)
        .hasMessageContaining("changed the function");
  }

  @Test
  void aCancelledChangeLeavesTheLiveFunctionAtWork() {
    site.deploy(2);
    new Deployments(site.store).cancel(Long.MAX_VALUE);

    assertThat(site.send(line("one", SECOND)).noise()).isOne();
  }

  @Test
  void aChangeOrARollbackAcrossItDropsTheValidators() {
    site.send(fetch("response", "one", SECOND, 2));
    site.published();
    long before = site.store.head().number();
    site.cutOverTo(2);

    assertThat(site.published()).contains(row("one", "a|first"));
    assertThat(site.send(fetch("revisit", "one", SECOND, 3)).refetch().count()).isOne();
    site.send(fetch("response", "one", SECOND, 4));
    assertThat(site.send(fetch("revisit", "one", SECOND, 5)).refetch().count()).isZero();
    assertThat(site.published()).contains(row("one", "a|second"));
    assertThat(unfetched()).isOne();
    site.send(line("two", FIRST));
    site.published();
    assertThat(unfetched()).isZero();

    site.store.rollBack("back", before, true);
    assertThat(site.send(fetch("revisit", "one", SECOND, 6)).refetch().count()).isOne();
    site.published();
    assertThat(unfetched()).isEqualTo(2);
  }

  @Test
  void explainSuggestsAFunctionIfChangedRecordsChangeNoRow() {
    site.cutOverTo(0);
    assertThat(rules()).doesNotContain("ignore noise");

    site.send(line("one", SECOND));
    site.published();

    assertThat(rules()).contains("ignore noise");
  }

  private List<String> rules() {
    var explainer = new Explainer(site.store, Jobs.current(site.store), site.store.head());
    return explainer.explain(List.of(), Phases.NONE).rules().stream().map(it -> it.name()).toList();
  }

  private long unfetched() {
    return NoiseReport.of(site.store.head()).inputs().get("pages").unfetched();
  }
}
