package dev.deltaforge.store.metadata;

import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.io.FileIO;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * Looks ids up in one {@link ArchivedIds}, several at a time, and remembers the last answers. An
 * upload's id is thus read as the upload begins, and not while a whole commit waits. Thread-safe.
 */
final class ArchiveReader implements AutoCloseable {
  private static final int AT_ONCE = 16;
  private static final int REMEMBERED = 8192;

  /** What the archive has under an id. */
  record Found(Optional<Receipt> receipt, List<Refusal> refusals) {
    static final Found NOTHING = new Found(Optional.empty(), List.of());
  }

  private record Cursors(SegmentReader reader, ArchivedIds.Lookup lookup) {}

  private final ArchivedIds ids;
  private final boolean isEmpty;
  private final FileIO files;
  private final BlockCache cache;
  private final Semaphore turns = new Semaphore(AT_ONCE);
  private final Deque<Cursors> idle = new ArrayDeque<>();
  private final Map<String, Found> recent = new LinkedHashMap<>();
  private boolean isClosed;

  ArchiveReader(ArchivedIds ids, FileIO files, BlockCache cache) {
    this.ids = ids;
    this.files = files;
    this.cache = cache;
    isEmpty = ids.allSegments().isEmpty();
  }

  /** Returns the answer, if that takes no read. */
  synchronized Optional<Found> known(String id) {
    return Optional.ofNullable(isEmpty ? Found.NOTHING : recent.get(id));
  }

  Found find(String id) {
    return known(id).orElseGet(() -> read(id));
  }

  /** Closes the files. A later lookup opens them for itself. */
  @Override
  public synchronized void close() {
    isClosed = true;
    idle.forEach(cursors -> cursors.reader.close());
    idle.clear();
  }

  private Found read(String id) {
    turns.acquireUninterruptibly();
    Cursors cursors = null;
    try {
      cursors = take();
      Found found = new Found(cursors.lookup.receipt(id), cursors.lookup.refusals(id));
      giveBack(cursors, id, found);
      cursors = null;
      return found;
    } finally {
      turns.release();
      if (cursors != null) {
        // A cursor that failed stands nowhere.
        cursors.reader.close();
      }
    }
  }

  private synchronized Cursors take() {
    if (!idle.isEmpty()) {
      return idle.pop();
    }
    SegmentReader reader = new SegmentReader(files, cache);
    return new Cursors(reader, ids.lookup(reader));
  }

  private synchronized void giveBack(Cursors cursors, String id, Found found) {
    recent.put(id, found);
    if (recent.size() > REMEMBERED) {
      recent.remove(recent.keySet().iterator().next());
    }
    idle.push(cursors);
    if (isClosed) {
      close();
    }
  }
}
