package dev.deltaforge.engine.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariablePatternsTest {
  @ParameterizedTest
  @CsvSource({
    "RATE_, RATE_*",
    "rate_, RATE_*",
    "RATE, RATE_*",
    "^MY_RATE_(\\w+), MY_RATE_*",
    "RATE.*, RATE*",
    "_RATE, *_RATE*",
    "_id, ''",
    "Read the rate., ''"
  })
  void aStringStandsForTheNamesThatItMayPick(String text, String patterns) {
    assertThat(String.join(" ", VariablePatterns.of(List.of(), List.of(text)))).isEqualTo(patterns);
  }
}
