package dev.deltaforge.store.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Says, on the folder behind a link, how far one of its store's logs has come. A clone of the
 * store's volume differs from its original in nothing else, and would delete the files of the
 * entries that it lacks.
 *
 * <p>Invariant: the mark is never ahead of its store's log, since an entry is marked only once it
 * is durable. After a crash it may be behind, until the next process claims the store.
 *
 * @param log holds folders of entries. Each folder is named after its first entry
 */
record LogMark(Path folder, Path log) {
  /** All logs, since each has a say in what must be kept. */
  static final List<String> LOGS = List.of("versions", "batches", "upkeep", "deployment");

  /** Returns whether the log lacks the marked entry, and any later one. */
  boolean isAhead() throws IOException {
    long marked = read();
    return marked >= 0 && marked > lastEntry();
  }

  /** Marks the log's last entry, and returns false if that fails, as it may on a full disk. */
  boolean renew(Ownership ownership) {
    try {
      long last = lastEntry();
      if (last >= 0 && last != read()) {
        // Another process may have made that entry, and not have synced it yet.
        long newest = lastIn(log);
        LocalFiles.syncFolder(log.resolve(Long.toString(newest)));
        LocalFiles.syncFolder(log);
        write(Long.toString(last).getBytes(UTF_8), ownership);
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** A folder of entries is dropped only once there is a later one. */
  private long lastEntry() throws IOException {
    long last = -1;
    for (long seen = -1, newest; (newest = lastIn(log)) > seen; seen = newest) {
      last = Math.max(newest, lastIn(log.resolve(Long.toString(newest))));
    }
    return last;
  }

  private static long lastIn(Path listed) throws IOException {
    try (Stream<Path> files = Files.list(listed)) {
      return files.mapToLong(file -> numberIn(file.getFileName().toString())).max().orElse(-1);
    } catch (NoSuchFileException dropped) {
      return -1;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static long numberIn(String text) {
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
  }

  private long read() throws IOException {
    try {
      return numberIn(new String((byte[]) Files.getAttribute(folder, attribute()), UTF_8));
    } catch (IOException | IllegalArgumentException | UnsupportedOperationException none) {
      return Files.isRegularFile(file(), NOFOLLOW_LINKS)
          ? numberIn(new String(Files.readAllBytes(file()), UTF_8))
          : -1;
    }
  }

  private void write(byte[] mark, Ownership ownership) throws IOException {
    try {
      Files.setAttribute(folder, attribute(), mark);
    } catch (IOException | UnsupportedOperationException e) {
      // As for its owner, the folder of derived files gets no file.
      if (!folder.endsWith(Folders.STATE)) {
        Path staged = folder.resolve("." + UUID.randomUUID());
        try {
          ownership.bequeath(Files.write(staged, mark));
          Files.move(staged, file(), StandardCopyOption.ATOMIC_MOVE);
        } finally {
          Files.deleteIfExists(staged);
        }
      }
    }
  }

  private String attribute() {
    return "user:deltaforge." + log.getFileName();
  }

  private Path file() {
    return folder.resolve("." + log.getFileName());
  }
}
