package dev.deltaforge.hdfs;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/** An open file, and where its blocks lay when it was opened or first read there. Thread-safe. */
final class LocatedFile {
  private final Hdfs hdfs;
  private final HedgedReads hedged;
  private final String path;
  private final DFSInputStream in;

  /** How many bytes' blocks the NameNode names in one answer. */
  private final long span;

  /** By their first bytes. Those of a file that is longer than one span are added as needed. */
  private final NavigableMap<Long, LocatedBlock> blocks = new ConcurrentSkipListMap<>();

  LocatedFile(Hdfs hdfs, HedgedReads hedged, String path) throws IOException {
    this.hdfs = hdfs;
    this.hedged = hedged;
    this.path = path;
    in = hdfs.open(path);
    span = hdfs.client().getClient().getConf().getPrefetchSize();
    if (length() > 0 && length() <= span) {
      remember(in.getAllBlocks());
    }
  }

  long length() {
    return in.getFileLength();
  }

  void read(long position, byte[] into, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      LocatedBlock block = blockAt(position + done);
      if (block == null || block.isStriped()) {
        // Hadoop's stream decodes erasure-coded files, and knows the end of an unfinished one.
        in.readFully(position + done, into, offset + done, length - done);
        return;
      }
      long within = position + done - block.getStartOffset();
      int piece = (int) Math.min(length - done, block.getBlockSize() - within);
      System.arraycopy(hedged.read(path, block, within, piece), 0, into, offset + done, piece);
      done += piece;
    }
  }

  void close() throws IOException {
    in.close();
  }

  private LocatedBlock blockAt(long position) throws IOException {
    if (knownBlockAt(position) == null && position < length()) {
      remember(hdfs.blocks(path, position, span));
    }
    return knownBlockAt(position);
  }

  private LocatedBlock knownBlockAt(long position) {
    Map.Entry<Long, LocatedBlock> before = blocks.floorEntry(position);
    return before != null && position - before.getKey() < before.getValue().getBlockSize()
        ? before.getValue()
        : null;
  }

  private void remember(List<LocatedBlock> located) {
    located.forEach(block -> blocks.put(block.getStartOffset(), block));
  }
}
