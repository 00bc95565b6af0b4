package dev.deltaforge.launcher.catchup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.deltaforge.launcher.description.Topology;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * A JournalNode's disk. Progress is ranked as a NameNode does when it recovers the journal: by the
 * start of the last segment that has edits, whether that is finished, its epoch, and its end.
 */
final class JournalFormat extends DiskFormat {
  private static final String FOLDER = Topology.NAME_SERVICE + "/current/";
  private static final String PROMISED_EPOCH = FOLDER + "last-promised-epoch";
  private static final String WRITER_EPOCH = FOLDER + "last-writer-epoch";
  private static final Pattern FINISHED = Pattern.compile("edits_(\\d+)-(\\d+)");
  private static final Pattern OPEN = Pattern.compile("edits_inprogress_(\\d+)");
  private static final Pattern RECOVERY_EPOCH = Pattern.compile("acceptedInEpoch: (\\d+)");

  /** The layout version (4 bytes), and the number of feature flags (4), which is 0. */
  private static final long SEGMENT_HEADER = (long) HDFS_LAYOUT_VERSION << Integer.SIZE;

  private static final int SEGMENT_HEADER_BYTES = 8;
  private static final int EDIT_HEADER_BYTES = 1 + Integer.BYTES + Long.BYTES;
  private static final int MAX_EDIT_BYTES = 50 << 20;

  @Override
  Inventory inspect(Path data) throws IOException {
    String identity = identityIn(data.resolve(FOLDER + "VERSION"));
    if (identity.isEmpty()) {
      return Inventory.BLANK;
    }
    long[] progress = {0, 0, 0, 0};
    List<String> settled = new ArrayList<>();
    List<String> head = new ArrayList<>(List.of(FOLDER + "VERSION"));
    List<String> open = List.of();
    // Names sort by their numbers, and finished segments before open ones.
    for (String name : namesIn(data.resolve(FOLDER))) {
      Matcher finished = FINISHED.matcher(name);
      Matcher unfinished = OPEN.matcher(name);
      if (finished.matches()) {
        settled.add(FOLDER + name);
        progress = new long[] {number(finished, 1), 1, 0, number(finished, 2)};
      } else if (unfinished.matches() && number(unfinished, 1) > progress[0]) {
        long start = number(unfinished, 1);
        long end = lastEdit(data.resolve(FOLDER + name));
        if (end >= start) {
          String recovery = FOLDER + "paxos/" + start;
          long epoch =
              Math.max(numberIn(data.resolve(WRITER_EPOCH)), epochOf(data.resolve(recovery)));
          progress = new long[] {start, 0, epoch, end};
          open = List.of(FOLDER + name, recovery);
        }
      }
    }
    head.addAll(open);
    head.add(WRITER_EPOCH);
    head.removeIf(file -> !Files.exists(data.resolve(file)) && !OPEN.matcher(file).find());
    return new Inventory(identity, numberIn(data.resolve(PROMISED_EPOCH)), progress, head, settled);
  }

  @Override
  Optional<String> promiseFile() {
    return Optional.of(PROMISED_EPOCH);
  }

  /** A JournalNode cannot read past an open segment that has its length but only zeros. */
  @Override
  void setAsideWhatIsTorn(Path data) throws IOException {
    requireKnownLayout(data.resolve(FOLDER + "VERSION"));
    List<Path> torn = new ArrayList<>();
    for (String name : namesIn(data.resolve(FOLDER))) {
      if (OPEN.matcher(name).matches() && lastEdit(data.resolve(FOLDER + name)) == 0) {
        torn.add(data.resolve(FOLDER + name));
      }
    }
    for (Path segment : torn) {
      TornFiles.moveAway(segment);
    }
  }

  /**
   * A segment has no magic number, but layout versions count down slowly from -1, which is also its
   * padding. A header whose end was never written reads as -256, or as -1 feature flags.
   */
  private static boolean isHeader(long header) {
    int layout = (int) (header >> Integer.SIZE);
    return layout < -1 && layout > -256 && (int) header >= 0;
  }

  private static long number(Matcher matcher, int group) {
    return Long.parseLong(matcher.group(group));
  }

  /** An accepted recovery is saved in binary, and after that as text. */
  private static long epochOf(Path recovery) throws IOException {
    Matcher epoch =
        RECOVERY_EPOCH.matcher(
            Files.exists(recovery) ? Files.readString(recovery, ISO_8859_1) : "");
    return epoch.find() ? number(epoch, 1) : 0;
  }

  /** An edit is: kind (1 byte), length (4) from here, id (8), body, checksum (4). Ones pad. */
  private static long lastEdit(Path segment) throws IOException {
    refuseOtherVersion(segment, SEGMENT_HEADER, JournalFormat::isHeader);
    long id = 0;
    try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(segment)))) {
      in.skipNBytes(SEGMENT_HEADER_BYTES);
      while (true) {
        ByteBuffer header = ByteBuffer.wrap(new byte[EDIT_HEADER_BYTES]);
        in.readFully(header.array());
        long bodyBytes = 1L + header.getInt(1) - EDIT_HEADER_BYTES;
        if (bodyBytes < 0 || bodyBytes > MAX_EDIT_BYTES) {
          return id;
        }
        CRC32 checksum = new CRC32();
        checksum.update(header.array());
        checksum.update(in.readNBytes((int) bodyBytes));
        if (in.readInt() != (int) checksum.getValue()) {
          return id;
        }
        id = header.getLong(1 + Integer.BYTES);
      }
    } catch (EOFException tornTail) {
      return id;
    }
  }
}
