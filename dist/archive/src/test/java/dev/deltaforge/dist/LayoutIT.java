package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutIT {
  /** Only annotations, so any version will do. */
  private static final String[] HARMLESS = {"annotations", "jspecify", "jsr305"};

  private static final Pattern LINK = Pattern.compile("]\\(([^)#:\\s]+)[#)]");

  @TempDir Path folder;

  /** They share a class path. A second version there once kept Spark's master from starting. */
  @Test
  void noLibraryHasTwoVersionsInCoreSparkAndTheOptionalFolders() throws Exception {
    File lib = new Product(folder).lib("").toFile();

    assertThat(
            Stream.of(lib.listFiles((parent, name) -> name.matches("core|spark|kubernetes|opt-.*")))
                .flatMap(part -> Stream.of(part.list()))
                .distinct()
                .map(LayoutIT::libraryOf)
                .filter(library -> !List.of(HARMLESS).contains(library)))
        .as("Give these one version in the root pom.xml")
        .doesNotHaveDuplicates()
        .contains("s3");
    assertThat(Stream.of(new File(lib, "core").list()).map(LayoutIT::libraryOf))
        .doesNotContain("jsoup", "spark-core_2.13", "hadoop-client-api", "s3");
  }

  @Test
  void thePagesLinkOnlyToFilesOfTheArchive() throws Exception {
    Path home = new Product(folder).lib("").getParent();
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> files = Files.walk(home)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        LINK.matcher(Files.readString(page))
            .results()
            .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
      }
    }

    assertThat(targets).contains(home.resolve("docs/README.md"));
    assertThat(targets).filteredOn(Files::notExists).isEmpty();
  }

  /** A classifier, as in x-4.2.Final-linux.jar, names another library. */
  private static String libraryOf(String jar) {
    return jar.replaceFirst("-\\d[\\w.]*", "");
  }
}
