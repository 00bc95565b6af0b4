package dev.deltaforge.store.io;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A disk that hangs throws nothing, so only a write with a {@link ProgressDeadline} shows that. */
public final class DiskProbe {
  private DiskProbe() {}

  /** Throws unless a folder can be made there. A disk that has failed may still show its files. */
  public static void writeIn(Path folder) throws IOException {
    Files.deleteIfExists(Files.createTempDirectory(folder, "probe"));
  }

  /** Returns once the folder's disk has taken or refused a byte. Leaves no file. */
  public static void awaitAnswerOf(Path folder) {
    Path file = folder.resolve("deltaforge-probe-" + Folders.uniqueName(0));
    try (var channel = FileChannel.open(file, CREATE_NEW, WRITE, DELETE_ON_CLOSE)) {
      channel.write(ByteBuffer.allocate(1), 0);
    } catch (IOException refused) {
      // Whoever needs the disk is refused too, and reports it.
    }
  }
}
