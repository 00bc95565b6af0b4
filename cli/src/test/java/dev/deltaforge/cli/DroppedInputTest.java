package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.deltaforge.lifecycle.deploy.Deployments;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.server.service.LocalService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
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

  @Test
  void andOnceTheStoreHasForgottenItsJob() throws IOException {
    json("run", book.store);
    for (int i = 0; i < 12; i++) {
      json("deploy", book.store, "--jar", book.jar);
    }
    assertThat(json("deployments", book.store).toString()).doesNotContain("\"number\":1,");

    json("export", book.store, "--input=notes", "--confirm", "--out", folder.resolve("out"));

    assertThat(Folders.files(folder.resolve("out")))
        .anySatisfy(it -> assertThat(it).content().contains("red hen"));
  }

  @Test
  void aLateCancellationLeavesALaterPreviewItsRows() throws IOException {
    json("deploy", book.store, "--jar", book.jar, "--hold", "--wait");

    try (Store store = Store.open(Storage.at(book.store.toString()));
        var service =
            new LocalService(store, () -> Jobs.current(store), () -> null, PoisonPolicy.FAIL)) {
      assertThat(service.cancelDeployment(2)).isFalse();
    }
    json("submit", book.store, "--input=notes", book.batch("d", "elk"));
    json("run", book.store);
    json("clean", book.store);

    try (Store store = Store.open(Storage.at(book.store.toString()))) {
      assertThatCode(new Deployments(store)::candidate).doesNotThrowAnyException();
    }
  }
}
