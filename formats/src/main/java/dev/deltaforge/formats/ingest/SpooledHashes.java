package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.shuffle.ExternalSort;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Spool;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A set of any number of hashes. What does not fit its memory lies in a temporary file. It is empty
 * until it is sealed. For one thread at a time.
 */
final class SpooledHashes implements AutoCloseable {
  private static final int BLOCK_BYTES = 16 << 10;

  private final ExternalSort sort;
  private final Spool spool;
  private final ByteBuffer row = ByteBuffer.allocate(Partitions.PREFIX + Long.BYTES);

  /** By their first hashes, in the order of their bytes. */
  private final NavigableMap<Long, ShuffleBlock> blocks = new TreeMap<>(Long::compareUnsigned);

  SpooledHashes(long memoryBytes) {
    sort = new ExternalSort(1, memoryBytes / 2);
    spool =
        new Spool(Path.of(System.getProperty("java.io.tmpdir")), new AtomicLong(memoryBytes / 2));
  }

  void add(long hash) {
    sort.add(row.putLong(Partitions.PREFIX, hash).array(), row.capacity());
  }

  void seal() {
    ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    for (Cursor sorted = sort.finish(); sorted.next(); ) {
      if (!block.put(sorted.row(), Partitions.PREFIX, Long.BYTES).hasRemaining()) {
        flush(block);
      }
    }
    flush(block);
    sort.close();
  }

  boolean contains(long hash) {
    Map.Entry<Long, ShuffleBlock> found = blocks.floorEntry(hash);
    if (found == null) {
      return false;
    }
    ByteBuffer block = ByteBuffer.allocate(found.getValue().size());
    found.getValue().read(0, block.array(), 0, block.capacity());
    while (block.hasRemaining()) {
      if (block.getLong() == hash) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void close() {
    blocks.clear();
    sort.close();
    spool.close();
  }

  private void flush(ByteBuffer block) {
    if (block.position() > 0) {
      blocks.put(block.getLong(0), spool.add(Arrays.copyOf(block.array(), block.position())));
      block.clear();
    }
  }
}
