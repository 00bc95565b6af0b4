package dev.deltaforge.store.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceMarksTest {
  private static final String LASTING = SourceMarks.LASTING + "key";

  @Test
  void aLastingMarkOutlivesARewindAndKeepsNoHistory(@TempDir Path folder) throws IOException {
    Files.createDirectory(folder.resolve(Folders.IDS));
    Storage storage = Storage.at(folder.toString());
    List<Segment> segments = List.of();
    for (int step = 1; step <= 40; step++) {
      try (var marks = new SourceMarks(storage, segments)) {
        segments = marks.plus("in", step, Map.of(LASTING, "v" + step, "plain", "v" + step));
      }
    }
    try (var rewound = new SourceMarks(storage, segments, 3)) {
      assertThat(rewound.history("plain")).hasSize(40);
      assertThat(rewound.history(LASTING)).hasSizeLessThanOrEqualTo(segments.size());
      assertThat(rewound.get(LASTING)).contains("v40");
      segments = rewound.plus("in", 41, Map.of());
    }
    try (var marks = new SourceMarks(storage, segments)) {
      assertThat(marks.get("plain")).contains("v3");
      assertThat(marks.get(LASTING)).contains("v40");
    }
  }
}
