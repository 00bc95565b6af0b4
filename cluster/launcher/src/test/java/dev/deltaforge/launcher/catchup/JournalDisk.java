package dev.deltaforge.launcher.catchup;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32;

/** Lays out a JournalNode's disk by hand. ClusterIT holds the formats against real daemons. */
final class JournalDisk {
  private static final int EDIT_BYTES = 17;

  final Daemon daemon;
  final Path current;

  JournalDisk(ClusterFolder cluster, Daemon daemon) {
    this.daemon = daemon;
    current = cluster.data(daemon).resolve("deltaforge/current");
  }

  /** Formats the disk, as one that has taken edits from the NameNode of {@code epoch}. */
  JournalDisk inEpoch(int epoch) throws IOException {
    return with("VERSION", "clusterID=ours")
        .with("last-writer-epoch", epoch + "\n")
        .promised(epoch);
  }

  JournalDisk promised(int epoch) throws IOException {
    return with("last-promised-epoch", epoch + "\n");
  }

  JournalDisk finished(int first, int last) throws IOException {
    return with("edits_%019d-%019d".formatted(first, last), "edits");
  }

  /** Adds an open segment, which ends in half an edit and then padding. */
  JournalDisk open(int first, int last) throws IOException {
    byte[] bytes = new byte[4096];
    Arrays.fill(bytes, (byte) -1);
    ByteBuffer segment = ByteBuffer.wrap(bytes).putInt(-67).putInt(0);
    for (long id = first; id <= last + 1; id++) {
      int start = segment.position();
      segment.put((byte) 24).putInt(12).putLong(id);
      CRC32 checksum = new CRC32();
      checksum.update(bytes, start, EDIT_BYTES - Integer.BYTES);
      if (id <= last) {
        segment.putInt((int) checksum.getValue());
      }
    }
    Files.write(current.resolve("edits_inprogress_%019d".formatted(first)), bytes);
    return this;
  }

  JournalDisk with(String file, String text) throws IOException {
    Files.createDirectories(current.resolve(file).getParent());
    Files.writeString(current.resolve(file), text);
    return this;
  }
}
