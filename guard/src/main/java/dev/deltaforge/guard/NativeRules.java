package dev.deltaforge.guard;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The guard cannot see what a native library or a program reads, so each must be named. */
final class NativeRules {
  /** Libraries run this to learn about the machine, and do without. */
  private static final String ABSENT_PROGRAM = "uname";

  private static final Set<Path> TAKEN = ConcurrentHashMap.newKeySet();

  private final Map<String, String> own = new HashMap<>();
  private final Guard guard;
  private final Policy policy;

  NativeRules(Guard guard) {
    this.guard = guard;
    this.policy = guard.policy();
  }

  /** Takes a library's name, or the path of its file, and returns what the JDK should load. */
  Object load(String library) {
    String name = nameOf(library);
    if (isAmong(policy.nativeLibraries(), library, name)) {
      guard.scratchFiles.noteUnseenCode();
      return new File(library).isAbsolute()
          ? ownCopyOf((String) guard.files.read(library))
          : library;
    } else if (isAmong(policy.absent(), library, name)) {
      throw new UnsatisfiedLinkError("The deployment declares %s absent.".formatted(name));
    }
    throw guard.refuse(
        "load the native library " + library,
        "DeltaForge cannot see what native code reads. If it reads only declared files, deploy with"
            + " --allow-native %s.".formatted(name));
  }

  /** Looks among the declared files, and at the top of the declared folders. */
  String find(String name) {
    String fileName = System.mapLibraryName(name);
    return new TreeMap<>(policy.files())
        .values().stream()
            .map(path -> Files.isDirectory(path) ? path.resolve(fileName) : path)
            .filter(path -> path.endsWith(fileName) && Files.exists(path))
            .findFirst()
            .map(path -> ownCopyOf((String) guard.files.read(path.toString())))
            .orElse(null);
  }

  /** The JVM lets only one class loader have a library's file, so every later one gets a copy. */
  private synchronized String ownCopyOf(String file) {
    Path path = Path.of(file);
    if (!own.containsKey(file) && Files.exists(path)) {
      try {
        own.put(
            file,
            TAKEN.add(path.toRealPath())
                ? file
                : Files.copy(
                        path,
                        Files.createTempDirectory(guard.scratch(), null)
                            .resolve(path.getFileName()))
                    .toString());
      } catch (IOException e) {
        throw new UnsatisfiedLinkError("Cannot copy %s: %s".formatted(file, e));
      }
    }
    return own.getOrDefault(file, file);
  }

  /** Returns the command that the JDK should start. */
  Object start(String[] command) {
    String program = command[0];
    String name = new File(program).getName();
    if (policy.costly() && isAmong(policy.nativeLibraries(), program, name)) {
      guard.scratchFiles.noteUnseenCode();
      String line = String.join(" ", command);
      guard.jars.paths().stream()
          .filter(jar -> line.contains(jar.toString()))
          .forEach(guard.jars::open);
      return Hook.PROCEED;
    } else if (name.equals(ABSENT_PROGRAM) || isAmong(policy.absent(), program, name)) {
      return new String[] {FileRules.NOWHERE};
    }
    throw guard.refuse(
        "start the program " + program,
        ("Start it in a costly map's function, and deploy with --allow-native %1$s. If the job can"
                + " do without it, deploy with --absent %1$s.")
            .formatted(name));
  }

  private static boolean isAmong(Set<String> names, String path, String name) {
    return names.contains(name) || names.contains(path) || names.contains(new File(path).getName());
  }

  /** Libraries unpack to names such as {@code libzstd-jni-1.5.7-4711.so}, which is "zstd-jni". */
  static String nameOf(String library) {
    return new File(library)
        .getName()
        .replaceFirst("^(.*-)?lib(?=.+\\.)", "")
        .replaceFirst("(?<=.)([-_]\\d|\\d{4}|\\.).*", "");
  }
}
