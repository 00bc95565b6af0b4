package dev.deltaforge.guard;

import java.io.File;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;

/**
 * A job reads its declared files and the JDK's, and writes only in its scratch folder. Any other
 * file must not exist. To hide one that does would silently change a job that reads, say, a list of
 * blocked hosts if there is one.
 *
 * <p>A file is given as a string, a {@link File} or a {@link Path}, and returned as the same type.
 */
final class FileRules {
  /** A job's {@code user.home}. The name is the same on every machine. */
  static final String HOME = "/~";

  /** The JDK is sent here for a file that the job must not find, and fails in its usual way. */
  static final String NOWHERE = "/undeclared/file";

  private static final Path REAL_HOME = absolute(System.getProperty("user.home"));
  private static final List<Path> WRITABLE = paths("/dev/null", "/dev/stdout", "/dev/stderr");
  private static final List<Path> READABLE =
      paths(System.getProperty("java.home"), "/dev/random", "/dev/urandom");

  /** Libraries look here to learn about the machine, and do without. */
  private static final List<Path> ABSENT =
      paths("/proc", "/sys", "/etc/os-release", "/usr/lib/os-release", "/etc/mime.types");

  private final Guard guard;
  private final Scratch scratch;
  private final List<Map.Entry<String, Path>> declared = new ArrayList<>();
  private final List<Path> absent = new ArrayList<>(ABSENT);

  FileRules(Guard guard, Scratch scratch) {
    this.guard = guard;
    this.scratch = scratch;
    for (var file : guard.policy().files().entrySet()) {
      declared.add(Map.entry(file.getKey(), absolute(file.getValue())));
      declared.add(Map.entry(file.getKey(), real(file.getValue())));
    }
    for (String name : guard.policy().absent()) {
      absent.add(absolute(name));
    }
  }

  /** Returns the file whose content or metadata the JDK should read for the job. */
  Object read(Object file) {
    Path path = pathOf(file);
    return path == null || finds(path) ? file : nowhere(file, path);
  }

  /** Returns the file that the JDK should create, change or delete for the job. */
  Object write(Object file) {
    Path path = pathOf(file);
    if (path == null || isWritable(path)) {
      return file;
    } else if (isDeclared(path)) {
      throw guard.refuse(
          "open the declared file %s for writing".formatted(path),
          "Open it read-only, or copy it to pipeline.scratch() first.");
    } else if (isUnder(absent, path)) {
      return nowhere(file, path);
    }
    throw guard.refuse(
        "write the file " + path,
        "Write temporary files under pipeline.scratch(), and logs to the console. If the job can do"
            + " without the file, deploy with --absent %s.".formatted(path));
  }

  /** The JDK keeps the jar of a URL open for all callers, so no later one would open its file. */
  Object connect(JarURLConnection connection) {
    URL jar = connection.getJarFileURL();
    if (jar.getProtocol().equals("file")) {
      Path path =
          pathOf(URLDecoder.decode(jar.getPath().replace("+", "%2B"), StandardCharsets.UTF_8));
      if (path != null) {
        guard.jars.open(path);
      }
    }
    return Hook.PROCEED;
  }

  /** A link in the scratch folder may lead only to what the job can read without it. */
  Object link(Object link, Object target) {
    Path path = absolute(link).resolveSibling((Path) target).normalize();
    return finds(path) ? target : nowhere(target, path);
  }

  /** Answers {@link File#getCanonicalPath}, which would follow links on the way to any file. */
  Object canonicalPath(Object file) {
    Path path = pathOf(file);
    return path == null || finds(path) ? Hook.PROCEED : absolute(file).toString();
  }

  /** Answers {@link File#list}. */
  String[] sortedNamesIn(File folder) {
    String[] names = ((File) read(folder)).list();
    if (names != null) {
      Arrays.sort(names);
    }
    return names;
  }

  /** Answers {@link DirectoryStream#iterator}. */
  static Iterator<?> sorted(DirectoryStream<?> entries) {
    return StreamSupport.stream(entries.spliterator(), false).sorted().toList().iterator();
  }

  /** Returns whether the job may find the path, or refuses it. */
  private boolean finds(Path path) {
    if (isDeclared(path) || isWritable(path) || isUnder(READABLE, path) || guard.jars.open(path)) {
      return true;
    } else if (isUnder(absent, path) || !Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      return false;
    }
    throw guard.refuse(
        "read the undeclared file " + path,
        ("Deploy with --file NAME=%1$s, and take its path from pipeline.file(\"NAME\") or the"
                + " parameter NAME. If the job should not find it, deploy with --absent %1$s.")
            .formatted(path));
  }

  private boolean isWritable(Path path) {
    if (!scratch.contains(path)) {
      return isUnder(WRITABLE, path);
    }
    guard.scratchFiles.beforeUse(path);
    return true;
  }

  private boolean isDeclared(Path path) {
    boolean found = false;
    for (var file : declared) {
      if (path.startsWith(file.getValue())) {
        guard.noteUse(Declared.FILE, file.getKey());
        found = true;
      }
    }
    return found;
  }

  private static boolean isUnder(List<Path> roots, Path path) {
    return roots.stream().anyMatch(path::startsWith);
  }

  /** Returns null for a name that no file can have, which the JDK will reject. */
  static Path pathOf(Object file) {
    try {
      Path path = absolute(file);
      return path.startsWith(HOME) ? REAL_HOME.resolve(Path.of(HOME).relativize(path)) : path;
    } catch (InvalidPathException e) {
      return null;
    }
  }

  private static Object nowhere(Object file, Path path) {
    String name = NOWHERE + path;
    return file instanceof String ? name : file instanceof File ? new File(name) : Path.of(name);
  }

  private static Path absolute(Object file) {
    return (file instanceof Path path ? path : Path.of(file.toString()))
        .toAbsolutePath()
        .normalize();
  }

  static Path real(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException notThereYet) {
      return absolute(path);
    }
  }

  private static List<Path> paths(String... names) {
    return List.of(names).stream().map(FileRules::absolute).toList();
  }
}
