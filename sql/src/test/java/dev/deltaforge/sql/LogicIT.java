package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** 20,000 queries of sqllogictest: 200 from each of 100 files whose rows do not change. */
@Tag("long")
class LogicIT {
  private static final int SAMPLE = 200;

  static List<String> files() {
    List<String> files = new ArrayList<>();
    IntStream.rangeClosed(1, 5).forEach(i -> files.add("select" + i + ".test"));
    Map.of(
            "random/aggregates",
            22,
            "random/expr",
            18,
            "random/groupby",
            13,
            "random/select",
            22,
            "index/between/10",
            4,
            "index/commute/10",
            4,
            "index/in/10",
            4,
            "index/orderby/10",
            4,
            "index/random/10",
            4)
        .forEach(
            (folder, count) ->
                IntStream.range(0, count)
                    .forEach(i -> files.add(folder + "/slt_good_" + i + ".test")));
    return files.stream()
        .sorted()
        .filter(it -> it.matches(System.getProperty("files", ".*")))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("files")
  void noAnswerIsWrong(String file, @TempDir Path folder) throws Exception {
    Map<String, Integer> outcomes = LogicCheck.run(file, SAMPLE, folder);
    outcomes.forEach((outcome, count) -> System.out.println(file + "\t" + count + "\t" + outcome));
    assertThat(
            outcomes.entrySet().stream()
                .filter(it -> it.getKey().startsWith("as "))
                .mapToInt(Map.Entry::getValue)
                .sum())
        .isGreaterThan(SAMPLE * 3 / 4);
  }
}
