package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Reads and harms the files under a folder. */
final class Folders {
  private Folders() {}

  static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  /** Returns the rows of a file of JSON Lines, or of all under a folder. */
  static List<JsonNode> rows(Path path) throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    for (Path file : files(path)) {
      Files.readAllLines(file).forEach(line -> rows.add(Cli.parse(line)));
    }
    return rows;
  }

  /** Returns the files that are not empty, smallest first. The folder need not exist. */
  static List<Path> bySize(Path folder) throws IOException {
    return (Files.exists(folder) ? files(folder) : List.<Path>of())
        .stream()
            .filter(file -> file.toFile().length() > 0)
            .sorted(
                Comparator.<Path>comparingLong(file -> file.toFile().length())
                    .thenComparing(file -> file))
            .toList();
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  static void flipABit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }

  /** Flips a bit in every sixteenth byte of every file. */
  static void damage(Path folder) throws IOException {
    assertThat(files(folder)).isNotEmpty();
    for (Path file : files(folder)) {
      byte[] bytes = Files.readAllBytes(file);
      for (int i = 15; i < bytes.length; i += 16) {
        bytes[i] ^= 1;
      }
      Files.write(file, bytes);
    }
  }
}
