package dev.deltaforge.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("long")
class BenchmarkIT {
  /** The benchmark fails unless the four tables have the digests of those that both reruns made. */
  @Test
  void serverAgreesWithBothRerunsAfterEveryKindOfLoad(@TempDir Path folder)
      throws IOException, InterruptedException {
    String options =
        "--pages 3000 --seed 1 --loads tick:50x3,day,recrawl,cosmetic,storm --mode incremental --warmups 1 --rounds 1 --cores 2 --heap 1g";

    assertThat(run(options, folder))
        .containsPattern(
            "\nRESULT build_wall_s=.* storm_core_s=.* spark_core_s=.* duckdb_core_s=[0-9.]+\n$");
  }

  @Test
  void twoCommandsShareAWebCrawlAndAddUpToOneComparison(@TempDir Path folder)
      throws IOException, InterruptedException {
    String options =
        "--profile web --pages 100 --loads day:20,noisy --rounds 1 --cores 2 --heap 1g --against ../.. --data %1$s/data --results %1$s/results --only "
            .formatted(folder);

    run(options + "old", folder);

    assertThat(run(options + "new", folder))
        .containsPattern("\\| noisy .* (met|MISSED)")
        .contains("equal digests: new 1, old 1.");
  }

  @ParameterizedTest
  @CsvSource({
    "--loads tick --no-spark, (?m)^(new|old) +build",
    "daily --warmups 0 --ticks 1 --reruns none, '(?m)^\\d,(new|old),0,build'"
  })
  void theTwoCommitsSwapPlacesAfterEachRound(String command, String build, @TempDir Path folder)
      throws IOException, InterruptedException {
    String output =
        run(command + " --pages 50 --against ../.. --rounds 2 --cores 2 --heap 1g", folder);

    assertThat(Pattern.compile(build).matcher(output).results().map(match -> match.group(1)))
        .containsExactly("new", "old", "old", "new");
  }

  /** The command fails unless all three servers and the rerun have the same tables. */
  @Test
  void aDayOfWholePagesWarcAndTextAgreesWithTheNightlyRerun(@TempDir Path folder)
      throws IOException, InterruptedException {
    String options =
        "daily --pages 200 --load noisy:50 --warmups 1 --ticks 2 --warc --text --keep 1 --idle 1 --reruns duckdb --rounds 1 --cores 2 --heap 1g";

    assertThat(run(options, folder))
        .contains("| noisy:50 | text |", "| noisy:50 in WARC | keep-1 |", "| idling | new |")
        .contains("| rerun | duckdb |");
  }

  /** The command fails unless both servers and the rerun have the same tables. */
  @Test
  void eachKindOfRefreshGetsAShare(@TempDir Path folder) throws IOException, InterruptedException {
    String options =
        "refreshes --pages 500 --loads tick:50x2,day --against ../.. --duckdb --cores 2 --heap 1g";
    assertThat(run(options, folder))
        .containsPattern("tick:50x2: .*; share ")
        .containsPattern("day: .*; share ")
        .contains("duckdb: ");
  }

  /** The command fails unless every read at rest gets its key's row. */
  @Test
  void keysAreReadBesideRuns(@TempDir Path folder) throws IOException, InterruptedException {
    String options =
        "reads --pages 500 --loads storm --seconds 0 --connections 4 --rounds 1 --cores 2 --heap 1g";

    assertThat(run(options, folder)).contains("| new | storm | ");
  }

  /** The scenario fails unless its sums are right. None of its figures has a limit. */
  @Test
  void aGiantKeyIsStreamedAndJoinedInASmallHeap(@TempDir Path folder)
      throws IOException, InterruptedException {
    assertThat(run("growth heap --scale 0.02 --cores 2", folder)).contains("| a join's small side");
  }

  /** The command fails unless each version has DuckDB's answers. */
  @Test
  void tpchAgreesWithDuckDb(@TempDir Path folder) throws IOException, InterruptedException {
    assertThat(run("tpch --scale 0.01 --refreshes 2 --cores 2 --heap 1g", folder))
        .contains("duckdb,");
  }

  /** The command fails unless every mode has the tables of a full run after every batch. */
  @Test
  void theModesAgreeWhereAChangeFansOut(@TempDir Path folder)
      throws IOException, InterruptedException {
    String options = "auto --jobs deep_rates,pagerank --rows 20000 --rounds 1 --cores 2 --heap 1g";

    assertThat(run(options, folder)).contains("deep_rates,all rates,", "pagerank,0.04% of");
  }

  static String run(String options, Path folder) throws IOException, InterruptedException {
    ProcessBuilder command = new ProcessBuilder("./run");
    command.command().addAll(List.of(options.split(" ")));
    command.command().addAll(List.of("--work", folder.toString()));

    Process benchmark = command.redirectErrorStream(true).start();
    String output = new String(benchmark.getInputStream().readAllBytes(), UTF_8);

    assertThat(benchmark.waitFor()).as(output).isZero();
    return output;
  }
}
