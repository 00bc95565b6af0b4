package dev.deltaforge.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.api.codec.RowWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Long strings are read in blocks, so each special byte must be tried at each place of one. */
class JsonStringsTest {
  private static final String USUAL = "\"\\\n\t#] /nu";
  private static final String RARE = "\0\1\37é€";

  @Test
  void aLongStringIsReadAsJacksonWroteIt() throws IOException {
    Random random = new Random(1);
    ObjectMapper jackson = new ObjectMapper();
    RowWriter reused = new RowWriter();
    for (int i = 0; i < 20_000; i++) {
      StringBuilder text = new StringBuilder();
      int gap = 1 << random.nextInt(8);
      for (int length = random.nextInt(900); text.length() < length; ) {
        String among = random.nextInt(200) == 0 ? RARE : USUAL;
        text.append("x".repeat(random.nextInt(gap)));
        text.append(among.charAt(random.nextInt(among.length())));
      }
      byte[] json = jackson.writeValueAsString(text.toString()).getBytes(UTF_8);
      RowWriter wanted = new RowWriter();
      wanted.writeString(text.toString());
      RowWriter out = random.nextBoolean() ? reused.truncate(0) : new RowWriter();

      assertThat(JsonStrings.read(padded(json), 1, out)).isEqualTo(json.length);
      assertThat(out.toArray()).isEqualTo(wanted.toArray());
    }
  }

  @Test
  void aBadByteIsFoundAtAnyPlace() {
    RowWriter out = new RowWriter();
    out.writeString("x".repeat(2000));
    for (int place = 200; place < 400; place++) {
      for (int bad : new int[] {0, '\n', 0x1F, '\\', 0x80, 0xFF}) {
        byte[] json = padded(("\\\"".repeat(100) + "x".repeat(500) + '"').getBytes(UTF_8));
        json[place] = (byte) bad;
        assertThatThrownBy(() -> JsonStrings.read(json, 0, out.truncate(0)))
            .isInstanceOf(BadLineException.class);
      }
    }
  }

  private static byte[] padded(byte[] json) {
    return Arrays.copyOf(json, json.length + LineReader.PADDING);
  }
}
