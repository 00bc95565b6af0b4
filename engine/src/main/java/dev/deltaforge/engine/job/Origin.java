package dev.deltaforge.engine.job;

import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * Where a job came from.
 *
 * @param pipeline a name that its jars declare, or a class
 * @param paths the user's jars; none for a built-in job
 */
record Origin(String pipeline, List<String> paths) {
  static Origin of(String pipeline, List<Path> jars) {
    return new Origin(
        pipeline, jars.stream().map(jar -> jar.toAbsolutePath().normalize().toString()).toList());
  }

  /** Returns the jars as this machine has them, or none if it lacks any. */
  List<File> jarsHere() {
    List<File> jars = paths.isEmpty() ? builtIn() : paths.stream().map(File::new).toList();
    return jars.stream().allMatch(File::isFile) ? jars : List.of();
  }

  /** Returns what changes, without reading them, when these jars are replaced. */
  static List<String> stamps(List<File> jars) {
    return jars.stream()
        .map(jar -> jar.getName() + " " + jar.length() + " " + jar.lastModified())
        .toList();
  }

  DeltaForgeException notHere() {
    List<String> missing = paths.stream().filter(path -> !new File(path).isFile()).toList();
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        paths.isEmpty()
            ? "This installation has no built-in jobs. Name the jar of '%s' with --jar."
                .formatted(pipeline)
            : "There is no jar at %s.".formatted(String.join(", or at ", missing)));
  }

  private static List<File> builtIn() {
    String home = System.getProperty("deltaforge.home");
    File[] jars =
        home == null ? null : new File(home, "lib/jobs").listFiles((d, n) -> n.endsWith(".jar"));
    return jars == null ? List.of() : Arrays.stream(jars).sorted().toList();
  }
}
