package dev.deltaforge.store.text;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FieldTextTest {
  @Test
  void everyOptionalStringCanBeAskedFor() {
    Codec<Optional<String>> optional = Codec.of(String.class).optional();

    assertThat(parse(optional, "null")).isEmpty();
    assertThat(parse(optional, "\"null\"")).contains("null");
    assertThat(parse(optional, "\"\"null\"\"")).contains("\"null\"");
    assertThat(parse(optional, "\"nil\"")).contains("\"nil\"");
    assertThat(parse(Codec.of(String.class), "\"null\"")).isEqualTo("\"null\"");
  }

  private static <T> T parse(Codec<T> codec, String text) {
    RowWriter out = new RowWriter();
    FieldText.encode(codec.shape(), text, out);
    return codec.read(new RowReader().reset(out.bytes(), 0));
  }
}
