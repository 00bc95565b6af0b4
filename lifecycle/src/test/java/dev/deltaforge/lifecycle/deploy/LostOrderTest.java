package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store whose order values or quarantined records are lost, and that has no backup. */
class LostOrderTest {
  private static final String[] DUMP = {"{'id':1,'v':'a','at':5}", "{'id':3,'v':'c','at':7}"};

  @TempDir Path folder;
  private ChangingStore site;
  private JobCode job;

  @BeforeEach
  void open() {
    site = new ChangingStore(folder).cuttingOverAtOnce(true);
    job = site.deployOrdered("record Row(long id, String v) {}", "at");
    site.submit(DUMP[0], "{'id':2,'v':'b','at':5}", "{'id':4,'deleted':true,'at':5}");
    site.run();
  }

  @AfterEach
  void close() {
    site.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void theErrorNamesTheSnapshotThatReplacesThem(Mode mode) throws IOException {
    site.submit("{'id':4,'v':'late','at':1}");
    loseOrderValues();
    assertThatThrownBy(() -> site.run(job, mode))
        .hasMessageContainingAll("order values of 'rows'", "--snapshot --confirm --reset-order");

    site.submit(reset(), DUMP);
    site.run(job, mode);
    site.submit("{'id':1,'v':'old','at':4}", "{'id':3,'v':'new','at':8}");
    site.run();

    assertThat(site.table()).containsExactly("{'id':1,'v':'a'}", "{'id':3,'v':'new'}");
    assertThat(site.verify(job)).isTrue();
  }

  @Test
  void aQuarantineThatDependsOnThemMustBeReleased() throws IOException {
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1")));
    site.run();
    site.submit("{'id':1,'v':'late','at':1}");
    loseOrderValues();
    site.submit(reset(), DUMP);
    assertThatThrownBy(site::run).hasMessageContaining("release --all");

    releaseAll();
    site.run();

    assertThat(site.table()).containsExactly("{'id':1,'v':'a'}", "{'id':3,'v':'c'}");
    assertThat(site.verify(job)).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"INCREMENTAL", "FULL"})
  void lostQuarantinedRecordsTakeASnapshotAndThenARelease(Mode mode) throws IOException {
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1")));
    site.run();
    lose(SetNames.quarantined("rows"));
    assertThatThrownBy(this::releaseAll).hasMessageContaining("--reset-order");
    site.submit(reset(), DUMP);
    assertThatThrownBy(() -> site.run(job, mode)).hasMessageContaining("release --all");

    releaseAll();
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("3")));
    site.run(job, mode);
    site.store.clean(1);

    assertThat(site.table()).containsExactly("{'id':1,'v':'a'}");
    assertThat(site.quarantines().list(Optional.empty(), 9).records()).hasSize(1);
    assertThat(site.verify(job)).isTrue();
  }

  @Test
  void thatReleaseAlsoCountsIfTheFileComesBack() throws IOException {
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1")));
    site.run();
    Segment kept =
        site.store.state(site.store.head().number()).segments(SetNames.quarantined("rows")).get(0);
    Path file = folder.resolve("store").resolve(kept.file());
    byte[] backup = Files.readAllBytes(file);
    lose(SetNames.quarantined("rows"));
    site.submit(reset(), DUMP);
    releaseAll();

    Files.write(file, backup);
    site.run();

    assertThat(site.table()).containsExactly("{'id':1,'v':'a'}", "{'id':3,'v':'c'}");
  }

  /**
   * The release was resolved while the file was away, and a run has published the snapshot before
   * it.
   */
  @Test
  void thatReleaseAlsoCountsIfItComesAfterTheSnapshotsVersion() {
    site.quarantines().quarantine(QuarantineRequest.of("rows", List.of("1")));
    site.submit(reset(), DUMP);
    site.run();
    assertThat(site.table()).containsExactly("{'id':3,'v':'c'}");

    try (var upload = site.store.upload()) {
      var release = new Operation.Release(List.of(Operation.Revision.ALL));
      upload.accept(Batch.of("late", "rows", "release-all", Instant.now(), release));
    }
    site.run();

    assertThat(site.table()).containsExactly("{'id':1,'v':'a'}", "{'id':3,'v':'c'}");
  }

  private void releaseAll() {
    site.quarantines().releaseAll(QuarantineRequest.of("rows", List.of()));
  }

  private static Submission reset() {
    return Submission.fresh().withKind(Submission.Kind.CONFIRMED_RESET);
  }

  private void loseOrderValues() throws IOException {
    lose(SetNames.order("rows"));
  }

  /** Opens the store anew, so that no cache has the set. */
  private void lose(String set) throws IOException {
    List<Segment> values = site.store.state(site.store.head().number()).segments(set);
    site.close();
    for (Segment segment : values) {
      Files.deleteIfExists(folder.resolve("store").resolve(segment.file()));
    }
    site = new ChangingStore(folder, Store.open(new LocalStorage(folder.resolve("store"))));
  }
}
