package dev.deltaforge.lifecycle.codehash;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * The files that a step which reads files may mean. Nothing says which it opens, so these are all
 * that one of its strings names, alone or below a folder that another names.
 */
final class NamedFiles {
  private static final int MOST_NAMES = 10_000;
  private static final int MOST_FOLDERS = 16;
  private static final int MOST_MISSING = 64;
  private static final Pattern NAME = Pattern.compile("(?!.*\\.log$)[^\\p{Cntrl}]{2,1000}");
  private static final Pattern ABSOLUTE = Pattern.compile("/[^/\\s]+/\\S+");
  private static final Pattern OF_THE_KERNEL = Pattern.compile("/(proc|sys|dev)(/|$)");

  /** A larger file is read again only if its inode has changed. */
  private static final long ALWAYS_READ_BYTES = 16 << 20;

  private static final long MISSING = 1;
  private static final Map<String, Known> LARGE = new ConcurrentHashMap<>();

  private record Known(Map<String, Object> stamp, long hash) {}

  private final Set<String> names = new TreeSet<>();
  private final Set<String> written = new TreeSet<>();

  /** Takes any string. The compiler marks the variables of a concatenation with U+0001. */
  void add(String text) {
    if (names.size() < (text.indexOf('/') >= 0 ? 2 * MOST_NAMES : MOST_NAMES)) {
      for (String part : text.split("\\x01", -1)) {
        if (NAME.matcher(part).matches() && !OF_THE_KERNEL.matcher(part).lookingAt()) {
          names.add(part);
        }
      }
    }
  }

  /** Takes the name of a file that the step writes. */
  void leaveOut(String name) {
    written.add(name);
  }

  List<String> existing() {
    Set<String> found = new TreeSet<>();
    Deque<File> unread = new ArrayDeque<>();
    names.forEach(name -> unread.add(new File(name)));
    for (int folders = 0; !unread.isEmpty(); ) {
      File next = unread.remove();
      if (next.isFile()) {
        found.add(next.getPath());
      } else if (next.isDirectory()
          && !next.getPath().contains("..")
          && ++folders <= MOST_FOLDERS) {
        names.forEach(name -> unread.add(new File(next, name)));
      }
    }
    // A bare word is seldom meant as a file of the working folder.
    found.removeIf(path -> written.contains(path) || !(path.contains("/") || path.contains(".")));
    return List.copyOf(found);
  }

  /** Returns those that look like files, and may come to exist. */
  List<String> missing() {
    return names.stream()
        .filter(
            name ->
                ABSOLUTE.matcher(name).matches()
                    && !written.contains(name)
                    && !new File(name).exists())
        .limit(MOST_MISSING)
        .toList();
  }

  static long hashOf(String name) {
    File file = new File(name);
    try {
      if (!file.isFile() || !file.canRead()) {
        return MISSING;
      } else if (file.length() <= ALWAYS_READ_BYTES) {
        return read(file.toPath());
      }
      Map<String, Object> stamp =
          Files.readAttributes(file.toPath(), "unix:size,lastModifiedTime,ctime,fileKey");
      Known known = LARGE.get(name);
      if (known == null || !known.stamp.equals(stamp)) {
        known = new Known(stamp, read(file.toPath()));
        LARGE.put(name, known);
      }
      return known.hash;
    } catch (IOException unreadable) {
      return MISSING;
    }
  }

  private static long read(Path file) throws IOException {
    HashStream64 out = Hashing.xxh3_64().hashStream();
    byte[] buffer = new byte[1 << 16];
    try (InputStream in = Files.newInputStream(file)) {
      for (int read; (read = in.read(buffer)) >= 0; ) {
        out.putBytes(buffer, 0, read);
      }
    }
    return out.getAsLong();
  }
}
