package dev.deltaforge.dist;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** The distribution archive, unpacked, and run through a link to its script. */
final class Product {
  static final ObjectMapper JSON = new ObjectMapper();

  final Map<String, String> environment = new HashMap<>();
  private final Path folder;

  /** What a command did. */
  record Outcome(int exitCode, String out, String err) {
    JsonNode json() throws IOException {
      return JSON.readTree(text());
    }

    /** Requires that it succeeded. */
    String text() {
      assertThat(exitCode).as(err).isZero();
      return out;
    }
  }

  Product(Path folder) throws IOException, InterruptedException {
    this.folder = folder;
    system("tar", "xf", System.getProperty("archive"), "-C", folder);
    Files.createSymbolicLink(folder.resolve("link"), Path.of("deltaforge/deltaforge"));
  }

  /** Makes this the next patch release, in which each of our jars has another name and hash. */
  Product asNextRelease() throws IOException {
    String own = dev.deltaforge.errors.Product.RELEASE;
    // Of the same length, so that it can take the other's place in a class file.
    String next = own.substring(0, own.length() - 1) + "9";
    try (Stream<Path> files = Files.walk(lib(""))) {
      for (Path jar :
          files
              .filter(it -> it.getFileName().toString().matches("deltaforge-.*" + own + ".jar"))
              .toList()) {
        Path renamed = jar.resolveSibling(jar.getFileName().toString().replace(own, next));
        try (var in = new ZipInputStream(Files.newInputStream(jar));
            var out = new ZipOutputStream(Files.newOutputStream(renamed))) {
          for (ZipEntry entry = in.getNextEntry(); entry != null; entry = in.getNextEntry()) {
            out.putNextEntry(new ZipEntry(entry.getName()));
            out.write(
                new String(in.readAllBytes(), ISO_8859_1).replace(own, next).getBytes(ISO_8859_1));
          }
        }
        Files.delete(jar);
      }
    }
    return this;
  }

  /** Runs a command with {@code --json}. */
  Outcome run(Object... arguments) throws IOException, InterruptedException {
    ProcessBuilder builder = command(arguments);
    builder.command().add("--json");
    return outcomeOf(builder, folder);
  }

  /** Skips the test unless all these programs are on the path. */
  static void assumeInstalled(String... programs) {
    for (String program : programs) {
      assumeTrue(
          Stream.of(System.getenv("PATH").split(":"))
              .anyMatch(it -> Files.isExecutable(Path.of(it, program))),
          "This needs " + program + ". See .ci/install-tools.");
    }
  }

  /** Runs any program, and keeps its output in the folder. */
  static Outcome outcomeOf(ProcessBuilder builder, Path folder)
      throws IOException, InterruptedException {
    Path out = Files.createTempFile(folder, "out", "");
    Path err = Files.createTempFile(folder, "err", "");
    int exitCode =
        builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start().waitFor();
    return new Outcome(exitCode, Files.readString(out), Files.readString(err));
  }

  ProcessBuilder command(Object... arguments) {
    ProcessBuilder builder = new ProcessBuilder(words(arguments));
    builder.command().add(0, folder.resolve("link").toString());
    builder.environment().putAll(environment);
    return builder;
  }

  /** Returns a folder of {@code lib/}. */
  Path lib(String part) {
    return folder.resolve("deltaforge/lib").resolve(part);
  }

  /** Runs one of the system's programs, which must succeed. */
  static void system(Object... words) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(words(words)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes());
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Kills a process, and returns once it has let go of its files. */
  static void kill(long pid) throws InterruptedException {
    ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly);
    while (ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent()) {
      Thread.sleep(20);
    }
  }

  /** The test's time limit fails a condition that never comes. */
  static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(2000);
    }
  }

  private static List<String> words(Object... words) {
    return new ArrayList<>(Stream.of(words).map(Object::toString).toList());
  }
}
