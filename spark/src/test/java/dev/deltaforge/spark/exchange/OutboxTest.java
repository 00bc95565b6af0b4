package dev.deltaforge.spark.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.task.Spool;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutboxTest {
  @Test
  void aBigBlockThatStaysInItsLaneDoesNotKeepTheSmallOnesFromTheDriver(@TempDir Path scratch) {
    byte[] big = new byte[100_000];
    new Random(1).nextBytes(big);
    try (Spool spool = new Spool(scratch, new AtomicLong(1 << 20))) {
      Outbox outbox = new Outbox(1, List.of(7), 3, spool);
      outbox.send(7, 0, new byte[10]);
      outbox.send(7, 1, big);
      outbox.send(7, 2, new byte[10]);

      List<Traffic> trays = outbox.finish(1000);

      assertThat(trays).extracting(tray -> tray.lanes).containsExactly(2, 1);
      assertThat(trays).extracting(tray -> tray.parcels != null).containsExactly(true, false);
    }
  }
}
