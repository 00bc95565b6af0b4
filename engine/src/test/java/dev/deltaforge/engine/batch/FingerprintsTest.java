package dev.deltaforge.engine.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  private static final int LENGTH = 5003;

  private final Fingerprints fingerprints = new Fingerprints(new byte[] {1, 2, 3});

  /** Zeros are what an unkeyed or careless product would confuse, and lone bits show any gap. */
  @Test
  void everyBitItsPlaceAndTheLengthCount() {
    List<String> all = new ArrayList<>();
    for (int length = 0; length <= LENGTH; length++) {
      all.add(of(fingerprints, new byte[length]));
    }
    for (int bit = 0; bit < LENGTH * Byte.SIZE; bit++) {
      byte[] value = new byte[LENGTH];
      value[bit / Byte.SIZE] = (byte) (1 << bit % Byte.SIZE);
      all.add(of(fingerprints, value));
    }

    assertThat(all.stream().distinct().count()).isEqualTo(all.size());
  }

  @Test
  void itDependsOnTheSecretButNotOnWhereTheValueLies() {
    byte[] value = new byte[LENGTH];
    Arrays.fill(value, (byte) 7);
    byte[] around = new byte[LENGTH + 9];
    System.arraycopy(value, 0, around, 3, LENGTH);
    String elsewhere = hex(fingerprints.addCondensed(around, 3, 3 + LENGTH));

    assertThat(of(new Fingerprints(new byte[] {1, 2, 3}), value)).isEqualTo(elsewhere);
    assertThat(of(new Fingerprints(new byte[] {1, 2, 4}), value)).isNotEqualTo(elsewhere);
  }

  private static String of(Fingerprints fingerprints, byte[] value) {
    return hex(fingerprints.addCondensed(value, 0, value.length));
  }

  private static String hex(Fingerprints fingerprints) {
    return HexFormat.of().formatHex(fingerprints.finish(), 0, PartLayout.FINGERPRINT);
  }
}
