package dev.deltaforge.protocol.json;

import static dev.deltaforge.protocol.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class JsonTest {
  record Page(List<JsonNode> rows) {}

  static Stream<String> values() {
    return Stream.of(
        "-0.0",
        "0.0",
        "1.50",
        "1E+3",
        "0." + "7".repeat(2000),
        "\"NaN\"",
        "null",
        "[]",
        "{}",
        "{\"%s\":1}".formatted("a map's key ".repeat(5000)));
  }

  @ParameterizedTest
  @MethodSource("values")
  void aClientPassesOnTheValuesOfARowUnchanged(String value) {
    String page = "{\"rows\":[{\"a\":%s,\"b\":[{\"c\":%1$s},%1$s]}]}".formatted(value);

    assertThat(WIRE.write(WIRE.read(page.getBytes(UTF_8), Page.class)))
        .asString(UTF_8)
        .isEqualTo(page);
  }

  @Test
  void keysThatCollideInAParsersTableOfNamesAreRead() {
    Map<String, Integer> places = new LinkedHashMap<>();
    for (int place = 0; place < 40_000; place++) {
      places.put("warehouse-%03d-%03d".formatted(place / 200, place % 200), 1);
    }

    assertThat(WIRE.read(WIRE.write(places), JsonNode.class)).hasSize(places.size());
  }
}
