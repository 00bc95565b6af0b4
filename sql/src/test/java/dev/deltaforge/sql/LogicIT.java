package dev.deltaforge.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** 20,000 queries of sqllogictest: 200 from each of 100 files whose rows do not change. */
@Tag("long")
class LogicIT {
  private static final int SAMPLE = 200;

  @TempDir Path folder;

  static Stream<String> selects() {
    return Stream.concat(
        Stream.of(1, 2, 3, 4, 5).map(i -> "select" + i + ".test"), first(22, "random/select"));
  }

  static Stream<String> groups() {
    return Stream.concat(first(22, "random/aggregates"), first(13, "random/groupby"));
  }

  static Stream<String> expressions() {
    Stream<String> indexes = Stream.of("between", "commute", "in", "orderby", "random");
    return Stream.concat(
        first(18, "random/expr"), indexes.flatMap(it -> first(4, "index/" + it + "/10")));
  }

  @ParameterizedTest
  @MethodSource
  void selects(String file) throws Exception {
    check(file);
  }

  @ParameterizedTest
  @MethodSource
  void groups(String file) throws Exception {
    check(file);
  }

  @ParameterizedTest
  @MethodSource
  void expressions(String file) throws Exception {
    check(file);
  }

  private static Stream<String> first(int count, String folder) {
    return IntStream.range(0, count).mapToObj(i -> folder + "/slt_good_" + i + ".test");
  }

  private void check(String file) throws Exception {
    Map<String, Integer> outcomes = LogicCheck.run(file, SAMPLE, folder);
    outcomes.forEach((outcome, count) -> System.out.println(file + "\t" + count + "\t" + outcome));
    outcomes.keySet().removeIf(it -> !it.startsWith("as "));
    assertThat(outcomes.values().stream().mapToInt(it -> it).sum()).isGreaterThan(SAMPLE * 3 / 4);
  }
}
