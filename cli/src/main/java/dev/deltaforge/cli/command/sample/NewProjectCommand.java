package dev.deltaforge.cli.command.sample;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.errors.Product;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Makes a project that carries DeltaForge's libraries, and so builds on any machine. */
@Command(name = "new", header = "Start a Maven project with a job and its test.")
public final class NewProjectCommand extends Subcommand {
  private static final String WEBINDEX =
      """

          <dependency> <!-- The modules and the parser of webindex. Its sources lie beside its jar. -->
            <groupId>dev.deltaforge</groupId>
            <artifactId>deltaforge-examples</artifactId>
            <version>${deltaforge.version}</version>
          </dependency>\
      """;

  @Parameters(index = "0", paramLabel = "DIR", description = "A new or empty folder.")
  Path folder;

  @Option(
      names = "--from",
      paramLabel = "webindex",
      description = "Build on the parsed pages and the four tables of webindex.")
  String from;

  @Override
  public Integer call() throws IOException {
    require(from == null || from.equals("webindex"), "--from takes only webindex.");
    Path libraries = Path.of(System.getProperty("deltaforge.home", ""), "maven");
    require(Files.isDirectory(libraries), libraries + " is missing. Unpack the archive again.");
    require(!Files.exists(folder) || isEmptyFolder(), folder + " is not an empty folder.");

    String name =
        String.valueOf(folder.toAbsolutePath().normalize().getFileName())
            .replaceAll("[^A-Za-z0-9_-]+", "-");
    write("", "pom.xml", name);
    String simpleName = from == null ? "Takings" : "Index";
    String job = "com.example." + simpleName;
    write("src/main/java/com/example", simpleName + ".java", name);
    write("src/test/java/com/example", simpleName + "Test.java", name);
    if (from != null) {
      write("src/main/java/com/example", "FourTables.java", name);
    }
    try (Stream<Path> files = Files.walk(libraries)) {
      for (Path file : files.toList()) {
        Path copy = folder.resolve("maven").resolve(libraries.relativize(file));
        if (Files.isDirectory(file)) {
          Files.createDirectories(copy);
        } else {
          Files.write(copy, Files.readAllBytes(file));
        }
      }
    }

    String jar = "target/" + name + "-1.jar";
    return report(
        Map.of(
            "project", folder.toString(), "pipeline", job, "jar", folder.resolve(jar).toString()),
        () ->
            """
            Made a project in %s. There, test and build its job, and make a store for it:
              mvn -q package
              deltaforge init store --pipeline %s --jar %s"""
                .formatted(folder, job, jar));
  }

  /** A new clone of a repository counts as empty. */
  private boolean isEmptyFolder() throws IOException {
    if (!Files.isDirectory(folder)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.allMatch(entry -> entry.getFileName().toString().startsWith("."));
    }
  }

  /**
   * Maven would decode an escape in the project's path. A relative URL avoids that, but works only
   * if Maven is started in the project's folder.
   */
  private String repositoryUrl() throws IOException {
    return folder.toRealPath().toString().contains("%")
        ? "file:maven"
        : "file://${project.basedir}/maven";
  }

  private void write(String within, String file, String name) throws IOException {
    try (InputStream template = NewProjectCommand.class.getResourceAsStream(file + ".template")) {
      String text = new String(template.readAllBytes(), UTF_8);
      Files.writeString(
          Files.createDirectories(folder.resolve(within)).resolve(file),
          text.replace("@NAME@", name)
              .replace("@MORE@", from == null ? "" : WEBINDEX)
              .replace("@RELEASE@", Product.RELEASE)
              .replace("@REPOSITORY@", repositoryUrl()));
    }
  }
}
