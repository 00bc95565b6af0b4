package dev.deltaforge.launcher.catchup;

import dev.deltaforge.launcher.description.DiskFiles;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.zip.Adler32;

/** A ZooKeeper server's disk. Progress is ranked as in its elections: by epoch, then by zxid. */
final class ZooKeeperFormat extends DiskFormat {
  private static final String FOLDER = "version-2/";
  private static final String CURRENT_EPOCH = FOLDER + "currentEpoch";
  private static final String ACCEPTED_EPOCH = FOLDER + "acceptedEpoch";

  /** A log starts with "ZKLG" and its format's version, 2. The id of its database follows. */
  private static final long MAGIC_AND_VERSION = 0x5a4b4c47_00000002L;

  private static final int LOG_HEADER_BYTES = 16;
  private static final int ENTRY_FRAME_BYTES = Long.BYTES + Integer.BYTES + 1;
  private static final int ZXID_OFFSET = 12;
  private static final int MAX_TRANSACTION_BYTES = 16 << 20;

  /** The last whole entry of a log, and where it ends. Its zxid is 0 if there is none. */
  private record End(long zxid, long bytes) {}

  @Override
  Inventory inspect(Path data) throws IOException {
    long promised = numberIn(data.resolve(ACCEPTED_EPOCH));
    if (promised == 0) {
      return Inventory.BLANK;
    }
    long epoch = numberIn(data.resolve(CURRENT_EPOCH));
    List<String> snapshots = newestFirst(data, "snapshot");
    List<String> logs = newestFirst(data, "log");
    long zxid = 0;
    for (int i = 0; i < logs.size() && zxid == 0; i++) {
      zxid = endOf(data.resolve(logs.get(i))).zxid();
    }
    if (!snapshots.isEmpty()) {
      zxid = Math.max(zxid, zxidInName(snapshots.get(0)));
    }
    // A snapshot is fuzzy, and needs the log as it was when the snapshot ended.
    List<String> head = new ArrayList<>(snapshots);
    head.addAll(logs);
    head.add(CURRENT_EPOCH);
    return new Inventory("", promised, new long[] {epoch, zxid}, head, List.of());
  }

  @Override
  Optional<String> promiseFile() {
    return Optional.of(ACCEPTED_EPOCH);
  }

  /**
   * ZooKeeper refuses a log that does not end cleanly. What follows the last whole entry was never
   * synced, and so never confirmed; or else it is damage, which a peer then repairs.
   */
  @Override
  void setAsideWhatIsTorn(Path data) throws IOException {
    List<Path> logs = newestFirst(data, "log").stream().map(data::resolve).toList();
    for (Path log : logs) {
      refuseOtherVersion(log, MAGIC_AND_VERSION, ZooKeeperFormat::isHeader);
    }
    for (Path log : logs) {
      End end = endOf(log);
      if (end.zxid() != 0) {
        if (!isOnlyPaddingFrom(end.bytes(), log)) {
          TornFiles.cut(log, end.bytes());
        }
        // What counts as this disk's progress must outlast a loss of power.
        DiskFiles.sync(log);
        return;
      }
      TornFiles.moveAway(log);
    }
  }

  /** Every version of the format has the same magic number, and none has the number 0. */
  private static boolean isHeader(long header) {
    return header >> Integer.SIZE == MAGIC_AND_VERSION >> Integer.SIZE && (int) header > 0;
  }

  private static boolean isOnlyPaddingFrom(long position, Path log) throws IOException {
    try (var in = new BufferedInputStream(Files.newInputStream(log))) {
      in.skipNBytes(position);
      int next;
      do {
        next = in.read();
      } while (next == 0);
      return next < 0;
    }
  }

  private static List<String> newestFirst(Path data, String kind) throws IOException {
    return namesIn(data.resolve(FOLDER)).stream()
        .filter(name -> name.matches(kind + "\\.[0-9a-f]+"))
        .sorted(Comparator.comparingLong(ZooKeeperFormat::zxidInName).reversed())
        .map(name -> FOLDER + name)
        .toList();
  }

  private static long zxidInName(String name) {
    return Long.parseLong(name.substring(name.lastIndexOf('.') + 1), 16);
  }

  /** An entry is: checksum (8 bytes), length (4), transaction, end mark (1). Zeros pad the log. */
  private static End endOf(Path log) throws IOException {
    refuseOtherVersion(log, MAGIC_AND_VERSION, ZooKeeperFormat::isHeader);
    End end = new End(0, LOG_HEADER_BYTES);
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(log)))) {
      in.skipNBytes(LOG_HEADER_BYTES);
      while (true) {
        long expected = in.readLong();
        int length = in.readInt();
        if (length < ZXID_OFFSET + Long.BYTES || length > MAX_TRANSACTION_BYTES) {
          return end;
        }
        byte[] transaction = in.readNBytes(length);
        Adler32 checksum = new Adler32();
        checksum.update(transaction);
        if (checksum.getValue() != expected || in.readByte() != 'B') {
          return end;
        }
        long zxid = ByteBuffer.wrap(transaction).getLong(ZXID_OFFSET);
        end = new End(zxid, end.bytes() + ENTRY_FRAME_BYTES + length);
      }
    } catch (EOFException tornTail) {
      return end;
    }
  }
}
