package dev.deltaforge.spark.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Deletes the scratch folders of this worker's earlier executors. Spark would keep what a killed
 * one wrote until the application ends, and ours does not end. An executor holds a lock in its
 * folder for as long as its process lives. One thread, and in a process one instance for each name
 * of a lock.
 */
public final class AbandonedFolders {
  private final String lockName;

  private final Path own;
  private FileChannel lock;

  public AbandonedFolders(Path own, String lockName) {
    this.lockName = lockName;
    this.own = own;
  }

  /** Deletes what it can. The rest is left for the next call. */
  public void delete() {
    try {
      deleteAbandoned();
    } catch (IOException e) {
      LoggerFactory.getLogger(AbandonedFolders.class)
          .debug("Will try again to delete leftovers", e);
    }
  }

  private void deleteAbandoned() throws IOException {
    if (lock == null) {
      // Nobody may see the file before it is locked.
      Path draft = own.resolve(lockName + ".draft");
      lock = FileChannel.open(draft, CREATE, WRITE);
      lock.lock();
      Files.move(draft, own.resolve(lockName));
    }
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(own.getParent())) {
      for (Path folder : folders) {
        if (!folder.equals(own) && isAbandoned(folder.resolve(lockName))) {
          Scratch.delete(folder.toFile());
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  private static boolean isAbandoned(Path lock) throws IOException {
    if (!Files.exists(lock)) {
      return false;
    }
    try (FileChannel file = FileChannel.open(lock, WRITE)) {
      return file.tryLock() != null;
    }
  }
}
