package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
  @TempDir Path folder;

  @Test
  void aRestoredStoreHasTheJobThePendingBatchesAndTheirIds() throws IOException {
    Notebook book = new Notebook(folder);
    book.publish(book.batch("a", "red fox", "b", "hen"));
    Path pending = book.batch("b", null, "c", "red");
    json("submit", book.store, pending, "--id", "pending");

    json("backup", book.store, folder.resolve("copy"));
    Files.move(book.store, folder.resolve("lost"));
    Files.delete(book.jar);
    json("backup", folder.resolve("copy"), book.store);

    assertThat(json("submit", book.store, pending, "--id", "pending").get("duplicate").asBoolean())
        .isTrue();
    assertThat(json("run", book.store, "--mode", "incremental").get("mode").asText())
        .isEqualTo("incremental");
    book.assertExact();
    assertThat(json("clean", book.store, "--keep", 1).get("oldest_kept").asInt()).isEqualTo(2);
  }

  @Test
  void aBackupOverwritesNothing() throws IOException {
    Notebook book = new Notebook(folder);

    run("backup", book.store, folder).failed(2, "not empty");
  }
}
