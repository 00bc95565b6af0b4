package dev.deltaforge.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.Job;
import dev.deltaforge.guard.Outside;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;
import java.util.spi.ToolProvider;

/** Makes jars with the JDK's own tools. */
final class Jars {
  private Jars() {}

  /** Compiles the job {@code com.example.Tally}, which puts {@code prefix} before each word. */
  static void tally(Path jar, String prefix) throws IOException {
    compile("Tally", jar, text -> text.replace("@PREFIX@", prefix));
  }

  /** The same without a prefix, and with the bug for "boom" moved to another word. */
  static void tallyThatFailsOn(Path jar, String word) throws IOException {
    compile("Tally", jar, text -> text.replace("@PREFIX@", "").replace("boom", word));
  }

  /**
   * The same with a second input, "memos". Its map waits for as long as the file {@code gate}
   * exists.
   */
  static void tallyBehind(Path jar, Path gate) throws IOException {
    String check = "if (word.equals(\"boom\"))";
    String wait =
        "while (dev.deltaforge.guard.Outside.exists(\"%s\")) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);"
            .formatted(gate);
    String output = "pipeline.output(";
    String memos = "pipeline.input(Input.of(\"memos\", Note.class, \"id\"));";
    compile(
        "Tally",
        jar,
        text ->
            text.replace("@PREFIX@", "new-")
                .replace(check, wait + check)
                .replace(output, memos + output));
  }

  /** Compiles {@code com.example.Tally} without a prefix, and with some of its source replaced. */
  static void editedTally(Path jar, String old, String replacement) throws IOException {
    compile("Tally", jar, text -> text.replace("@PREFIX@", "").replace(old, replacement));
  }

  /** Compiles the job {@code com.example.Poison}, which misbehaves as each record tells it to. */
  static void poison(Path jar) throws IOException {
    compile("Poison", jar, UnaryOperator.identity());
  }

  /** Compiles the job {@code com.example.Catalog}, which its parameters change. */
  static void catalog(Path jar) throws IOException {
    compile("Catalog", jar, UnaryOperator.identity());
  }

  /** Compiles the job {@code com.example.Hoard}, whose records fill the heap or halt the JVM. */
  static void hoard(Path jar) throws IOException {
    compile("Hoard", jar, UnaryOperator.identity());
  }

  /** Compiles {@code com.example.Judged}. The model is its costly map's label. */
  static void judged(Path jar, String edition, String model) throws IOException {
    compile("Judged", jar, text -> text.replace("@EDITION@", edition).replace("@MODEL@", model));
  }

  /** Compiles the job {@code com.example.Sizes}, whose records have these fields after the key. */
  static void sizes(Path jar, String fields) throws IOException {
    compile("Sizes", jar, text -> text.replace("@FIELDS@", fields));
  }

  /** As {@link #sizes}, with a check that the table loses at most a third of its rows. */
  static void checkedSizes(Path jar, String fields) throws IOException {
    checkedSizes(jar, fields, "shrinksAtMost(0.34)");
  }

  static void checkedSizes(Path jar, String fields, String check) throws IOException {
    compile(
        "Sizes",
        jar,
        text ->
            text.replace("@FIELDS@", fields)
                .replaceFirst(
                    "(?s)((\\w+)\\.output\\(.*?;)", "$1 $2.expect(\"large\")." + check + ";"));
  }

  /** Compiles {@code com.example.Fetches}, whose notes have these further fields. */
  static void fetches(Path jar, String fields) throws IOException {
    compile("Fetches", jar, text -> text.replace("@FIELDS@", fields));
  }

  /** Compiles {@code com.example.Stock}, whose editions differ only in their bytes. */
  static void stock(Path jar, String edition) throws IOException {
    compile("Stock", jar, text -> text.replace("@EDITION@", edition));
  }

  /** Compiles {@code com.example.Secrets}, which quotes its records. */
  static void secrets(Path jar) throws IOException {
    compile("Secrets", jar, UnaryOperator.identity());
  }

  /** As {@link #sizes}, with an input that is ordered by size. */
  static void orderedSizes(Path jar, String fields) throws IOException {
    compile(
        "Sizes",
        jar,
        text ->
            text.replace("@FIELDS@", fields).replace("\"id\"))", "\"id\").orderedBy(\"size\"))"));
  }

  /** Compiles the job {@code com.example.Labels}, with these statements before its one step. */
  static void labels(Path jar, String define, String step) throws IOException {
    compile("Labels", jar, text -> text.replace("@DEFINE@", define).replace("@STEP@", step));
  }

  /** Compiles {@code com.example.Library}, with more fields in a grant, and ids that it hides. */
  static void library(Path jar, String fields, String hidden) throws IOException {
    compile("Library", jar, text -> text.replace("@FIELDS@", fields).replace("@HIDDEN@", hidden));
  }

  /** As {@link #tally}, with notes that are keyed by their URL. */
  static void tallyByUrl(Path jar) throws IOException {
    compile("Tally", jar, source -> source.replaceAll("\\bid\\b", "url"));
  }

  private static void compile(String name, Path jar, UnaryOperator<String> edit)
      throws IOException {
    Path classes = Files.createTempDirectory(jar.getParent(), "classes");
    Path source = Files.createTempDirectory(jar.getParent(), "source").resolve(name + ".java");
    try (InputStream template = Jars.class.getResourceAsStream("/" + name + ".java.txt")) {
      String text = new String(template.readAllBytes(), StandardCharsets.UTF_8);
      Files.writeString(source, edit.apply(text));
    }
    tool(
        "javac",
        "-cp",
        locationOf(Job.class) + File.pathSeparator + locationOf(Outside.class),
        "-d",
        classes.toString(),
        source.toString());
    pack(classes, jar);
    if (Files.readString(source).contains("Outside.")) {
      Outside.addTo(jar);
    }
  }

  /** Compiles the class {@code TopPages} with some of its source replaced, into a whole jar. */
  static void editedTopPages(Path jar, String old, String replacement) throws IOException {
    Path original =
        Path.of("../examples/src/main/java/dev/deltaforge/examples/webindex/TopPages.java");
    Path classes = Files.createTempDirectory(jar.getParent(), "classes");
    Path source = Files.createTempDirectory(jar.getParent(), "source").resolve("TopPages.java");
    Files.writeString(source, Files.readString(original).replace(old, replacement));
    String path = System.getProperty("java.class.path");
    tool("javac", "-g", "-proc:none", "-cp", path, "-d", classes.toString(), source.toString());
    tool("jar", "--update", "--file", jar.toString(), "-C", classes.toString(), ".");
  }

  /** Puts in {@code folder} the jars that these classes come from. */
  static void copy(Path folder, Class<?>... classes) throws IOException {
    Files.createDirectories(folder);
    for (Class<?> type : classes) {
      Path jar = folder.resolve(type.getSimpleName() + ".jar");
      if (Files.isDirectory(locationOf(type))) {
        pack(locationOf(type), jar);
      } else {
        Files.copy(locationOf(type), jar);
      }
    }
  }

  private static void pack(Path classes, Path jar) {
    tool("jar", "--create", "--file", jar.toString(), "-C", classes.toString(), ".");
  }

  private static Path locationOf(Class<?> type) {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().getPath());
  }

  private static void tool(String name, String... args) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, args))
        .isZero();
  }
}
