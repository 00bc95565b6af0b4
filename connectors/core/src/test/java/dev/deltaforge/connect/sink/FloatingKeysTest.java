package dev.deltaforge.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.store.text.RowJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class FloatingKeysTest {
  private static final Shape.Struct SHAPE =
      new Shape.Struct(
          List.of(
              new Shape.Field("a", Shape.Scalar.FLOAT), new Shape.Field("b", Shape.Scalar.DOUBLE)));

  @Test
  void numbersHaveTheirShortestDigitsOnEveryJava() throws IOException {
    RowWriter row = new RowWriter();
    row.writeFloat(4.5e9f);
    row.writeDouble(2e23);
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (JsonGenerator out = RowJson.generator(text)) {
      new RowJson(SHAPE).write(row.toArray(), 0, out);
    }

    assertThat(text.toString(UTF_8)).isEqualTo("{\"a\":4.5E9,\"b\":2.0E23}");
  }

  @Test
  void onlyAFloatingKeyChangesTheLayout() {
    assertThat(new SinkTable("t", SHAPE, 1, 1).layout()).endsWith("-shortest");
    assertThat(new SinkTable("t", SHAPE, 0, 1).layout()).doesNotEndWith("-shortest");
  }
}
