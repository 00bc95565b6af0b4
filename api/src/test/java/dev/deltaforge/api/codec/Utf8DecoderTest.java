package dev.deltaforge.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

class Utf8DecoderTest {
  private final Utf8Decoder decoder = new Utf8Decoder();
  private final Random random = new Random(1);

  @Test
  void everyCodePointIsDecoded() {
    StringBuilder text = new StringBuilder();
    for (int c = 0; c <= Character.MAX_CODE_POINT; c++) {
      text.appendCodePoint(Character.getType(c) == Character.SURROGATE ? 'a' : c);
      text.append("b".repeat(random.nextInt(4) == 0 ? random.nextInt(20) : 0));
    }
    // A text that is not mostly ASCII would be left to the JDK.
    text.append("c".repeat(3 * text.length()));
    byte[] bytes = text.toString().getBytes(UTF_8);

    assertThat(decoder.decode(bytes, 0, bytes.length).contentEquals(text)).isTrue();
  }

  @Test
  void oneReaderReadsStringsOfAnyLength() {
    RowReader in = new RowReader();
    for (int length : new int[] {300, 10, Utf8Decoder.LONGEST - 5, Utf8Decoder.LONGEST, 400}) {
      String text = "é" + "a".repeat(length) + "語";
      RowWriter out = new RowWriter();
      out.writeString("before");
      out.writeString(text);
      in.reset(out.bytes(), 0).skipString();

      assertThat(in.readString().equals(text)).as("%d characters", length).isTrue();
    }
  }

  @Test
  void anyRangeOfAnyBytesIsDecodedAsByTheJdk() {
    String[] pieces =
        ("61 6263646566676869 c3a9 e8aa9e f09f9880 61 c3a9 e8aa9e c0af c1bf e09fbf eda080 edbfbf"
                + " f08fbfbf f4908080 f888808080 80 ff c3 e8aa")
            .split(" ");
    for (int i = 0; i < 50_000; i++) {
      StringBuilder hex = new StringBuilder();
      for (int left = random.nextInt(8); left >= 0; left--) {
        hex.append(pieces[random.nextInt(random.nextInt(6) == 0 ? pieces.length : 5)]);
      }
      // Texts that are mostly ASCII take the path in bulk, and the others that of the JDK.
      hex.insert(random.nextBoolean() ? 0 : hex.length(), "61".repeat(random.nextInt(64)));
      byte[] bytes = HexFormat.of().parseHex(hex);
      int from = random.nextInt(2);
      int to = Math.max(from, bytes.length - random.nextInt(2));

      assertThat(decoder.decode(bytes, from, to))
          .as("%s from %d to %d", hex, from, to)
          .isEqualTo(new String(bytes, from, to - from, UTF_8));
    }
  }
}
