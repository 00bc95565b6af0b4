package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that only reads never writes to the store, even after the job's jar was rebuilt. */
class ReadOnlyTest {
  /** Root ignores permissions, unless it gives up that right. */
  private static final String OBEY_PERMISSIONS =
      """
      if [ "$(id -u)" = 0 ]; then
        set -- setpriv --inh-caps=-dac_override --bounding-set=-dac_override "$@"
      fi""";

  @TempDir Path folder;
  private Notebook book;

  @BeforeEach
  void build() throws IOException {
    book = new Notebook(folder);
    book.publish(book.batch("a", "red fox"));
    book.publish(book.batch("b", "red hen"));
    json("submit", book.store, book.batch("c", "pending"));
    Jars.tally(book.jar, "new-");
  }

  @Test
  void readingChangesNoFileAndNoFolder() throws IOException {
    Map<Path, String> before = contents();

    for (Object[] command : readingCommands()) {
      run(command).succeeded();
      assertThat(contents()).as("after %s", command[0]).isEqualTo(before);
    }
  }

  @Test
  void aReadOnlyStoreIsReadWithoutAWarning() throws Exception {
    setWritable(false);
    try {
      // This shows that the permissions hold.
      assertThat(unprivileged("pin", book.store).code()).isNotZero();

      for (Object[] command : readingCommands()) {
        assertThat(unprivileged(command).succeeded().err()).doesNotContain("Cannot", "WARN");
      }
    } finally {
      setWritable(true);
    }
    json("verify", folder.resolve("copy"));
  }

  private List<Object[]> readingCommands() {
    return List.of(
        new Object[] {"status", book.store},
        new Object[] {"history", book.store},
        new Object[] {"get", book.store, "words"},
        new Object[] {"changes", book.store, "words"},
        new Object[] {"export", book.store, "--out", folder.resolve("out")},
        new Object[] {"export", book.store, "--input", "notes", "--out", folder.resolve("in")},
        new Object[] {"batches", book.store},
        new Object[] {"explain", book.store},
        new Object[] {"verify", book.store},
        new Object[] {"backup", book.store, folder.resolve("copy")});
  }

  private static Cli.Result unprivileged(Object... command) throws Exception {
    return Cli.finish(Cli.startAfter(OBEY_PERMISSIONS, command));
  }

  /** A folder's time also gives away a file that was created and deleted again. */
  private Map<Path, String> contents() throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    for (Path path : everything()) {
      byte[] bytes = Files.isRegularFile(path) ? Files.readAllBytes(path) : null;
      contents.put(path, Files.getLastModifiedTime(path) + " " + Arrays.hashCode(bytes));
    }
    return contents;
  }

  private void setWritable(boolean writable) throws IOException {
    everything().forEach(path -> assertThat(path.toFile().setWritable(writable)).isTrue());
  }

  private List<Path> everything() throws IOException {
    try (Stream<Path> paths = Files.walk(book.store)) {
      return paths.toList();
    }
  }
}
