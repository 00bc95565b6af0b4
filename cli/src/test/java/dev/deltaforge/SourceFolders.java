package dev.deltaforge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Where the main code of this repository lies. */
public final class SourceFolders {
  private static final Path ROOT = Path.of("..");

  private SourceFolders() {}

  /** Returns {@code src/main/java} of each module of the root POM that has one. */
  public static List<Path> all() throws IOException {
    return Pattern.compile("<module>(.*)</module>")
        .matcher(Files.readString(ROOT.resolve("pom.xml")))
        .results()
        .map(module -> ROOT.resolve(module.group(1)).resolve("src/main/java"))
        .filter(Files::exists)
        .toList();
  }
}
