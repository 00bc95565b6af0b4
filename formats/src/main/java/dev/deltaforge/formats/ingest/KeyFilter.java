package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.Segment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds the parts that may have a line for one of some keys. The process keeps four bytes for each
 * line that it has seen, so a pending part is read once, and not once for each later upload.
 */
final class KeyFilter {
  private static final int BYTES_OF_AN_ENTRY = 400;
  private static final long CACHE_BYTES = LocalAcceptor.HEAP_BYTES / 32;
  private static final Cache<Segment, int[]> HASHES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(CACHE_BYTES)
          .<Segment, int[]>weigher((index, all) -> BYTES_OF_AN_ENTRY + Integer.BYTES * all.length)
          .build();

  /** A part with more lines would take too much of the cache, and passes every filter. */
  private static final long MOST_LINES = CACHE_BYTES / Integer.BYTES / 8;

  private static final int LOW_BITS = (1 << 18) - 1;

  private final InputKeys keys;
  private final int[] wanted;

  /** Spares most lines the search in {@link #wanted}. */
  private final BitSet lowBits = new BitSet();

  private KeyFilter(InputKeys keys, IntStream hashes) {
    this.keys = keys;
    wanted = hashes.sorted().toArray();
    Arrays.stream(wanted).forEach(hash -> lowBits.set(hash & LOW_BITS));
  }

  static KeyFilter ofKeys(InputKeys keys, Collection<ByteBuffer> wanted) {
    return new KeyFilter(keys, wanted.stream().mapToInt(KeyFilter::hashOf));
  }

  static KeyFilter ofKeysIn(InputKeys keys, List<Part> parts) {
    return new KeyFilter(keys, parts.stream().flatMapToInt(it -> IntStream.of(hashesOf(it, keys))));
  }

  /** Returns the parts that may have one of the keys, in their order. */
  List<Part> select(List<Part> parts) {
    return parts.stream().filter(part -> part.lines() > MOST_LINES || hasAny(part)).toList();
  }

  private boolean hasAny(Part part) {
    for (int hash : hashesOf(part, keys)) {
      if (lowBits.get(hash & LOW_BITS) && Arrays.binarySearch(wanted, hash) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** It reads outside the cache's lock, so that a slow file holds up no other upload. */
  private static int[] hashesOf(Part part, InputKeys keys) {
    int[] hashes = HASHES.getIfPresent(part.index());
    if (hashes == null) {
      IntStream.Builder read = IntStream.builder();
      keys.forEachLine(
          List.of(part), (line, keyEnd) -> read.add(hashOf(InputKeys.keyOf(line, HEADER, keyEnd))));
      hashes = read.build().toArray();
      HASHES.put(part.index(), hashes);
    }
    return hashes;
  }

  private static int hashOf(ByteBuffer key) {
    return (int) InputKeys.hashOf(key);
  }
}
