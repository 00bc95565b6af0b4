package dev.deltaforge.benchmarks.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkloadTest {
  @TempDir Path folder;

  @Test
  void onlyBatchesWithTheSameSeedAndHistoryAreReused() throws IOException {
    List<Workload.Step> first = write(1, "storm,day");
    Path marked = Files.writeString(first.get(1).files().get(0), "marked");

    List<Workload.Step> second = write(1, "storm,tick");

    assertThat(second.subList(0, 2)).isEqualTo(first.subList(0, 2));
    assertThat(marked).hasContent("marked");
    assertThat(second.get(2).files()).isNotEqualTo(first.get(2).files());
    assertThat(write(2, "storm").get(1).files()).doesNotContain(marked);
  }

  private List<Workload.Step> write(long seed, String loads) throws IOException {
    return new Workload(
            new Corpus(100, seed, Load.parse(loads), Profile.SYNTHETIC),
            folder,
            1,
            Compression.PLAIN)
        .writeSteps(0);
  }
}
