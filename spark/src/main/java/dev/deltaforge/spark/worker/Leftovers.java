package dev.deltaforge.spark.worker;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.util.Utils;

/**
 * Deletes the scratch folders of this worker's earlier executors. Spark would keep what a killed
 * one wrote until the application ends, and ours does not end. An executor holds a lock in its
 * folder for as long as its process lives. One thread, and one instance in a process.
 */
final class Leftovers {
  private static final String LOCK = "deltaforge.lock";

  private final Path own;
  private FileChannel lock;

  Leftovers(Path own) {
    this.own = own;
  }

  void delete() throws IOException {
    if (lock == null) {
      // Nobody may see the file before it is locked.
      Path draft = own.resolve(LOCK + ".draft");
      lock = FileChannel.open(draft, CREATE, WRITE);
      lock.lock();
      Files.move(draft, own.resolve(LOCK));
    }
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(own.getParent())) {
      for (Path folder : folders) {
        if (!folder.equals(own) && isAbandoned(folder.resolve(LOCK))) {
          Utils.deleteRecursively(folder.toFile());
        }
      }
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
