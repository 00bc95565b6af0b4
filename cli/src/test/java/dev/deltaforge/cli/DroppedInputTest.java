package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job that lacks an input of the live one is being built. */
class DroppedInputTest {
  @TempDir Path folder;
  private Notebook book;

  @BeforeEach
  void deployAJobWithAnotherInput() throws IOException {
    book = new Notebook(folder);
    book.publish(book.batch("a", "red fox", "b", "red hen", "c", "owl"));
    json("quarantine", book.store, "a");
    json("run", book.store);
    Jars.editedTally(book.jar, "Input.of(\"notes\"", "Input.of(\"memos\"");
    json("deploy", book.store, "--jar", book.jar);
  }

  @Test
  void theLiveJobsInputCanStillBeWrittenAndQuarantined() throws IOException {
    assertThat(json("quarantined", book.store).get("records")).hasSize(1);
    json("submit", book.store, "--input=notes", book.batch("d", "boom"));
    json("quarantine", book.store, "--input=notes", "d");
    json("release", book.store, "--input=notes", "a");
    json("cancel", book.store, "--deployment");
    json("run", book.store);

    assertThat(book.published()).containsOnlyKeys("red", "fox", "hen", "owl");
  }

  @Test
  void itsRecordsCanBeExportedBeforeTheCutoverAndAfter() {
    json("quarantine", book.store, "--input=notes", "b");
    json("export", book.store, "--input=notes", "--confirm", "--out", folder.resolve("before"));
    json("run", book.store);

    assertThat(
            json(
                    "export",
                    book.store,
                    "--input=notes",
                    "--confirm",
                    "--out",
                    folder.resolve("after"))
                .findValue("rows")
                .asLong())
        .isOne();
  }
}
