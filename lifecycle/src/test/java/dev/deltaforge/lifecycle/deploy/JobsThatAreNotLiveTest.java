package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.SchemaRetirement;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that is being built, has failed or has been replaced must not harm the live one. */
class JobsThatAreNotLiveTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String AS_TEXT = "{'id':'b','lang':'en'}";
  private static final String AS_LONG = "{'id':'b','lang':1}";

  @TempDir static Path jars;
  private static Variants variants;
  @TempDir Path folder;
  private ChangingStore site;
  private WordStore process;
  private Store store;

  @BeforeAll
  static void buildJar() throws IOException {
    variants = Variants.in(jars);
  }

  @BeforeEach
  void open() {
    site = new ChangingStore(folder);
    store = site.store;
    process = new WordStore(store);
    deploy();
  }

  @AfterEach
  void close() {
    site.close();
    process.close();
  }

  @Test
  void aChangedDeleteMarkerIsRefusedOnceTheInputHasABatch() {
    StagedBatch early = stage("rows", "{'id':'a','gone':true}");
    deploy("marker=gone");
    assertThatThrownBy(() -> accept("rows", early)).hasMessageContaining("delete marker 'deleted'");

    submit("rows", "{'id':'a'}");
    assertThatThrownBy(this::deploy).hasMessageContaining("mark deletes with 'gone'");
    assertThatThrownBy(() -> variants.preview(store)).hasMessageContaining("delete marker");
    assertThatThrownBy(() -> deploy("rows=AsText")).hasMessageContaining("delete marker");
  }

  @Test
  void theMarkerOfADroppedInputIsRemembered() {
    deploy("memos=Plain");
    submit("memos", "{'id':'m'}");
    process.run();
    deploy();
    process.run();

    assertThatThrownBy(() -> deploy("memos=Plain", "memoMarker=gone"))
        .hasMessageContaining("delete marker");
  }

  @Test
  void theMarkerOfAnOlderReleasesDeploymentIsThatOfItsJob() throws IOException {
    start();
    ObjectNode saved = (ObjectNode) JSON.readTree(store.deployment().orElseThrow());
    assertThat(saved.remove("deleteMarkers")).isNotNull();
    store.deploy(JSON.writeValueAsBytes(saved));

    assertThatThrownBy(() -> deploy("marker=gone")).hasMessageContaining("delete marker");
  }

  @Test
  void batchesWaitWhileAnOlderReleasesDeploymentChangesTheMarker() throws IOException {
    start();
    deploy("rows=AsText");
    ObjectNode saved = (ObjectNode) JSON.readTree(store.deployment().orElseThrow());
    saved.remove("deleteMarkers");
    ((ObjectNode) saved.at("/origin/parameters")).put("marker", "gone");
    store.deploy(JSON.writeValueAsBytes(saved));

    assertThatThrownBy(() -> submit("rows", "{'id':'a','deleted':true}"))
        .hasMessageContaining("another delete marker");
  }

  @Test
  void aCancelledFieldIsRetiredWithItsStagedFilesAndItsNumber() {
    start();
    deploy("rows=AsLong");
    StagedBatch staged = stage("rows", AS_LONG);
    process.deployments.cancel(Long.MAX_VALUE);

    assertThatThrownBy(() -> accept("rows", staged)).hasMessageContaining("retired");
    submit("rows", "{'id':'a','lang':'not kept'}");
    deploy("rows=AsLong");
    assertThatThrownBy(() -> accept("rows", staged)).hasMessageContaining("retired");
    deploy("rows=AsText");
    submit("rows", AS_TEXT);
    process.run();

    assertThat(schema("rows").number()).isEqualTo(3);
    assertThat(site.table()).containsExactly("{'id':'a','lang':null}", AS_TEXT);
    process.verifyHead();
  }

  @Test
  void aDryRunFindsThatAVersionCouldBeRetiredAndRetiresNothing() {
    start();
    deploy("rows=AsLong");
    StagedBatch staged = stage("rows", AS_LONG);

    variants.preview(store, "rows=AsText");
    deploy("rows=AsLong");

    accept("rows", staged);
  }

  /** The record is stored in the first of the two versions, though no batch was parsed in that. */
  @Test
  void noVersionIsRetiredThatALaterOnesBatchMayHaveRecordsIn() {
    start();
    deploy("rows=AsLong");
    process.run();
    deploy("rows=Wider");
    submit("rows", AS_LONG);
    process.deployments.cancel(Long.MAX_VALUE);

    assertThatThrownBy(() -> deploy("rows=AsText")).hasMessageContaining("may have it as long");
    process.run();
    assertThat(site.table()).contains(AS_LONG);
  }

  @Test
  void theVersionOfTheLiveJobStaysThoughItHasNoBatch() {
    start();
    deploy("rows=AsLong");
    process.run();
    deploy("rows=Wider");
    process.deployments.cancel(Long.MAX_VALUE);

    assertThatThrownBy(() -> deploy("rows=AsText")).hasMessageContaining("may have it as long");
    submit("rows", AS_LONG);
    process.run();
    assertThat(site.table()).contains(AS_LONG);
  }

  @Test
  void aBatchThatWasNeverNotedKeepsItsVersionAlsoOnceItsEntryIsCleanedUp() throws IOException {
    start();
    deploy("rows=AsLong");
    submit("rows", AS_LONG);
    for (int i = 0; i < 150; i++) {
      store.fenceUploads(i + 1);
    }
    process.publish(Mode.AUTO);
    store.clean(1);
    editSchemas(rows -> ((ObjectNode) rows.get("usage")).put("written", 0));

    process.deployments.cancel(Long.MAX_VALUE);

    assertThat(schema("rows").has(1)).isTrue();
    deploy("rows=AsLong");
    process.run();
    assertThat(site.table()).contains(AS_LONG);
  }

  @Test
  void aCancellationThatVoidsAClaimLeavesStagedFilesAlone() throws IOException {
    start();
    String line = "{'id':'staged'}";
    var file =
        site.ingest.stage(
            "rows",
            "body",
            StreamCompression.UNSTATED,
            new ByteArrayInputStream(ChangingStore.bytesOf(line)));
    deploy("rows=AsLong");
    try (Upload refused = store.upload()) {
      assertThat(SchemaRetirement.claim(store, "rows", 1, refused.number())).isTrue();
    }
    process.deployments.cancel(Long.MAX_VALUE);

    site.ingest.accept(Submission.fresh(), List.of(file));
    process.run();
    assertThat(site.table()).contains(line);
  }

  /** A backup copies the batch log first, so its schemas may have a claim from a later time. */
  @Test
  void soDoesOneInABackupThatWasMadeDuringAnotherClaim() throws IOException {
    start();
    deploy("rows=AsLong");
    editSchemas(
        rows -> ((ObjectNode) rows.get("usage")).put("claimed", 1).put("batches_before", 5));
    submit("rows", AS_LONG);
    editSchemas(rows -> ((ObjectNode) rows.get("usage")).put("written", 0));

    process.deployments.cancel(Long.MAX_VALUE);

    process.publish(Mode.AUTO);
    assertThat(schema("rows").has(1)).isTrue();
  }

  @Test
  void aNewInputWithoutABatchMayChangeInEveryWay() {
    start();
    JobCode first = deploy("memos=Numbered");
    StagedBatch staged = stage("memos", "{'id':1}");
    process.deployments.cancel(Long.MAX_VALUE);

    deploy("memos=AsText", "memoMarker=gone");
    assertThatThrownBy(() -> accept("memos", staged)).hasMessageContaining("retired");
    submit("memos", AS_TEXT, "{'id':'c'}", "{'id':'c','gone':true}");
    assertThatThrownBy(() -> site.run(first, Mode.AUTO)).hasMessageContaining("another key");
    process.publish(Mode.AUTO);
    process.run();

    assertThat(store.head().table("memos").digest().rows()).isEqualTo(1);
    process.verifyHead();
    assertThatThrownBy(() -> deploy("memos=AsText")).hasMessageContaining("delete marker");
  }

  @Test
  void aJobThatIsCancelledJustAsItIsPublishedGetsItsFieldsBack() {
    start();
    JobCode late = deploy("rows=AsLong");
    process.deployments.cancel(Long.MAX_VALUE);
    site.run(late, Mode.AUTO);

    assertThat(process.deployments.seemsToBuild()).isTrue();
    assertThat(process.build()).isEmpty();
    submit("rows", AS_LONG);
    process.run();

    assertThat(site.table()).contains(AS_LONG);
  }

  @Test
  void aJobThatIsCancelledJustAsItIsPublishedBindsTheNextDeployment() {
    start();
    JobCode late = deploy("rows=AsLong");
    process.deployments.cancel(Long.MAX_VALUE);
    site.run(late, Mode.AUTO);

    assertThatThrownBy(() -> deploy("rows=AsText")).hasMessageContaining("may have it as long");
  }

  @Test
  void aJobThatIsSupersededJustAsItIsPublishedGetsItsFieldsBack() {
    start();
    JobCode late = deploy("rows=AsLong");
    deploy("rows=Sized");
    site.run(late, Mode.AUTO);
    process.deployments.settle();

    submit("rows", "{'id':'a','lang':1,'size':'s'}");
    process.publish(Mode.AUTO);
    assertThat(site.table()).containsExactly("{'id':'a','lang':1}");
    process.run();
    assertThat(site.table()).containsExactly("{'id':'a','size':'s'}");
  }

  @Test
  void aLateJobThatCannotReadItsSuccessorsBatchesPublishesNothingOfThem() {
    start();
    JobCode late = deploy("rows=AsLong");
    process.deployments.cancel(Long.MAX_VALUE);
    deploy("rows=AsText");
    site.run(late, Mode.AUTO);
    submit("rows", AS_TEXT);

    assertThatThrownBy(() -> process.publish(Mode.AUTO)).hasMessageContaining("cannot be read");
    process.build();
    process.publish(Mode.AUTO);
    assertThat(site.table()).containsExactly("{'id':'a','lang':null}", AS_TEXT);
  }

  @Test
  void noKeyIsQuarantinedWhileItsEncodingMayStillChange() {
    start();
    deploy("memos=Numbered");
    Function<String, QuarantineRequest> request =
        id ->
            new QuarantineRequest(
                id,
                Optional.of("memos"),
                List.of("7"),
                Optional.of("ab".repeat(PartLayout.FINGERPRINT)),
                "");

    assertThatThrownBy(() -> site.quarantines().quarantine(request.apply("early")))
        .hasMessageContaining("no batch yet");
    submit("memos", "{'id':7}");
    assertThatThrownBy(() -> site.quarantines().quarantine(request.apply("early")))
        .hasMessageContaining("under a new id");
    site.quarantines().quarantine(request.apply("late"));
  }

  /** A writer of that release may be about to commit a batch, of which it has told nobody. */
  @Test
  void noVersionThatAnOlderReleaseMadeIsRetired() throws IOException {
    start();
    deploy("rows=AsLong");
    editSchemas(rows -> assertThat(rows.remove("usage")).isNotNull());

    process.deployments.cancel(Long.MAX_VALUE);

    assertThat(schema("rows").has(1)).isTrue();
  }

  @Test
  void aFailedJobsConstructorDoesNotRunInTheLiveJobsRuns() {
    start();
    deploy("memos=Picky");
    submit("memos", "{'id':'m','text':''}");
    submit("rows", "{'id':'b'}");

    assertThatThrownBy(process::run).hasMessageContaining("needs a text");

    assertThat(process.states()).containsExactly("failed", "live");
    assertThat(site.table()).containsExactly("{'id':'a'}", "{'id':'b'}");
    deploy("memos=Picky");
    site.submit(
        Submission.fresh().withInput("memos").withKind(Submission.Kind.CONFIRMED_SNAPSHOT),
        "{'id':'n','text':'fine'}");
    process.publish(Mode.AUTO);
    process.run();
    assertThat(store.head().table("memos").digest().rows()).isEqualTo(1);
  }

  @Test
  void aNewJobThatCannotEvenBeDefinedDoesNotStopTheLiveOne() throws IOException {
    start();
    Path tripwire = folder.resolve("tripwire");
    deploy("memos=Plain", "tripwire=" + tripwire);
    submit("memos", "{'id':'m'}");
    JobClasses classes = (JobClasses) Jobs.current(store).graph().loader();
    classes.taint(); // So it is defined again when it is next needed, as in a new process.
    Files.createFile(tripwire);

    assertThatThrownBy(process::run).hasMessageContaining("tripped");

    assertThat(store.head().inputVersion()).isEqualTo(2);
  }

  @Test
  void aNewJobsFailingCostlyMapDoesNotStopTheLiveOne() {
    start();
    deploy("costly=yes");
    submit("rows", "{'id':'b'}");

    assertThatThrownBy(process::run).hasMessageContaining("NumberFormatException");

    assertThat(site.table()).containsExactly("{'id':'a'}", "{'id':'b'}");
  }

  @Test
  void aJobIsUnloadedOnceItIsRetiredOrHasFailed() {
    start();
    var retired = loaderOf(Jobs.current(store));
    var cancelled = loaderOf(deploy("rows=AsLong"));
    process.deployments.cancel(Long.MAX_VALUE);
    var live = loaderOf(deploy("rows=AsText"));
    submit("rows", AS_TEXT);
    process.build();
    var verified = loaderOf(process.deployments.makerOf(store.version(1)).orElseThrow());
    process.deployments.seemsToBuild();

    assertThat(List.of(retired, cancelled, verified)).allMatch(it -> isCollected(it));
    assertThat(live.get()).isSameAs(Jobs.current(store).graph().loader());
  }

  @Test
  void aJobIsUnloadedThoughItHasLeftAThreadLocalOnATasksThread() throws InterruptedException {
    var retired = loaderOf(deploy("local=yes"));
    start();
    deploy("rows=AsText");
    process.build();
    submit("rows", AS_TEXT);
    process.run();

    // Its threads end in their own time.
    for (int i = 0; i < 100 && !isCollected(retired); i++) {
      Thread.sleep(100);
    }
    assertThat(retired.get()).isNull();
  }

  @Test
  void anExecutorHoldsOnlyTheJobsThatItsDriverDoes() {
    start();
    JobName old = JobName.of(Jobs.current(store));
    JobName next = JobName.of(deploy("rows=AsLong"));
    var oldOnExecutor = new WeakReference<>(old.load(store.storage()).loader());
    next.load(store.storage());
    System.gc();
    assertThat(oldOnExecutor.get()).isNotNull();

    // The driver is another process, so only the next task can tell the executor of the cutover.
    new JobName(
            next.identity(),
            next.key(),
            next.className(),
            next.bundle(),
            next.binding(),
            next.steps(),
            List.of(),
            List.of(next.key()))
        .load(store.storage());

    assertThat(isCollected(oldOnExecutor)).isTrue();
  }

  private void editSchemas(Consumer<ObjectNode> ofRows) throws IOException {
    ObjectNode saved = (ObjectNode) JSON.readTree(store.schemas().orElseThrow());
    ofRows.accept((ObjectNode) saved.at("/changed/rows"));
    byte[] edited = JSON.writeValueAsBytes(saved);
    store.updateSchemas(now -> Optional.of(edited));
  }

  private static WeakReference<ClassLoader> loaderOf(JobCode job) {
    return new WeakReference<>(job.graph().loader());
  }

  private static boolean isCollected(WeakReference<?> reference) {
    for (int i = 0; i < 5 && !reference.refersTo(null); i++) {
      System.gc();
    }
    return reference.refersTo(null);
  }

  private void start() {
    submit("rows", "{'id':'a'}");
    process.run();
  }

  private JobCode deploy(String... parameters) {
    return variants.deploy(store, parameters);
  }

  private InputSchema schema(String input) {
    return Schemas.in(store).changed().get(input);
  }

  private void submit(String input, String... lines) {
    site.submit(Submission.fresh().withInput(input), lines);
  }

  private StagedBatch stage(String input, String line) {
    return site.ingest.stage(
        input,
        "file",
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(ChangingStore.bytesOf(line)));
  }

  private void accept(String input, StagedBatch file) {
    site.ingest.accept(Submission.fresh().withInput(input), List.of(file));
  }
}
