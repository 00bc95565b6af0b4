package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few of the queries of {@link LogicIT}. */
class LogicTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "select2.test",
        "random/aggregates/slt_good_0.test",
        "index/in/10/slt_good_0.test"
      })
  void noAnswerIsWrong(String file, @TempDir Path folder) throws Exception {
    assertThat(LogicCheck.run(file, 30, folder).get("as the file")).isGreaterThan(25);
  }
}
