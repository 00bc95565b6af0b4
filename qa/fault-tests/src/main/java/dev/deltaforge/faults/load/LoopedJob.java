package dev.deltaforge.faults.load;

import dev.deltaforge.faults.product.Shell;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Compiles the job of {@link Pages#LOOPED} against a distribution, as a user would. */
final class LoopedJob {
  static final String CLASS = "LoopedIndex";

  private LoopedJob() {}

  static synchronized Path jarIn(Path folder, Path home) {
    Path jar = folder.resolve("looped.jar");
    if (Files.exists(jar)) {
      return jar;
    }
    Path source = folder.resolve(CLASS + ".java");
    try (InputStream text = LoopedJob.class.getResourceAsStream(CLASS + ".java.txt")) {
      Files.copy(text, source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Path tools = Path.of(System.getProperty("java.home"), "bin");
    Path classes = folder.resolve("looped-classes");
    String path = home.resolve("lib/core/*") + ":" + home.resolve("lib/jobs/*");
    Shell.run(tools.resolve("javac"), "-proc:none", "-cp", path, "-d", classes, source);
    Shell.run(tools.resolve("jar"), "--create", "--file", jar, "-C", classes, ".");
    return jar;
  }
}
