package dev.deltaforge.lifecycle.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A snapshot of an ordered input dates its deletes. */
class SnapshotDatesTest {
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
  void aLateLineOrDumpRevivesNothing(boolean isPublished) {
    start(on(1, 3), on(2, 3), on(3, 3), "{'id':3,'deleted':true,'at':'2025-03-03T00:00:00Z'}");
    dump(on(1, 5));
    if (isPublished) {
      published();
    }

    site.submit(on(2, 4), on(3, 4), on(4, 1));
    assertThatThrownBy(() -> dump(on(1, 4), on(2, 4), on(4, 1)))
        .hasMessageContaining("--reset-order");

    assertThat(published()).containsExactly("{'id':1}", "{'id':4}");
    site.submit(on(2, 5));
    assertThat(published()).contains("{'id':2}");
  }

  @Test
  void aTimeThatIsYetToComeDatesNoDelete() {
    start(on(1, 3), on(2, 3), on(3, 3), on(4, 3), on(5, 3));
    Instant ahead = Instant.now().plus(Duration.ofHours(8));
    dump(on(1, 3), "{'id':2,'at':'" + ahead + "'}", on(3, 5));

    site.submit(on(4, 4), on(5, 6));

    assertThat(published()).containsExactly("{'id':1}", "{'id':2}", "{'id':3}", "{'id':5}");
  }

  @Test
  void aRecordThatRequiresItsCounterHasAWayOutOfDoubt() {
    site.deployOrdered("record Row(long id, long at) {}", "at");
    site.submit("{'id':1,'at':50}", "{'id':2,'at':5}");
    dump("{'id':1,'at':50}");

    assertThatThrownBy(() -> site.submit("{'id':2,'at':6}")).hasMessageContaining("next snapshot");
    dump("{'id':1,'at':50}", "{'id':2,'at':6}");
    site.submit("{'id':2,'at':7}");

    assertThat(published()).contains("{'id':2,'at':7}");
  }

  @Test
  void aLaterDumpMayBringBackAnOldRecord() {
    start(on(1, 3), on(2, 3));
    dump(on(1, 5));

    dump(on(1, 6), on(2, 3));

    assertThat(published()).containsExactly("{'id':1}", "{'id':2}");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCounterIsRefusedOnlyIfItIsInDoubt(boolean isPublished) {
    start("{'id':1,'at':50}", "{'id':2,'at':5}", "{'id':3,'deleted':true,'at':2}");
    dump("{'id':1,'at':50}");
    if (isPublished) {
      published();
      site.close();
      site = new ChangingStore(folder, Store.open(new LocalStorage(folder.resolve("store"))));
    }

    site.submit("{'id':4,'at':1}", "{'id':3,'at':3}", "{'id':1,'at':7}");
    for (int at : List.of(1, 6)) {
      assertThatThrownBy(() -> site.submit("{'id':2,'at':" + at + "}"))
          .hasMessageContainingAll("key 2", "may be late", "null");
    }

    assertThat(published()).containsExactly("{'id':1}", "{'id':3}", "{'id':4}");
    site.submit("{'id':2,'at':null}");
    assertThat(published()).contains("{'id':2}");
    site.submit("{'id':2,'deleted':true,'at':2}");
    assertThat(published()).doesNotContain("{'id':2}");
  }

  @Test
  void aDoubtOutlastsACutoverThatCaughtUpWithItsSnapshot() {
    start("{'id':1,'at':50}", "{'id':2,'at':5}");
    site.deployOrdered("record Row(long id) {}", "at");
    site.build(
        () -> {
          dump("{'id':1,'at':50}");
          published();
        });
    site.close();
    site = new ChangingStore(folder, Store.open(new LocalStorage(folder.resolve("store"))));

    assertThatThrownBy(() -> site.submit("{'id':2,'at':6}")).hasMessageContaining("may be late");
  }

  @Test
  void aDoubtOutlastsAnExport(@TempDir Path other) {
    start("{'id':1,'at':50}", "{'id':2,'at':5}");
    dump("{'id':1,'at':50}");
    published();
    List<String> exported = site.keptInput();
    site.close();
    site = new ChangingStore(other);
    start(exported.toArray(String[]::new));

    assertThatThrownBy(() -> site.submit("{'id':2,'at':6}")).hasMessageContaining("may be late");
  }

  private void start(String... lines) {
    site.deployOrdered("record Row(long id) {}", "at");
    site.submit(lines);
    published();
  }

  private void dump(String... lines) {
    site.submit(Submission.fresh().withKind(Submission.Kind.CONFIRMED_SNAPSHOT), lines);
  }

  private static String on(int id, int day) {
    return "{'id':%d,'at':'2025-03-0%dT00:00:00Z'}".formatted(id, day);
  }

  private List<String> published() {
    site.run(new Deployments(site.store).publisher().orElseThrow(), Mode.INCREMENTAL);
    return site.table();
  }
}
