package dev.deltaforge.lifecycle.codehash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.engine.watch.JdkInternals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@link #main} on a JVM that lacks {@code sun.misc.Unsafe}. */
class JdkInternalsTest {
  @ParameterizedTest
  @CsvSource({
    "-Xshare:auto, initialized false unknown dependency true",
    "--add-opens=java.base/java.lang.invoke=ALL-UNNAMED, initialized true unknown dependency false"
  })
  void withoutUnsafeAViewIsAnUnknownDependencyUnlessTheJvmIsOpened(String option, String output)
      throws IOException {
    ProcessBuilder command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--limit-modules=java.se",
            option,
            "-cp",
            System.getProperty("java.class.path"),
            JdkInternalsTest.class.getName());
    command.environment().remove("JAVA_TOOL_OPTIONS");

    Process process = command.redirectErrorStream(true).start();

    assertThat(process.inputReader().lines()).containsExactly(output);
  }

  public static void main(String[] arguments) {
    ReachableCode reach =
        new ReachableCode(new Jars(List.of(), "Mine"), new StaticWrites(), Set.of());
    new ObjectWalk(ClassLoader.getSystemClassLoader(), reach)
        .add(Collections.unmodifiableSet(new HashSet<>()));
    System.out.printf(
        "initialized %s unknown dependency %s%n",
        JdkInternals.isInitialized(String.class), reach.unknownDependency().isPresent());
  }
}
