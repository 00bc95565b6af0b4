package dev.deltaforge.store.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import java.math.BigDecimal;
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

  @Test
  void aKeyThatWouldTakeLongToParseIsRefused() {
    Codec<BigDecimal> decimal = Codec.of(BigDecimal.class);
    String digits = "7".repeat(20_000);

    assertThat(parse(decimal.list(), "[1.50," + digits.substring(0, 2000) + "]")).hasSize(2);
    assertThatIllegalArgumentException().isThrownBy(() -> parse(decimal, digits));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parse(decimal.list(), "[" + digits + "]"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parse(decimal.list(), "[" + "1,".repeat(300_000) + "1]"));
  }
}
