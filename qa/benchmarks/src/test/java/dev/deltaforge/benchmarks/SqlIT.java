package dev.deltaforge.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqlIT {
  @Test
  void allOfTpchEqualsDuckDbAfterInsertsEditsDeletesAndAnEditedView(@TempDir Path folder)
      throws Exception {
    String options = "sql --scale 0.01 --shares 0.1 --refreshes 1 --seed 1 --cores 2 --heap 1g";

    assertThat(BenchmarkIT.run(options, folder))
        .contains("All 22 views equal DuckDB's answers, and 22 have had rows.");
  }
}
