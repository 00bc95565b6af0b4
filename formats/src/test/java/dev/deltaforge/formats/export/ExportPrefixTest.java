package dev.deltaforge.formats.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.faults.FaultyStorage;
import dev.deltaforge.store.io.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ExportPrefixTest {
  @Test
  void ofTwoExportsOnlyOnePublishesAndOnlyItsWinningAttempts() {
    boolean struck = true;
    for (int step = 0; struck; step++) {
      Disk bucket = Disk.bucket("test", step);
      FaultyStorage sleeper = bucket.connect();
      List<Long> published = new ArrayList<>();
      sleeper.faults().pauseAt(step, () -> export(bucket.connect(), 2, published));

      export(sleeper, 1, published);

      struck = sleeper.faults().struck() > 0;
      assertThat(published).hasSize(1);
      assertThat(bucket.connect().list("t")).map(Staging::versionOf).isEqualTo(published);
    }
  }

  private static void export(Storage storage, long version, List<Long> published) {
    var origin = new ExportOrigin(version, "id", "table");
    try (ExportTarget target = new ExportPrefix(storage, origin, Format.JSONL, List.of("t"))) {
      Staging staging = target.begin();
      String winner = staging.newFile("t", 0);
      storage.putIfAbsent(winner, new byte[1]);
      storage.putIfAbsent(staging.newFile("t", 0), new byte[1]);
      target.publish(Set.of(winner));
      published.add(version);
    } catch (DeltaForgeException e) {
      assertThat(e).hasMessageContaining("Choose an empty prefix");
    }
  }
}
