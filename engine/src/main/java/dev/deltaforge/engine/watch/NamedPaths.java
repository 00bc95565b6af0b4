package dev.deltaforge.engine.watch;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The paths, and beginnings of paths, among a job's parameters and literals. */
final class NamedPaths {
  /** Splits a list, a URL's scheme off its path, and a concatenation at its variables. */
  private static final Pattern BETWEEN = Pattern.compile("[,:;!\\x01\\x02]");

  private final Set<String> paths;

  NamedPaths(Stream<String> strings) {
    paths =
        strings
            .flatMap(BETWEEN::splitAsStream)
            .map(it -> it.replaceFirst("^(\\./)+", "").replaceAll("/+", "/").replaceFirst("/$", ""))
            .collect(Collectors.toSet());
  }

  /**
   * Returns whether the job names a file by its absolute path, or by that of a folder which the
   * relative path has too, and names nothing that begins the relative one.
   */
  boolean spellOut(String absolute, String relative) {
    boolean isNamed = false;
    while (!paths.contains(relative)) {
      isNamed |= paths.contains(absolute);
      if (!relative.contains("/") || relative.endsWith("..")) {
        return isNamed;
      }
      relative = relative.substring(0, relative.lastIndexOf('/'));
      absolute = relative.endsWith("..") ? "?" : absolute.substring(0, absolute.lastIndexOf('/'));
    }
    return false;
  }
}
