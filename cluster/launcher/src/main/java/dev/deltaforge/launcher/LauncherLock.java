package dev.deltaforge.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.LoggerFactory;

/** Lets one launcher at a time work in a folder. The lock ends with its process. */
final class LauncherLock implements AutoCloseable {
  private final FileChannel file;

  /** Waits for the lock. */
  LauncherLock(Path folder) throws IOException {
    Path path = Files.createDirectories(folder).resolve("launcher.lock");
    file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock() == null) {
      LoggerFactory.getLogger(LauncherLock.class)
          .warn("Waiting for another 'cluster' or 'node' command in {} to end", folder);
      file.lock();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
