package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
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
    json("restore", folder.resolve("copy"), book.store, "--no-catch-up");

    assertThat(json("submit", book.store, pending, "--id", "pending").get("duplicate").asBoolean())
        .isTrue();
    JsonNode run = json("run", book.store, "--mode", "incremental");
    assertThat(run.get("mode").asText()).isEqualTo("incremental");
    book.assertExact();
    assertThat(json("clean", book.store, "--keep", 1).get("oldest_kept"))
        .isEqualTo(run.get("version"));
  }

  @Test
  void aBackupOverwritesNothing() throws IOException {
    Notebook book = new Notebook(folder);

    run("backup", book.store, folder).failed(2, "not empty");
  }

  @Test
  void aRestoredStoreNeverUsesItsOriginalsVersionNumbers() throws IOException {
    Notebook book = new Notebook(folder);
    book.publish(book.batch("a", "red"));
    Path restored = folder.resolve("restored");
    json("backup", book.store, restored);
    book.publish(book.batch("b", "lost"));

    json("submit", restored, book.batch("c", "fox"));
    long first = json("run", restored).get("version").asLong();

    run("changes", restored, "words", "--from", 2, "--from-id", "any")
        .failed(2, "no version 2", "restored");
    run("rollback", restored, "--to", 2).failed(2, "version 2", "restored");
    run("pin", restored, "--version", 2).failed(2, "restored");
    assertThat(run("changes", restored, "words").out()).contains("fox").hasLineCount(1);
    json("submit", restored, book.batch("d", "hen"));
    assertThat(json("run", restored).get("version").asLong()).isEqualTo(first + 1);
    assertThat(
            run(
                    "changes",
                    restored,
                    "words",
                    "--from",
                    1,
                    "--to",
                    json("status", restored).get("version"))
                .lines())
        .hasSize(2);
    assertThat(json("history", restored).get("versions")).hasSize(3);
    assertThat(json("batches", restored).at("/batches/2/version").asLong()).isOne();

    Path again = folder.resolve("again");
    json("backup", restored, again);
    json("rollback", again, "--to", 1, "--confirm");
    assertThat(json("run", again).get("version").asLong()).isGreaterThan(first + 1000);
    assertThat(Notebook.counts(run("get", again, "words").lines())).containsOnlyKeys("red");
    json("verify", again, "--version", first);
    assertThat(json("clean", again, "--keep", 2).toString())
        .startsWith("{\"oldest_kept\":%d,\"versions_expired\":2,".formatted(first + 1));
    json("verify", again);
  }

  @Test
  void aBackupThatLacksTheNewestEntryOfALogIsDamaged() throws IOException {
    Notebook book = new Notebook(folder);
    book.publish(book.batch("a", "red"));
    json("submit", book.store, book.batch("b", "fox"));
    Path copy = folder.resolve("copy");
    json("backup", book.store, copy);

    for (String log : List.of("batches", "versions", "upkeep", "deployment")) {
      Path newest = Collections.max(Folders.files(copy.resolve("logs").resolve(log)));
      Files.move(newest, folder.resolve("aside"));
      Cli.Result verdict = run("verify", copy);
      assertThat(verdict.code()).as(log).isOne();
      assertThat(verdict.out() + verdict.err()).contains("logs/" + log);
      Files.move(folder.resolve("aside"), newest);
    }
    json("verify", copy);
  }

  @Test
  void aBackupFailsOnABodyThatOnlyAnOlderVersionHas() throws Exception {
    Notebook book = new Notebook(folder);
    Random random = new Random(1);
    book.publish(book.batch("a", new BigInteger(400_000, random).toString(36)));
    Path old =
        Collections.max(
            Folders.files(book.store.resolve("input")),
            Comparator.comparingLong(file -> file.toFile().length()));
    book.publish(book.batch("a", "short"));
    json("backup", book.store, folder.resolve("sound"));

    byte[] bytes = Files.readAllBytes(old);
    bytes[bytes.length / 2] ^= 1;
    Files.write(old, bytes);

    run("backup", book.store, folder.resolve("copy")).failed(1, "no backup was made");
    // The same damage in a backup must not stand in the way of a restore.
    Files.write(folder.resolve("sound").resolve(book.store.relativize(old)), bytes);
    json("verify", folder.resolve("sound"));
    json("backup", folder.resolve("sound"), folder.resolve("restored"));
    // A backup by an earlier release cannot be told from its store.
    Path earlier = folder.resolve("earlier");
    assertThat(new ProcessBuilder("cp", "-a", "" + book.store, "" + earlier).start().waitFor())
        .isZero();
    for (Path entry : Folders.files(earlier.resolve("logs/versions"))) {
      Files.write(entry, inFormatThree(Files.readAllBytes(entry)));
    }
    json("backup", earlier, folder.resolve("restored-earlier"));
    json("clean", book.store, "--keep", 1);
    json("backup", book.store, folder.resolve("later"));
  }

  private static byte[] inFormatThree(byte[] entry) {
    CRC32C header = new CRC32C();
    header.update(ByteBuffer.wrap(entry).putInt(4, 3).array(), 0, 32);
    return ByteBuffer.wrap(entry).putInt(32, (int) header.getValue()).array();
  }
}
