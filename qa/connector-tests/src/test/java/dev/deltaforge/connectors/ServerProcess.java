package dev.deltaforge.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A real server of another system, as a process on the loopback address. */
abstract class ServerProcess implements AutoCloseable {
  /** Whether the server is set up as in production, for a benchmark, and not to start quickly. */
  static final boolean FULL_SIZE = Boolean.getBoolean("fullSize");

  final int port;
  final Path folder;
  private Process process;

  ServerProcess(Path folder) throws IOException {
    this.folder = folder;
    port = FreePorts.claim();
  }

  abstract List<String> command();

  /** Returns the command that runs a class of the tests' class path. */
  static List<String> java(String... classAndArguments) {
    return Stream.concat(
            Stream.of(
                System.getProperty("java.home") + "/bin/java",
                FULL_SIZE ? "-Xmx8g" : "-Xmx1g",
                FULL_SIZE ? "-XX:+UseG1GC" : "-XX:ActiveProcessorCount=1",
                "-XX:TieredStopAtLevel=" + (FULL_SIZE ? 4 : 1),
                "-cp",
                System.getProperty("java.class.path")),
            Stream.of(classAndArguments))
        .toList();
  }

  /** Throws unless the server takes requests. */
  abstract void probe() throws Exception;

  final void start() throws Exception {
    Path log = folder.resolve("server.log");
    process =
        new ProcessBuilder(command())
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    while (true) {
      try {
        probe();
        return;
      } catch (Exception notYet) {
        assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
        Thread.sleep(100);
      }
    }
  }

  final void kill() {
    List<ProcessHandle> all =
        Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
    all.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
    // A zombie that nobody reaps counts as alive, but has no command.
    while (all.stream().anyMatch(it -> it.info().command().isPresent())) {
      Thread.onSpinWait();
    }
  }

  @Override
  public void close() throws Exception {
    kill();
  }
}
