package dev.deltaforge.hdfs;

import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.hdfs.HedgedReads.Unreadable;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.zset.io.OpenFile;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * A finished file, which tells damage from an outage. This machine's own trouble in reaching a
 * replica never counts as damage:
 *
 * <ul>
 *   <li>a file is damaged if it is missing or too short, or if all replicas of a block are corrupt;
 *   <li>a derived file is out of reach if no holder of a block sends a heartbeat for a good while.
 *       The engine then chooses between waiting and computing it again;
 *   <li>a source-of-truth file is never given up for that: its holders may come back.
 * </ul>
 */
final class HdfsReader implements OpenFile {
  private static final long PAUSE_MILLIS = 250;

  /** The header of a log's entry comes with its sections, which saves a round trip for each. */
  private static final int READ_AHEAD_BYTES = 32 << 10;

  private final Hdfs hdfs;
  private final HedgedReads hedged;
  private final String path;
  private volatile LocatedFile in;
  private volatile byte[] firstBytes = {};

  /**
   * Whether the last read was so slow that it was hedged. The next one then locates the file again,
   * or a file that stays open would keep returning to a DataNode that the NameNode knows is dead.
   */
  private volatile boolean stalled;

  HdfsReader(Hdfs hdfs, HedgedReads hedged, String path) {
    this.hdfs = hdfs;
    this.hedged = hedged;
    this.path = path;
    try {
      try {
        reopen();
      } catch (FileNotFoundException perhapsStale) {
        confirmedBlocks(0, 1);
        reopen();
      }
    } catch (IOException e) {
      throw hdfs.failure("open", path, e);
    }
  }

  @Override
  public void read(long position, byte[] into, int offset, int length) {
    try {
      try {
        if (stalled) {
          stalled = false;
          reopen();
        }
        long start = System.nanoTime();
        if (position == 0 && path.startsWith(Folders.LOGS + "/")) {
          byte[] ahead = new byte[(int) Math.min(READ_AHEAD_BYTES, in.length())];
          readFrom(in, 0, ahead, 0, ahead.length);
          firstBytes = ahead;
        }
        byte[] held = firstBytes;
        if (position + length <= held.length) {
          System.arraycopy(held, (int) position, into, offset, length);
        } else {
          readFrom(in, position, into, offset, length);
        }
        if (System.nanoTime() - start >= hedged.hedgeDelay(length).toNanos()) {
          stalled = true;
        }
      } catch (IOException first) {
        if (Thread.currentThread().isInterrupted()) {
          throw first;
        }
        persist(position, into, offset, length);
      }
    } catch (IOException e) {
      throw hdfs.failure("read", path, e);
    }
  }

  /** A read past this costs two calls to the NameNode, of which one is journalled. */
  @Override
  public long knownEnd() {
    return in.length();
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
            || (e instanceof Unreadable all && all.isCorrupt)) {
          throw new DamagedFileException(path, "all replicas of byte " + position + " are corrupt");
        }
        Set<String> before = heartbeatsOf(atFirst);
        boolean areSilent =
            now.stream().anyMatch(block -> before.containsAll(heartbeatsOf(List.of(block))));
        // The NameNode hears the holders and this machine does not, so another should read this.
        boolean isCutOff = !areSilent && e instanceof Unreadable all && all.isOutOfReach;
        if (!Folders.isDerived(path) || isCutOff) {
          throw e;
        }
        if (System.nanoTime() - deadline > 0) {
          if (areSilent) {
            throw DamagedFileException.outOfReach(path);
          }
          throw e;
        }
        Hdfs.pause(PAUSE_MILLIS);
      }
    }
  }

  /** The old stream is not closed: others may be reading it, and it holds no connection. */
  private LocatedFile reopen() throws IOException {
    LocatedFile fresh = new LocatedFile(hdfs, hedged, path);
    in = fresh;
    return fresh;
  }

  private void readFrom(LocatedFile from, long position, byte[] into, int offset, int length)
      throws IOException {
    if (position + length > from.length()) {
      // A deposed NameNode may have given the length of a file that was still being written.
      if (confirmedBlocks(position + length - 1, 1).stream()
          .noneMatch(block -> block.getStartOffset() + block.getBlockSize() >= position + length)) {
        throw new DamagedFileException(path, "it ends before byte " + (position + length));
      }
    }
    from.read(position, into, offset, length);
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
