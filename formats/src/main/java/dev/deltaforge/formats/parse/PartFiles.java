package dev.deltaforge.formats.parse;

import dev.deltaforge.formats.parse.Parser.ParseConfig;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.io.FileIO;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The files that one parser's sources write their parts to. A file takes one thread's bytes at a
 * time, so a large batch gets several, unless compression is its bottleneck anyway.
 */
final class PartFiles implements AutoCloseable {
  private static final int MOST = 8;
  private static final long LEAST_BYTES = 2 << 20;

  private final List<SegmentFile> all;
  private final HelperThreads threads;

  PartFiles(FileIO files, ParseConfig config, int sources, HelperThreads threads) {
    this.threads = threads;
    long wanted =
        config.bodies() == Layout.PASSING && !threads.areNone()
            ? Math.min(Math.min(MOST, sources), config.knownBytes() / LEAST_BYTES)
            : 1;
    all =
        Stream.generate(() -> new SegmentFile(files, config.newPath()))
            .limit(Math.max(1, wanted))
            .toList();
  }

  SegmentFile ofSource(int number) {
    return all.get(number % all.size());
  }

  /** Makes them durable side by side. */
  void finish() {
    onEach(SegmentFile::finish);
  }

  @Override
  public void close() {
    onEach(SegmentFile::close);
  }

  /** Reaches every file, even if one fails. */
  private void onEach(Consumer<SegmentFile> action) {
    List<CompletableFuture<SegmentFile>> done = new ArrayList<>();
    for (SegmentFile file : all) {
      Supplier<SegmentFile> work =
          () -> {
            action.accept(file);
            return file;
          };
      done.add(done.size() < all.size() - 1 ? threads.share(work) : HelperThreads.doHere(work));
    }
    var unused = HelperThreads.join(done);
  }
}
