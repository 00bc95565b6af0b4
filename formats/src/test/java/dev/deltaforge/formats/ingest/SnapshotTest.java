package dev.deltaforge.formats.ingest;

import static dev.deltaforge.errors.ErrorCode.BAD_USAGE;
import static dev.deltaforge.formats.ingest.Site.page;
import static dev.deltaforge.formats.ingest.Site.pages;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.zset.Partitions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotTest extends SiteTest {
  @ParameterizedTest
  @ValueSource(ints = {10, 60_000})
  void snapshotThatDeletesMostOfTheInputNeedsConfirming(int size) throws IOException {
    site.file("all", pages(0, size, ""));
    site.file("few", pages(0, size * 4 / 10, "").repeat(2) + pages(size, 2 * size, ""));
    site.file("most", pages(0, size * 6 / 10, "changed"));
    site.submit("all");
    site.publish();

    String share = size == 10 ? "would delete 6 of the 10 records" : "% of the roughly";
    assertRefused(() -> snapshot("few"), BAD_USAGE, share, "--confirm");
    snapshot("most");
    site.submit(Submission.fresh().withKind(Kind.CONFIRMED_SNAPSHOT), "few");
  }

  @Test
  void firstPartitionsOfALargeInputAreNoSnapshotOfIt() throws IOException {
    site.file("all", pages(0, 80_000, ""));
    site.submit("all");
    site.publish();
    StringBuilder first = new StringBuilder();
    StringBuilder last = new StringBuilder();
    for (int n = 0; n < 80_000; n++) {
      RowWriter row = new RowWriter();
      row.writeFixed(0, Partitions.PREFIX);
      row.writeString(Integer.toString(n));
      byte[] key = row.toArray();
      Partitions.route(key, key.length, 3);
      (Partitions.of(key) == 0 ? first : last).append(page(n, ""));
    }
    site.file("first", first.toString());
    site.file("first-thrice", first.toString().repeat(3));
    site.file("last", last.toString());

    assertRefused(() -> snapshot("first"), BAD_USAGE, "at least 53,", "of the 80,000 records");
    assertRefused(() -> snapshot("first-thrice"), BAD_USAGE, "about 6", "--confirm");
    snapshot("last");
  }

  @Test
  void manyPendingLinesOfFewKeysDoNotBlindTheGuard() throws IOException {
    site.file("hot", pages(0, 5, "").repeat(100_000));
    site.file("none", "");
    site.submit("hot");

    assertRefused(() -> snapshot("none"), BAD_USAGE, "5 of the 5 records");
  }

  @Test
  void guardReadsEveryFileOfASnapshot() throws IOException {
    site.file("all", pages(0, 19_000, ""));
    site.submit("all");
    for (int n = 0; n < 1000; n++) {
      site.file("dump/" + n + "/pages", pages(6 * n, 6 * n + 5, ""));
      site.file("dump/" + n + "/retries", page(6 * n + 5, ""));
    }

    assertRefused(() -> snapshot("dump"), BAD_USAGE, "13,000 of the 19,000 records");
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 100})
  void snapshotIsJudgedAtItsPlaceInTheLog(int arriving) throws IOException {
    site.file("ten", pages(0, 10, ""));
    site.file("others", pages(10, 10 + arriving, ""));
    site.submit("ten");
    Submission dump = Submission.fresh().withKind(Kind.SNAPSHOT);
    InputStream lines = new ByteArrayInputStream(pages(0, 8, "").getBytes(UTF_8));
    var staged = site.ingest.stage("pages", "dump", StreamCompression.UNSTATED, lines);

    try (BatchIngestion ingestion =
        BatchIngestion.begin(
            site.store,
            site.ingest.jobsOf(Optional.empty()),
            Optional.empty(),
            dump,
            Optional.empty(),
            BatchAttempt.ONLY,
            KeptKeys.Owners.NONE,
            new FunctionFence(site.store, input -> InputFunction.NONE))) {
      Batch checked =
          ingestion
              .guard(List.of(staged), new Guards(site.store), any -> {}, ErrorCode.UNAVAILABLE)
              .get();
      site.submit("others");

      if (arriving == 4) {
        assertThat(ingestion.upload().accept(checked).inputVersion()).isEqualTo(3);
      } else {
        assertRefused(
            () -> ingestion.upload().accept(checked), BAD_USAGE, "102 of the 110 records");
      }
    }
    assertThat(site.publish()).hasSize(arriving == 4 ? 8 : 110);
  }

  @Test
  void guardCountsWhatIsPending() throws IOException {
    site.file("two", pages(0, 2, ""));
    site.file("ten", pages(0, 10, ""));
    site.file("seven-deletes", pages(3, 10, "").replace("\"html\":\"\"", "\"deleted\":true"));

    site.submit("ten");
    assertRefused(() -> snapshot("two"), BAD_USAGE, "8 of the 10 records");
    site.publish();
    site.submit("seven-deletes");
    snapshot("two");
    snapshot("two");

    assertThat(site.publish()).containsOnlyKeys("0", "1");
  }

  @Test
  void repeatIsADuplicateThoughTheInputHasGrownSince() throws IOException {
    site.file("two", pages(0, 2, ""));
    site.file("ten", pages(0, 10, ""));
    Submission snapshot = Submission.fresh().withKind(Kind.SNAPSHOT);
    site.submit(snapshot, "two");
    site.submit("ten");

    assertThat(site.submit(snapshot, "two").duplicate()).isTrue();
  }

  @Test
  void guardOutlivesTheLossOfDerivedState() throws IOException {
    site.file("two", pages(0, 2, ""));
    site.file("ten", pages(0, 10, ""));
    site.submit("ten");
    site.publish();
    site.store.storage().delete(List.of("state"));

    assertRefused(() -> snapshot("two"), BAD_USAGE, "8 of the 10 records");
  }

  @Test
  void snapshotRestoresWhatABatchChangedSinceTheLastOneAndLeavesNoFiles() throws IOException {
    site.file("monday/1.gz", page("a", "same"));
    site.file("monday/2", page("b", "old") + page("c", "old"));
    site.file("tuesday/renamed.gz", page("a", "same"));
    site.file("tuesday/2", page("b", "new") + page("d", "new"));
    site.file("between", page("a", "other"));
    snapshot("monday");
    site.submit("between");
    site.publish();

    Submission tuesday = Submission.fresh().withKind(Kind.SNAPSHOT);
    site.submit(tuesday, "tuesday");

    site.store.clean(1);
    assertThat(site.submit(tuesday, "tuesday").duplicate()).isTrue();
    assertThat(site.publish()).isEqualTo(Map.of("a", "same", "b", "new", "d", "new"));
    assertThat(site.uploads()).isEmpty();
  }

  @Test
  void damagedSnapshotIsFixedBySendingItAgain() throws IOException {
    site.file("crawl", page("a", "same"));
    snapshot("crawl");
    String lost = site.lastBatch().parts().get(0).index().file();
    site.store.storage().delete(List.of(lost));
    assertThatThrownBy(site::publish).hasMessageContaining(lost);

    site.submit(Submission.fresh().withKind(Kind.CONFIRMED_SNAPSHOT), "crawl");

    assertThat(site.publish()).containsOnlyKeys("a");
  }

  private void snapshot(String name) {
    site.submit(Submission.fresh().withKind(Kind.SNAPSHOT), name);
  }
}
