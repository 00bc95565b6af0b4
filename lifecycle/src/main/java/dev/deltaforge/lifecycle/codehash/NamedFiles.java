package dev.deltaforge.lifecycle.codehash;

import java.io.File;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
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
}
