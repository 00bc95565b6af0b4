package dev.deltaforge.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HookInstallerTest {
  private static final String VERIFIED = "End class verification for: ";

  /** Runs in a JVM of its own. */
  static final class Install {
    private Install() {}

    public static void main(String[] arguments) {
      Guard.install();
    }
  }

  @Test
  void aJvmWithoutOptionsIsGuarded(@TempDir Path folder) throws IOException, InterruptedException {
    assertThat(install(folder.resolve("log"))).isZero();
  }

  @Test
  void aJvmWithAnArchiveOfClassesIsRefused(@TempDir Path folder)
      throws IOException, InterruptedException {
    String option = "-XX:SharedArchiveFile=" + folder.resolve("classes.jsa");
    Path log = folder.resolve("log");

    assertThat(install(log, option)).isNotZero();

    assertThat(log).content().contains("Remove " + option + " from Java's options.");
  }

  /** With these options the JVM verifies each class as it links it, and says so. */
  @Test
  void noClassIsLeftForAnotherThreadToLinkWhileItIsTransformed(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path log = folder.resolve("log");
    String logging = "-Xlog:class+init=info,redefine+class+load=debug::none";
    assertThat(install(log, "-Xshare:off", "-Xverify:all", logging)).isZero();

    List<String> lines = Files.readAllLines(log);
    List<String> before =
        lines.stream().takeWhile(line -> !line.startsWith("loading name=")).toList();
    assertThat(before).hasSizeLessThan(lines.size());
    assertThat(Hooks.all().stream().map(Hook::owner).distinct())
        .filteredOn(owner -> !before.contains(VERIFIED + owner))
        .isEmpty();
  }

  private static int install(Path log, String... options) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    words.addAll(List.of(options));
    words.addAll(List.of("-cp", System.getProperty("java.class.path"), Install.class.getName()));
    return new ProcessBuilder(words)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start()
        .waitFor();
  }
}
