package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutIT {
  /** Only annotations, so any version will do. */
  private static final String[] HARMLESS = {"jspecify", "jsr305"};

  @TempDir Path folder;

  /** They share a class path. A second version there once kept Spark's master from starting. */
  @Test
  void noLibraryIsInBothCoreAndSpark() throws Exception {
    new Product(folder);

    assertThat(libraries("spark"))
        .filteredOn(libraries("core")::contains)
        .as("Give these one version in the root pom.xml")
        .isSubsetOf(HARMLESS);
    assertThat(libraries("core")).doesNotContain("jsoup", "spark-core_2.13", "hadoop-client-api");
  }

  private List<String> libraries(String part) throws IOException {
    try (Stream<Path> jars = Files.list(folder.resolve("deltaforge/lib").resolve(part))) {
      // A classifier, as in x-4.2.Final-linux.jar, names another library.
      return jars.map(jar -> jar.getFileName().toString().replaceFirst("-\\d[\\w.]*", "")).toList();
    }
  }
}
