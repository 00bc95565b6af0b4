package dev.deltaforge.store.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;

/**
 * Finds the files that processes have open for writing, as {@code lsof} does. It sees only what
 * Linux's {@code /proc} shows to this user, and on other systems nothing.
 */
final class LocalWriters {
  private LocalWriters() {}

  /** Returns the real paths of such files. */
  static Set<Path> files() {
    Set<Path> written = new HashSet<>();
    for (String process : namesIn(Path.of("/proc"))) {
      if (!Character.isDigit(process.charAt(0))) {
        continue;
      }
      Path descriptors = Path.of("/proc", process, "fd");
      for (String number : namesIn(descriptors)) {
        Path descriptor = descriptors.resolve(number);
        try {
          if (isForWriting(descriptor)) {
            written.add(Files.readSymbolicLink(descriptor));
          }
        } catch (IOException closed) {
          // It was closed meanwhile, or belongs to a process that we may not look into.
        }
      }
    }
    return written;
  }

  /** The permissions of a descriptor's link tell how the file was opened. */
  private static boolean isForWriting(Path descriptor) throws IOException {
    return Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE);
  }

  private static String[] namesIn(Path folder) {
    return Objects.requireNonNullElse(folder.toFile().list(), new String[0]);
  }
}
