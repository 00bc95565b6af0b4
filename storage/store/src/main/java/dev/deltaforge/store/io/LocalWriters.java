package dev.deltaforge.store.io;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * The files that processes have open for writing, as {@code lsof} finds them. It sees only what
 * Linux's {@code /proc} shows to this user, and so also tells where it may have missed a writer.
 */
final class LocalWriters {
  private static final String ROOT = "0";
  private static final int GROUP_MAY_WRITE = 0020;
  private static final int ALL_MAY_WRITE = 0002;

  /** The same in every Linux. Any other namespace is a container's, which hides the host. */
  private static final String HOSTS_PROCESSES = "pid:[4026531836]";

  /** By identity, since a writer may know a file by another name, as it does in a container. */
  private final Set<Object> written = new HashSet<>();

  /** The users of the processes that could not be inspected. */
  private final Set<User> hidden = new HashSet<>();

  private final Optional<User> self;
  private final boolean seesAllProcesses;

  private record User(String id, Set<String> groups) {}

  /** Looks at all processes once. */
  LocalWriters(Path proc) {
    self = userOf(proc.resolve("self"));
    seesAllProcesses = self.filter(user -> user.id.equals(ROOT)).isPresent() && isOnHost(proc);
    for (String name : Objects.requireNonNullElse(proc.toFile().list(), new String[0])) {
      if (Character.isDigit(name.charAt(0)) && !inspect(proc.resolve(name))) {
        userOf(proc.resolve(name)).ifPresent(hidden::add);
      }
    }
  }

  static LocalWriters now() {
    return new LocalWriters(Path.of("/proc"));
  }

  boolean hasWriter(Path file) throws IOException {
    return written.contains(identityOf(file));
  }

  /**
   * Returns whether a user who may write to the file can have a process that was not inspected.
   * Root counts only for its own files, and this user never: some of their processes are always
   * closed to inspection, so no file would pass.
   */
  boolean mayMissWriter(Path file) throws IOException {
    if (self.isEmpty()) {
      return true;
    }
    Map<String, Object> access = Files.readAttributes(file, "unix:uid,gid,mode");
    String owner = Integer.toUnsignedString((int) access.get("uid"));
    String group = Integer.toUnsignedString((int) access.get("gid"));
    int mode = (int) access.get("mode");
    for (User user : hidden) {
      boolean isAllowed =
          (mode & ALL_MAY_WRITE) != 0
              || ((mode & GROUP_MAY_WRITE) != 0 && user.groups.contains(group));
      if (!user.id.equals(self.get().id)
          && (user.id.equals(owner) || (isAllowed && !user.id.equals(ROOT)))) {
        return true;
      }
    }
    return !owner.equals(self.get().id) && !seesAllProcesses;
  }

  /** Notes what a process has open for writing, and returns false if it would not tell. */
  private boolean inspect(Path process) {
    String[] numbers = process.resolve("fd").toFile().list();
    boolean told = numbers != null;
    for (String number : told ? numbers : new String[0]) {
      Path descriptor = process.resolve("fd").resolve(number);
      try {
        if (isForWriting(descriptor)) {
          Object file = identityOf(descriptor);
          // Its number may have gone to a reader's file between the two looks.
          if (isForWriting(descriptor) && file.equals(identityOf(descriptor))) {
            written.add(file);
          }
        }
      } catch (NoSuchFileException closedMeanwhile) {
        continue;
      } catch (IOException denied) {
        told = false;
      }
    }
    return told;
  }

  private static Object identityOf(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  /** The permissions of a descriptor's link tell how the file was opened. */
  private static boolean isForWriting(Path descriptor) throws IOException {
    return Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
        .contains(PosixFilePermission.OWNER_WRITE);
  }

  private static boolean isOnHost(Path proc) {
    try {
      return Files.readSymbolicLink(proc.resolve("self/ns/pid")).toString().equals(HOSTS_PROCESSES);
    } catch (IOException e) {
      return false;
    }
  }

  /** Returns nothing for a process that has ended, and on other systems than Linux. */
  private static Optional<User> userOf(Path process) {
    List<String> ids = new ArrayList<>();
    Set<String> groups = new HashSet<>();
    try {
      for (String line :
          Files.readAllLines(process.resolve("status"), StandardCharsets.ISO_8859_1)) {
        List<String> words = List.of(line.trim().split("\\s+", -1));
        if (line.startsWith("Uid:")) {
          ids.addAll(words);
        } else if (line.startsWith("Gid:") || line.startsWith("Groups:")) {
          groups.addAll(words.subList(1, words.size()));
        }
      }
    } catch (IOException e) {
      return Optional.empty();
    }
    // The last of a process's ids is the one for files.
    return ids.isEmpty()
        ? Optional.empty()
        : Optional.of(new User(ids.get(ids.size() - 1), groups));
  }
}
