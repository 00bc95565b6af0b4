package dev.deltaforge.spark.runner;

import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;

/**
 * Switches for comparing resident workers with Spark jobs, and two widths, in one application. They
 * are read anew for each run, from the file that {@code deltaforge.trial} names. See
 * journal/resident-workers.md.
 */
final class Trial {
  private Trial() {}

  static Optional<String> get(String name) {
    Properties switches = new Properties();
    Path file = Path.of(System.getProperty("deltaforge.trial", "/nonexistent"));
    try {
      if (Files.exists(file)) {
        switches.load(new StringReader(Files.readString(file)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Optional.ofNullable(
        switches.getProperty(name, System.getProperty("deltaforge.trial." + name)));
  }
}
