package dev.deltaforge.store.io;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;

import java.io.IOException;
import java.nio.file.ClosedWatchServiceException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.util.Set;

/**
 * Watches a folder and those directly in it, through Linux's inotify.
 *
 * <p>A new subfolder is watched before the listener hears of it. So a file in there either exists
 * by the time that the listener looks, or is told of in its turn.
 */
final class LocalWatch implements Watch {
  /** Only this kernel writes to these. On NFS, say, it never hears of another machine's files. */
  private static final Set<String> UNSHARED =
      Set.of("ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs", "overlay");

  private final Path folder;
  private final Runnable listener;
  private final WatchService service;
  private volatile boolean isLive = true;

  private LocalWatch(Path folder, Runnable listener) throws IOException {
    this.folder = folder;
    this.listener = listener;
    service = folder.getFileSystem().newWatchService();
  }

  /** Returns a watch that is not live if the system cannot tell, or has no more to spare. */
  static Watch start(Path folder, Runnable listener) {
    try {
      if (!System.getProperty("os.name").equals("Linux")
          || !UNSHARED.contains(Files.getFileStore(folder).type())) {
        return NONE;
      }
      LocalWatch watch = new LocalWatch(folder, listener);
      Daemons.start("store-watch", watch::relay);
      return watch;
    } catch (IOException e) {
      return NONE;
    }
  }

  @Override
  public boolean isLive() {
    return isLive;
  }

  @Override
  public void close() {
    try {
      service.close();
    } catch (IOException ignored) {
      // Nothing was written, so nothing is lost.
    }
  }

  /** The listener is first called once all is watched, for the files that came before that. */
  private void relay() {
    try {
      WatchKey top = folder.register(service, ENTRY_CREATE);
      for (WatchKey key = top; top.isValid(); key = service.take()) {
        key.pollEvents();
        key.reset();
        if (key == top) {
          watchSubfolders();
        }
        listener.run();
      }
    } catch (IOException
        | DirectoryIteratorException
        | ClosedWatchServiceException
        | InterruptedException ended) {
      // The listener polls from now on.
    } finally {
      isLive = false;
      close();
      listener.run();
    }
  }

  private void watchSubfolders() throws IOException {
    try (DirectoryStream<Path> subfolders = Files.newDirectoryStream(folder, Files::isDirectory)) {
      for (Path subfolder : subfolders) {
        try {
          subfolder.register(service, ENTRY_CREATE);
        } catch (NoSuchFileException deleted) {
          // It will have no more files.
        }
      }
    }
  }
}
