package dev.deltaforge.launcher.catchup;

import dev.deltaforge.launcher.description.DiskFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes torn files out of a stopped daemon's way, and keeps them as {@code torn.NUMBER.NAME}.
 *
 * <p>Invariant: a file is cut only once a whole copy of it is durable, since what looks like a torn
 * tail may be damage with good entries behind it. A folder keeps the newest {@value #KEPT}.
 */
final class TornFiles {
  static final int KEPT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(TornFiles.class);
  private static final Pattern NAME = Pattern.compile("torn\\.(\\d{1,18})\\..+");

  private TornFiles() {}

  /** Renames the file, which needs no room on the disk. */
  static void moveAway(Path file) throws IOException {
    Path kept = makeRoomFor(file);
    Files.move(file, kept);
    DiskFiles.sync(file.getParent());
    LOG.warn("{} is torn, and was renamed to {}", file, kept.getFileName());
  }

  /** Shortens the file. If the copy fails, as on a full disk, the file is left as it is. */
  static void cut(Path file, long bytes) throws IOException {
    Path kept = makeRoomFor(file);
    Path draft = file.resolveSibling("torn.draft");
    try {
      Files.copy(file, draft, StandardCopyOption.REPLACE_EXISTING);
      DiskFiles.sync(draft);
      Files.move(draft, kept);
      DiskFiles.sync(file.getParent());
    } catch (IOException e) {
      draft.toFile().delete();
      throw new IOException(
          "room for a copy of %s, whose torn end is not cut off without one (%s)"
              .formatted(file, e),
          e);
    }
    try (FileChannel log = FileChannel.open(file, StandardOpenOption.WRITE)) {
      log.truncate(bytes).force(true);
    }
    LOG.warn("{} was torn, and is cut to {} bytes. See {}", file, bytes, kept.getFileName());
  }

  /** Deletes the oldest kept files to make room for one more, and returns that one's path. */
  private static Path makeRoomFor(Path file) throws IOException {
    List<String> newestFirst =
        DiskFormat.namesIn(file.getParent()).stream()
            .filter(NAME.asMatchPredicate())
            .sorted(Comparator.comparingLong(TornFiles::numberOf).reversed())
            .toList();
    for (int i = KEPT - 1; i < newestFirst.size(); i++) {
      Files.delete(file.resolveSibling(newestFirst.get(i)));
    }
    long number = newestFirst.isEmpty() ? 1 : numberOf(newestFirst.get(0)) + 1;
    return file.resolveSibling("torn." + number + "." + file.getFileName());
  }

  private static long numberOf(String name) {
    Matcher kept = NAME.matcher(name);
    return kept.matches() ? Long.parseLong(kept.group(1)) : 0;
  }
}
