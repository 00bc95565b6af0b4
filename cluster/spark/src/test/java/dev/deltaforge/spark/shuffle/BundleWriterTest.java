package dev.deltaforge.spark.shuffle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.task.Spool;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BundleWriterTest {
  @Test
  void aBigBlockThatStaysInItsShardDoesNotKeepTheSmallOnesFromTheDriver(@TempDir Path scratch) {
    byte[] big = new byte[100_000];
    new Random(1).nextBytes(big);
    try (Spool spool = new Spool(scratch, new AtomicLong(1 << 20))) {
      BundleWriter writer = new BundleWriter(1, List.of(7), 3, spool);
      writer.send(7, 0, new byte[10]);
      writer.send(7, 1, big);
      writer.send(7, 2, new byte[10]);

      List<Traffic> destinations = writer.finish(1000);

      assertThat(destinations).extracting(destination -> destination.shards).containsExactly(2, 1);
      assertThat(destinations)
          .extracting(destination -> destination.bundles != null)
          .containsExactly(true, false);
    }
  }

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
