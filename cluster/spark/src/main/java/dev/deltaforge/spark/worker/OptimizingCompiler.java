package dev.deltaforge.spark.worker;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * This JVM's optimizing compiler.
 *
 * <p>Spark's and Hadoop's code is large, and runs for a few milliseconds a task. Left alone, the
 * compiler spends far longer on it than it can win back in days, and on a worker's only core it
 * does so while tasks wait.
 */
final class OptimizingCompiler {
  private OptimizingCompiler() {}

  /** Leaves the classes that match any pattern, as in {@code a/* b/C*}, to the quick compiler. */
  static void skip(String classes) {
    if (classes.isBlank()) {
      return;
    }
    String patterns =
        Stream.of(classes.split("\\s+"))
            .map("\"%s.*\""::formatted)
            .collect(Collectors.joining(", "));
    try {
      Path file = Files.createTempFile("deltaforge-", ".json");
      try {
        Files.writeString(file, "[{match: [%s], c2: {Exclude: true}}]".formatted(patterns));
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "compilerDirectivesAdd",
                new Object[] {new String[] {file.toString()}},
                new String[] {String[].class.getName()});
      } finally {
        Files.delete(file);
      }
    } catch (IOException | JMException e) {
      LoggerFactory.getLogger(OptimizingCompiler.class)
          .warn("This JVM takes no compiler directives, and will warm up more slowly", e);
    }
  }
}
