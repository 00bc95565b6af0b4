package dev.deltaforge.spark.hdfs;

import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.OpenFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * A finished file, which tells damage from an outage. This machine's own trouble in reaching a
 * replica never counts as damage:
 *
 * <ul>
 *   <li>a file is damaged if it is missing or too short, or if all replicas of a block are corrupt;
 *   <li>a derived file is also given up if no holder of a block sends a heartbeat for a good while,
 *       because a rebuild is better than an endless wait;
 *   <li>a precious file is never given up for that: its holders may come back.
 * </ul>
 */
final class HdfsReader implements OpenFile {
  private static final long PAUSE_MILLIS = 250;

  private final Hdfs hdfs;
  private final String path;
  private volatile DFSInputStream in;

  /**
   * Whether the last read was so slow that it was raced. A stream would go on asking the same
   * replica first, even a dead one. A new stream gets them in a new order, with silent ones last.
   */
  private volatile boolean stalled;

  HdfsReader(Hdfs hdfs, String path) {
    this.hdfs = hdfs;
    this.path = path;
    try {
      try {
        in = hdfs.open(path);
      } catch (FileNotFoundException perhapsStale) {
        confirmedBlocks(0, 1);
        in = hdfs.open(path);
      }
    } catch (IOException e) {
      throw hdfs.failure("open", path, e);
    }
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    try {
      if (stalled) {
        stalled = false;
        reopen();
      }
      long start = System.nanoTime();
      readFrom(in, position, into, offset, length);
      if (System.nanoTime() - start >= hdfs.raceReadsAfter().toNanos()) {
        stalled = true;
      }
    } catch (IOException first) {
      try {
        persist(position, into, offset, length);
      } catch (IOException e) {
        throw hdfs.failure("read", path, e);
      }
    }
  }

  @Override
  public void close() {
    try {
      in.close();
    } catch (IOException e) {
      throw hdfs.failure("close", path, e);
    }
  }

  /** Reads with fresh locations, until that works or there is a verdict. */
  private void persist(long position, byte[] into, int offset, int length) throws IOException {
    long deadline = System.nanoTime() + hdfs.duration("lost-after").toNanos();
    List<LocatedBlock> atFirst = confirmedBlocks(position, length);
    while (true) {
      try {
        readFrom(reopen(), position, into, offset, length);
        return;
      } catch (IOException e) {
        List<LocatedBlock> now = confirmedBlocks(position, length);
        if (now.stream().anyMatch(LocatedBlock::isCorrupt)
            || failsOnlyItsChecksum(position, length)) {
          throw new DamagedFileException(path, "all replicas of byte " + position + " are corrupt");
        }
        if (!Folders.isDerived(path)) {
          throw e;
        }
        if (System.nanoTime() - deadline > 0) {
          Set<String> before = heartbeatsOf(atFirst);
          if (now.stream().anyMatch(block -> before.containsAll(heartbeatsOf(List.of(block))))) {
            throw new DamagedFileException(path, "all replicas of byte " + position + " are lost");
          }
          throw e;
        }
        Hdfs.pause(PAUSE_MILLIS);
      }
    }
  }

  /** The old stream is not closed: others may be reading it, and it holds no connection. */
  private DFSInputStream reopen() throws IOException {
    DFSInputStream fresh = hdfs.open(path);
    in = fresh;
    return fresh;
  }

  /** When all replicas fail their checksums, HDFS's client suspects itself and tells nobody. */
  private boolean failsOnlyItsChecksum(long position, int length) {
    String absolute = hdfs.absolute(path);
    try (DFSInputStream unchecked = hdfs.client().getClient().open(absolute, length, false);
        DFSInputStream checked = hdfs.open(path)) {
      return canRead(unchecked, position, length)
          && !canRead(checked, position, length)
          && canRead(unchecked, position, length);
    } catch (IOException noVerdict) {
      return false;
    }
  }

  private static boolean canRead(DFSInputStream from, long position, int length) {
    try {
      from.readFully(position, new byte[length]);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void readFrom(DFSInputStream from, long position, byte[] into, int offset, int length)
      throws IOException {
    if (position + length > from.getFileLength()) {
      // A deposed NameNode may have given the length of a file that was still being written.
      if (confirmedBlocks(position + length - 1, 1).stream()
          .noneMatch(block -> block.getStartOffset() + block.getBlockSize() >= position + length)) {
        throw new DamagedFileException(path, "it ends before byte " + (position + length));
      }
    }
    from.readFully(position, into, offset, length);
  }

  private List<LocatedBlock> confirmedBlocks(long from, int length) {
    return hdfs.confirm(() -> blocksIfThere(from, length))
        .orElseThrow(() -> new DamagedFileException(path, "it is missing"));
  }

  private Optional<List<LocatedBlock>> blocksIfThere(long from, int length) {
    try {
      return Optional.of(hdfs.blocks(path, from, length));
    } catch (FileNotFoundException missing) {
      return Optional.empty();
    } catch (IOException e) {
      throw hdfs.failure("locate", path, e);
    }
  }

  /** Names the last heartbeat of each holder. These are only compared, so no clock matters. */
  private static Set<String> heartbeatsOf(List<LocatedBlock> blocks) {
    Set<String> heartbeats = new HashSet<>();
    for (LocatedBlock block : blocks) {
      for (DatanodeInfo holder : block.getLocations()) {
        heartbeats.add(holder.getDatanodeUuid() + "@" + holder.getLastUpdateMonotonic());
      }
    }
    return heartbeats;
  }
}
