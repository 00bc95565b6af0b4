package dev.deltaforge.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.Segment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FileToCacheTest {
  @Test
  void derivedStateIsFetchedBeforeKeptInputAndSmallFilesFirst() {
    List<Segment> segments =
        List.of(
            segment("input/1/a", 2),
            segment("state/1/b", 900),
            segment("input/1/c", 1),
            segment("state/1/d", 30),
            segment("state/1/e", 5));

    assertThat(FileToCache.of(new State(Map.of("set", segments), Map.of(), Map.of())))
        .extracting(FileToCache::path)
        .containsExactly("state/1/e", "state/1/d", "state/1/b", "input/1/c", "input/1/a");
  }

  private static Segment segment(String file, long mebibytes) {
    return new Segment(file, 0, mebibytes << 20, 10, 0, 0, 1, mebibytes << 20, Digest.EMPTY);
  }
}
