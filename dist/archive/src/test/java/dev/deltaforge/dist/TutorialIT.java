package dev.deltaforge.dist;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the tutorial: saves its files, runs its commands, and expects the output it shows. */
@Timeout(value = 15, unit = TimeUnit.MINUTES)
@Tag("online")
class TutorialIT {
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
  private static final Pattern BLOCK =
      Pattern.compile(
          "(?:as `(?<file>[^`]+)`:\n\n)?```(?<kind>\\w+)\n(?<text>.*?)```", Pattern.DOTALL);

  /** Maven 3.8 misreads such a path if it is percent-encoded. */
  private static final String IN_AN_ACCENTED_FOLDER =
      """
      for project in $'caf\\303\\251%20' $'jos\\303\\251 1'; do
        "$DELTAFORGE/deltaforge" new "$project"
        (cd "$project" && LC_ALL=C.UTF-8 mvn -q compile)
        rm -r "$project"
      done
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void everyStepWorksAsWritten() throws Exception {
    Product product = new Product(folder);
    Path empty = Files.createDirectory(folder.resolve("empty"));
    Path work = empty.resolve("takings");
    StringBuilder script = new StringBuilder(IN_AN_ACCENTED_FOLDER);
    Map<String, String> files = new HashMap<>();
    List<String> shown = new ArrayList<>();
    Matcher block = BLOCK.matcher(Files.readString(ROOT.resolve("docs/start/tutorial.md")));
    while (block.find()) {
      switch (block.group("kind")) {
        case "sh" -> script.append(block.group("text"));
        case "text" -> shown.addAll(block.group("text").lines().toList());
        default -> files.put(block.group("file"), block.group("text"));
      }
    }

    Path log = folder.resolve("log");
    ProcessBuilder shell = new ProcessBuilder("bash", "-euxc", script.toString());
    shell.directory(empty.toFile()).redirectErrorStream(true).redirectOutput(log.toFile());
    isolate(shell.environment());
    try {
      assertThat(shell.start().waitFor()).as(() -> contentOf(log.toFile())).isZero();
    } finally {
      product.run("cluster", "down", work.resolve("cluster"));
      Product.system("find", folder.resolve("repository"), "-type", "l", "-delete");
    }

    assertThat(files).isNotEmpty();
    files.forEach((file, text) -> assertThat(work.resolve(file)).hasContent(text));
    assertThat(shown).isNotEmpty();
    assertThat(contentOf(log.toFile()).lines())
        .containsAll(shown)
        .noneMatch(line -> line.startsWith("SLF4J"));
    assertThat(work.resolve("target/surefire-reports/com.example.TakingsTest.txt"))
        .content()
        .contains("Tests run: 3, Failures: 0, Errors: 0, Skipped: 0");
  }

  @Test
  void aProjectOnWebindexParsesNoPageAgainAfterAnEdit() throws Exception {
    var unused = new Product(folder);
    String script =
        """
        PATH=$DELTAFORGE:$PATH
        deltaforge generate --pages 300 --out crawl
        deltaforge new index --from webindex
        unzip -l index/maven/dev/deltaforge/deltaforge-examples/*/*-sources.jar | grep WebIndex.java
        (cd index && mvn -q package)
        deltaforge init store --pipeline webindex
        deltaforge submit store crawl/000-build
        deltaforge run store
        deltaforge export store --out before
        deltaforge deploy store --pipeline com.example.Index --jar index/target/index-1.jar
        deltaforge run store
        deltaforge export store --out after
        for table in inlinks pages domain_terms domains; do
          test -n "$(cat before/$table/*.jsonl)"
          diff <(sort before/$table/*.jsonl) <(sort after/$table/*.jsonl)
        done
        sed -i 's/page.title()/page.title().toUpperCase(java.util.Locale.ROOT)/' index/src/main/java/*/*/Index.java
        (cd index && mvn -q package -DskipTests)
        deltaforge deploy store --jar index/target/index-1.jar --dry-run --json > plan.json
        deltaforge deploy store --jar index/target/index-1.jar
        deltaforge run store
        deltaforge verify store
        """;
    ProcessBuilder shell = new ProcessBuilder("bash", "-euxc", script).directory(folder.toFile());
    isolate(shell.environment());
    try {
      Product.outcomeOf(shell, folder).text();
    } finally {
      Product.system("find", folder.resolve("repository"), "-type", "l", "-delete");
    }

    assertThat(folder.resolve("plan.json"))
        .content()
        .contains("parsed pages")
        .doesNotContain("remap");
  }

  /** Gives the reader the unpacked archive, and a Maven repository that has nothing of ours. */
  private void isolate(Map<String, String> environment) throws IOException {
    Path repository = folder.resolve("repository");
    Path shared = Path.of(System.getProperty("repository"));
    linkAllBut("dev", shared, repository);
    linkAllBut("deltaforge", shared.resolve("dev"), repository.resolve("dev"));
    environment.put("DELTAFORGE", folder.resolve("deltaforge").toString());
    environment.merge("MAVEN_OPTS", " -Dmaven.repo.local=" + repository, String::concat);
  }

  private static void linkAllBut(String name, Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (String entry : Stream.ofNullable(from.toFile().list()).flatMap(Stream::of).toList()) {
      if (!entry.equals(name)) {
        Files.createSymbolicLink(to.resolve(entry), from.resolve(entry));
      }
    }
  }
}
