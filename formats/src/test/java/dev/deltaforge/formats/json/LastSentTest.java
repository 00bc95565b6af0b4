package dev.deltaforge.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.batch.Fingerprints;
import org.junit.jupiter.api.Test;

class LastSentTest {
  private final Fingerprints secret = new Fingerprints(new byte[] {1});
  private final byte[] line =
      new LastSent(-7, new long[] {3, -4}).addTo("{\"url\":\"é\"}".getBytes(UTF_8), secret);

  @Test
  void aLineGivesItsHashesBack() {
    LastSent found = LastSent.in(line, 0, line.length, secret);

    assertThat(found.sent()).isEqualTo(-7);
    assertThat(found.fields()).containsExactly(3, -4);
  }

  @Test
  void anotherStoreIgnoresThem() {
    assertThat(LastSent.in(line, 0, line.length, new Fingerprints(new byte[] {2}))).isNull();
  }

  @Test
  void anEditedOrCutLineHasNone() {
    for (int i = 0; i < line.length; i++) {
      byte[] edited = line.clone();
      edited[i] ^= 1;
      assertThat(LastSent.in(edited, 0, line.length, secret)).isNull();
      assertThat(LastSent.in(line, 0, i, secret)).isNull();
      assertThat(LastSent.in(line, i + 1, line.length, secret)).isNull();
    }
  }
}
