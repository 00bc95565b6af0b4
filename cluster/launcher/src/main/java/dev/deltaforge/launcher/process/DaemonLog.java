package dev.deltaforge.launcher.process;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import org.slf4j.LoggerFactory;

/** Bounds a daemon's log, which may share a disk with data that must last. */
public final class DaemonLog {
  static final int MOST_BYTES = 16 << 20;

  private DaemonLog() {}

  /**
   * Moves the end of a long log to {@code NAME.old}. The daemon holds the file open and appends, so
   * the file is emptied in place, and lines that come during the copy are lost. Never fails.
   */
  public static void cutIfLong(Path log) {
    if (log.toFile().length() <= MOST_BYTES) {
      return;
    }
    try (var whole = FileChannel.open(log, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      try {
        whole.position(Math.max(0, whole.size() - 2L * MOST_BYTES));
        Files.copy(
            Channels.newInputStream(whole),
            Path.of(log + ".old"),
            StandardCopyOption.REPLACE_EXISTING);
      } finally {
        whole.truncate(0);
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(DaemonLog.class).debug("Cannot keep the end of {}", log, e);
    }
  }
}
