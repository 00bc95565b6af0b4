package dev.deltaforge.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.MergingCursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenFilesTest {
  private static final int FILES = 600;

  @Test
  void aReaderKeepsABoundedNumberOfFilesOpen(@TempDir Path folder) {
    WatchedFiles files = new WatchedFiles(new LocalStorage(folder));
    List<Segment> segments = new ArrayList<>();
    for (int i = 0; i < FILES; i++) {
      try (SegmentFile file = new SegmentFile(files, "file-" + i)) {
        SegmentWriter writer = file.segment(Layout.PROBED);
        writer.add(new byte[] {0, 0, 7}, 3, 1);
        segments.add(writer.finish().orElseThrow());
        file.endWriting();
      }
    }

    try (SegmentReader reader = new SegmentReader(files)) {
      Cursor sum = MergingCursor.of(segments.stream().map(reader::cursor).toList());

      assertThat(sum.next()).isTrue();
      assertThat(sum.weight()).isEqualTo(FILES);
    }
    assertThat(files.mostOpen).hasValueLessThanOrEqualTo(512);
    assertThat(files.open).hasValue(0);
  }
}
