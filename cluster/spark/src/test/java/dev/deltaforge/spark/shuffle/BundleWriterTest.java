package dev.deltaforge.spark.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import org.junit.jupiter.api.Test;

class BundleWriterTest {

  @Test
  void noBitOfABundleCanChangeUnnoticed() {
    Frames frames = new Frames();
    frames.add(new byte[] {1, 2, 3});
    byte[] bundle = Bundles.pack(5, frames);

    for (int bit = 0; bit < 8 * bundle.length; bit++) {
      byte[] damaged = bundle.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);

      assertThatThrownBy(() -> Bundles.unpack(damaged, block -> {}))
          .hasMessageContaining("checksum");
    }
  }

  @Test
  void aTaskOrAResultThatWasDamagedOnItsWayIsNotRead() throws Exception {
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(sent)) {
      out.writeObject(new Checksummed<>("partition 7"));
    }
    String damaged = sent.toString(ISO_8859_1).replace("partition 7", "partition 6");

    assertThat(read(sent.toByteArray()).get()).isEqualTo("partition 7");
    assertThatThrownBy(() -> read(damaged.getBytes(ISO_8859_1))).hasMessageContaining("checksum");
  }

  private static Checksummed<?> read(byte[] bytes) throws Exception {
    return (Checksummed<?>) new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject();
  }
}
