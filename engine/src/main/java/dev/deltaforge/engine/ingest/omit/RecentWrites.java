package dev.deltaforge.engine.ingest.omit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.ingest.part.Parts;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.KeyHashes;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.sorted.Cursor;
import dev.deltaforge.store.sorted.Partitions;
import dev.deltaforge.store.sorted.Segment;
import dev.deltaforge.store.sorted.SegmentReader;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Tells which keys the batches near the end of the log write. All uploads of a process share it, so
 * that a thousand of them do not each read a thousand batches. Thread-safe.
 */
public final class RecentWrites {
  private static final int MOST_CACHED_LINES_OF_A_PART = 1 << 18;
  private static final int PARTS_READ_QUICKLY = 8;
  private static final long LINES_READ_QUICKLY = 100_000;

  private final Store store;
  private final NavigableMap<Long, Batch> batches = new TreeMap<>();
  private final Cache<Segment, KeyHashes> keyHashes;
  private long published;

  public RecentWrites(Store store, long cacheBytes) {
    this.store = store;
    keyHashes =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(cacheBytes)
            .weigher((Segment index, KeyHashes hashes) -> 256 + Long.BYTES * hashes.size())
            .build();
  }

  /** As {@link Store#batches}. */
  synchronized List<Batch> between(long after, long upTo) {
    long known = after;
    while (known < upTo && batches.containsKey(known + 1)) {
      known++;
    }
    if (known < upTo) {
      for (Batch batch : store.batches(known, upTo)) {
        batches.put(++known, batch);
      }
    }
    return List.copyOf(batches.subMap(after, false, upTo, true).values());
  }

  /** Forgets batches one version late, because uploads that are under way still ask for them. */
  synchronized void notePublished(long inputVersion) {
    if (inputVersion > published) {
      batches.headMap(published, true).clear();
      published = inputVersion;
    }
  }

  /** Returns the parts of a batch that may have a line whose key's hash passes the filter. */
  List<Part> partsWith(LongPredicate filter, Batch batch, Shape key) {
    if (batch.keyHashes() != null) {
      return batch.keyHashes().anyMatch(filter) ? batch.parts() : List.of();
    }
    return batch.parts().stream().filter(part -> hasAny(filter, part.index(), key)).toList();
  }

  /** Offers the hash of each key that a batch writes until one is wanted, and says if one was. */
  boolean writesAny(LongPredicate wanted, Batch batch, Shape key) {
    return batch.keyHashes() != null
        ? batch.keyHashes().anyMatch(wanted)
        : batch.parts().stream().anyMatch(part -> hasAny(wanted, part.index(), key));
  }

  /** Returns whether {@link #writesAny} would read little for these batches. */
  boolean isQuickFor(List<Batch> some) {
    List<Part> unread =
        some.stream()
            .filter(batch -> batch.keyHashes() == null)
            .flatMap(batch -> batch.parts().stream())
            .filter(part -> keyHashes.getIfPresent(part.index()) == null)
            .toList();
    return unread.size() <= PARTS_READ_QUICKLY
        && unread.stream().mapToLong(Part::lines).sum() <= LINES_READ_QUICKLY;
  }

  private boolean hasAny(LongPredicate filter, Segment index, Shape key) {
    if (index.entries() > MOST_CACHED_LINES_OF_A_PART) {
      return scan(index, key, filter);
    }
    return keyHashes.get(index, absent -> load(index, key)).anyMatch(filter);
  }

  private KeyHashes load(Segment index, Shape key) {
    LongStream.Builder hashes = LongStream.builder();
    scan(
        index,
        key,
        hash -> {
          hashes.add(hash);
          return false;
        });
    return new KeyHashes(hashes.build().toArray());
  }

  /** Offers the hash of each line's key until one is wanted, and returns whether one was. */
  private boolean scan(Segment index, Shape key, LongPredicate wanted) {
    RowReader in = new RowReader();
    RowWriter row = new RowWriter();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Cursor line = reader.cursor(index); line.next(); ) {
        key.skip(in.reset(line.row(), Parts.HEADER));
        KeyEvents.begin(row).writeBytes(line.row(), Parts.HEADER, in.position());
        if (wanted.test(Partitions.hash(row.bytes(), row.length()))) {
          return true;
        }
      }
    }
    return false;
  }
}
