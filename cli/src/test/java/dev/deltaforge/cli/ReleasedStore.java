package dev.deltaforge.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * A store that a release wrote, unpacked with the rest of its archive. The README of {@code
 * qa/released-stores} says what each holds.
 *
 * @param name the store's folder in the archive, such as {@code crawl}
 */
record ReleasedStore(int format, Path folder, String name) {
  static final List<Integer> FORMATS = List.of(1, 2, 3, 5, 6, 7, 8, 9);

  static ReleasedStore unpack(int format, String name, Path folder) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(resource("format-" + format + ".zip"))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        Path path = folder.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else if (Files.copy(zip, path) == 0 && entry.getName().endsWith(".jar")) {
          fillLibrary(path);
        }
      }
    }
    return new ReleasedStore(format, folder, name);
  }

  Path path() {
    return folder.resolve(name);
  }

  /** Returns a batch or a jar from which the store was made. */
  Path file(String fileName) {
    return folder.resolve("files").resolve(fileName);
  }

  /** Returns the folder that has the release's export of each version, under its number. */
  Path exports() {
    return folder.resolve("exports").resolve(name);
  }

  /** Returns the commands that made the store, as arguments of {@link Cli} for any store. */
  List<Object[]> commandsFor(Object store) throws IOException {
    // These releases looked into the class to see that the costly map itself was not edited.
    boolean keptAnswers = format > 1 && format < 6;
    return Files.readAllLines(folder.resolve(name + ".commands")).stream()
        .map(
            line ->
                keptAnswers && line.startsWith("deploy") ? line + " --keep-answers=stamp" : line)
        .map(line -> Stream.of(line.replaceFirst(" ", " STORE ").split(" ")))
        .map(words -> words.map(word -> argument(word, store)).toArray())
        .toList();
  }

  private Object argument(String word, Object store) {
    if (word.equals("STORE")) {
      return store;
    }
    return word.startsWith("files/") ? folder.resolve(word) : word;
  }

  /** A store puts a hash, a size and a random number before the name of a jar. */
  private static void fillLibrary(Path jar) throws IOException {
    try (InputStream library = resource(jar.getFileName().toString().split("-", 4)[3])) {
      Files.copy(library, jar, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static InputStream resource(String name) {
    return ReleasedStore.class.getResourceAsStream("/released-stores/" + name);
  }
}
