package dev.deltaforge.hdfs;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlocks;

/**
 * The start of an unfinished file, which all its DataNodes have acknowledged. They serve those
 * bytes even while the file's pipeline is stuck.
 *
 * @param checksum as {@link SyncedFile} computed it from the writer's own bytes
 */
record Prefix(String path, long length, long checksum) {
  private static final int PIECE_BYTES = 1 << 20;

  /** Writes these bytes to an empty file, and fails if it is no longer {@code wanted} meanwhile. */
  void copyTo(SyncedFile copy, Hdfs hdfs, HedgedReads reads, BooleanSupplier wanted)
      throws IOException {
    NavigableMap<Long, LocatedBlock> blocks = blocksByStart(hdfs);
    for (long done = 0; done < length; ) {
      if (!wanted.getAsBoolean()) {
        throw new IOException("another attempt has ended the write");
      }
      LocatedBlock block = blocks.floorEntry(done).getValue();
      long end = Math.min(length, Objects.requireNonNullElse(blocks.higherKey(done), length));
      int piece = (int) Math.min(PIECE_BYTES, end - done);
      copy.write(reads.read(path, block, done - block.getStartOffset(), piece), 0, piece);
      done += piece;
    }
    if (copy.written().checksum != checksum) {
      throw new IOException("what was read back is not what was written");
    }
  }

  /** The NameNode does not know how long the last block is, so only the starts can be used. */
  private NavigableMap<Long, LocatedBlock> blocksByStart(Hdfs hdfs) throws IOException {
    LocatedBlocks all = hdfs.client().getClient().getLocatedBlocks(hdfs.absolute(path), 0, length);
    NavigableMap<Long, LocatedBlock> blocks = new TreeMap<>();
    all.getLocatedBlocks().forEach(block -> blocks.put(block.getStartOffset(), block));
    LocatedBlock last = all.getLastLocatedBlock();
    if (last != null) {
      blocks.putIfAbsent(last.getStartOffset(), last);
    }
    if (!blocks.containsKey(0L)) {
      throw new IOException("the NameNode knows no block of the file");
    }
    return blocks;
  }
}
