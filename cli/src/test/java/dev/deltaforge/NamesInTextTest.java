package dev.deltaforge;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Some files name our packages and classes where no compiler looks. After a rename, such a name
 * silently matches nothing.
 */
class NamesInTextTest {
  private static final Path ROOT = Path.of("..");

  /** Packages, and perhaps a top-level class. */
  private static final Pattern NAME =
      Pattern.compile("dev[./]deltaforge([./][a-z]\\w*)+([./][A-Z]\\w*)?");

  @ParameterizedTest
  @ValueSource(
      strings = {"deltaforge", "examples/src/main/resources/META-INF/deltaforge/jobs.properties"})
  void aFileNamesOnlyWhatExists(String file) throws IOException {
    checkExist(namesIn(Files.readString(ROOT.resolve(file))));
  }

  @Test
  void soDoesEachStringInTheCode() throws IOException {
    Pattern literal = Pattern.compile("\"dev[./]deltaforge[^\"]*\"");
    StringBuilder strings = new StringBuilder();
    for (Path folder : SourceFolders.all()) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          literal
              .matcher(Files.readString(file))
              .results()
              .forEach(it -> strings.append(it.group()));
        }
      }
    }
    checkExist(namesIn(strings));
  }

  private static Set<String> namesIn(CharSequence text) {
    return NAME.matcher(text).results().map(MatchResult::group).collect(toSet());
  }

  private static void checkExist(Set<String> names) throws IOException {
    List<Path> folders = SourceFolders.all();
    assertThat(names)
        .isNotEmpty()
        .filteredOn(name -> folders.stream().noneMatch(folder -> has(folder, name)))
        .as("names of no package or class")
        .isEmpty();
  }

  /** A move can leave empty folders behind, so only a file counts. */
  private static boolean has(Path folder, String name) {
    String path = name.replace('.', '/');
    return Files.exists(folder.resolve(path + ".java"))
        || Files.exists(folder.resolve(path).resolve("package-info.java"));
  }
}
