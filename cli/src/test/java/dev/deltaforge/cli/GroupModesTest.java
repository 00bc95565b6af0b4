package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupModesTest {
  @TempDir Path folder;

  @Test
  void aGroupWritesOnlyToTheInboxWhateverTheUmask() throws IOException, InterruptedException {
    Path store = folder.resolve("store");
    Path backup = folder.resolve("backup");
    Path jar = folder.resolve("sizes.jar");
    Jars.sizes(jar, Shop.PLAIN);
    String group = Files.readAttributes(folder, PosixFileAttributes.class).group().getName();

    runOpenly("init", store, "--pipeline=com.example.Sizes", "--jar", jar, "--group", group);
    runOpenly(
        "submit",
        store,
        Files.writeString(folder.resolve("a.jsonl"), "{\"id\": \"a\", \"size\": 9}"));
    runOpenly("run", store);
    runOpenly("backup", store, backup, "--group", group);

    for (Path root : List.of(store, backup)) {
      List<Path> writable = new ArrayList<>();
      try (Stream<Path> all = Files.walk(root)) {
        for (Path path : all.toList()) {
          if (Files.getPosixFilePermissions(path).contains(PosixFilePermission.GROUP_WRITE)) {
            writable.add(path);
          }
        }
      }
      assertThat(writable).containsExactly(root.resolve("inbox"));
    }
  }

  private static void runOpenly(Object... words) throws IOException, InterruptedException {
    Cli.finish(Cli.startAfter("umask 002", words)).succeeded();
  }
}
