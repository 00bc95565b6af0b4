package dev.deltaforge.cli;

import dev.deltaforge.SourceFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes the manual's list of variables and properties. The code that reads one describes it in a
 * comment, {@code // Setting NAME: what it does}, which may go on over several lines.
 */
final class SettingsPage {
  private static final Pattern DESCRIPTION =
      Pattern.compile("(?://|#) Setting (\\S+): (.*(?:\\n *(?://|#) (?!Setting ).*)*)");
  private static final Pattern READ =
      Pattern.compile(
          "\"(DELTAFORGE_[A-Z_]*[A-Z])\"|get(?:Long|Integer|Boolean)\\(\\s*\"(deltaforge\\.[\\w.-]+)\"");
  private static final Pattern LIMIT = Pattern.compile("setting\\(\"([\\w-]+)\"");

  private final Map<String, String> descriptions = new TreeMap<>();
  private final Set<String> read = new TreeSet<>();

  SettingsPage() throws IOException {
    scan(Path.of("../deltaforge"));
    for (Path folder : SourceFolders.all()) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.filter(SettingsPage::isProductCode).toList()) {
          scan(file);
        }
      }
    }
  }

  /** Leaves out the launcher, which only sets variables for the processes that it starts. */
  private static boolean isProductCode(Path file) {
    String path = file.toString();
    return path.endsWith(".java") && !path.contains("/qa/") && !path.contains("/launcher/");
  }

  private void scan(Path file) throws IOException {
    String source = Files.readString(file);
    DESCRIPTION
        .matcher(source)
        .results()
        .forEach(it -> descriptions.put(it.group(1), it.group(2).replaceAll("\\n *(//|#)", "")));
    READ.matcher(source).results().forEach(it -> read.add(it.group(it.group(1) == null ? 2 : 1)));
    if (file.endsWith("store/Limits.java")) {
      LIMIT.matcher(source).results().forEach(it -> read.add("deltaforge." + it.group(1)));
    }
  }

  Set<String> namesRead() {
    return read;
  }

  boolean describes(String name) {
    return descriptions.containsKey(name);
  }

  String text() {
    return """
        # Settings

        Most choices are [options of a command](commands.md). [Spark's settings](../internals/spark.md#settings) \
        and [`cluster.toml`](../operations/cluster.md#the-description) have their own pages.

        ## Environment variables

        %s
        ## System properties

        Set these with `-D` in `DELTAFORGE_JAVA_OPTS`.

        %s"""
        .formatted(items("[A-Z].*"), items("[a-z].*"));
  }

  private String items(String names) {
    StringBuilder items = new StringBuilder();
    descriptions.forEach(
        (name, text) ->
            items.append(name.matches(names) ? "- `" + name + "`: " + text + "\n" : ""));
    return items.toString();
  }
}
