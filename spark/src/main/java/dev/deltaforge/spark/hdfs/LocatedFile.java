package dev.deltaforge.spark.hdfs;

import java.io.IOException;
import java.util.List;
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

  /** All blocks of a file within one span. Of a longer one, the span that was last asked for. */
  private volatile List<LocatedBlock> blocks;

  LocatedFile(Hdfs hdfs, HedgedReads hedged, String path) throws IOException {
    this.hdfs = hdfs;
    this.hedged = hedged;
    this.path = path;
    in = hdfs.open(path);
    span = hdfs.client().getClient().getConf().getPrefetchSize();
    blocks = length() > 0 && length() <= span ? in.getAllBlocks() : List.of();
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
    LocatedBlock known = among(blocks, position);
    if (known != null || position >= length()) {
      return known;
    }
    List<LocatedBlock> next = hdfs.blocks(path, position, span);
    blocks = next;
    return among(next, position);
  }

  private static LocatedBlock among(List<LocatedBlock> blocks, long position) {
    for (LocatedBlock block : blocks) {
      long within = position - block.getStartOffset();
      if (within >= 0 && within < block.getBlockSize()) {
        return block;
      }
    }
    return null;
  }
}
