package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class LibraryOnAStoreTest extends LibraryContract {
  @Override
  String reach(Path location) {
    return location.toString();
  }

  @Override
  void awaitBuild(Predicate<JsonNode> status) {
    run("run", target);
    assertThat(status).accepts(json("status", target));
  }

  @Test
  void theApprovalOfACancelledDeploymentDoesNotCoverItsRepeat() throws IOException {
    deploy("", "0123");
    run("run", target).failed(1, "holds deployment 2");
    approveNewest(target);
    json("cancel", target, "--deployment");
    assertThat(json("status", target).has("holds")).isFalse();
    deploy("", "0123");
    run("run", target).failed(1, "holds deployment 3");
  }

  @Test
  void filesOfTwoInputsAreTakenFromTheInboxTogether() throws IOException {
    Path inbox = store.resolve("inbox");
    Object[] command = {
      "submit",
      target,
      "--id",
      "t",
      "--into",
      movedTo(inbox, docs("1", "secret")),
      movedTo(inbox, grants("1", "boss"))
    };
    assertThat(json(command).get("duplicate").asBoolean()).isFalse();
    json("run", target);

    assertThat(json(command).get("duplicate").asBoolean()).isTrue();
    assertThat(column("index", "text")).containsOnlyOnce("secret");
    assertThat(column("readers", "reader")).containsOnlyOnce("boss");
  }

  @Test
  void aSalvagedBatchOverTwoInputsHasAFileForEach() throws IOException {
    Path backup = folder.resolve("backup");
    json("backup", store, backup);
    json("submit", store, "--into", docs("8", "pending"), grants("8", "pending"));
    Folders.damage(store.resolve("logs/versions"));
    target = folder.resolve("restored").toString();

    var files =
        json(
                "restore",
                backup,
                target,
                "--catch-up-from",
                store,
                "--take-over",
                "--salvage",
                folder.resolve("out"))
            .at("/resend/batches/0/files");

    json(
        "submit",
        target,
        "--into",
        "docs=" + files.get("docs").asText(),
        "grants=" + files.get("grants").asText());
    json("run", target);
    assertThat(column("index", "text")).contains("pending");
  }

  /** Moves the file of INPUT=PATH into a folder named for the input, and returns INPUT=FOLDER. */
  private static String movedTo(Path parent, String argument) throws IOException {
    String[] halves = argument.split("=", 2);
    Path own = Files.createDirectories(parent.resolve(halves[0]));
    Files.move(Path.of(halves[1]), own.resolve("lines.jsonl"));
    return halves[0] + "=" + own;
  }
}
