package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.Batch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * {@code verify} and {@code backup} fail on each kind of damage that would stop a restored store
 * later.
 */
class RestorableTest {
  @TempDir Path folder;
  private Notebook book;

  @BeforeEach
  void build() throws IOException {
    book = new Notebook(folder);
    book.publish(book.randomBatch(50, 100));
  }

  @Test
  void aPendingBatch() throws IOException {
    json("submit", book.store, book.randomBatch(50, 100), "--id", "monday");

    assertThat(verdictOnDamageTo(largestIn("uploads"))).contains("batch 'monday'");
  }

  @Test
  void anArchiveThatAPendingBatchTookFromTheInbox() throws IOException {
    Path archive = book.store.resolve("inbox/notes.jsonl.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(archive))) {
      Files.copy(book.batch("note1", null), out);
      Files.copy(book.randomBatch(500, 1000), out);
    }
    json("submit", book.store, archive);

    verdictOnDamageTo(
        Folders.files(book.store.resolve("uploads")).stream()
            .filter(file -> file.toString().endsWith(".gz"))
            .findFirst()
            .orElseThrow());
  }

  @Test
  void aPendingSnapshot() throws IOException {
    json("submit", book.store, book.randomBatch(500, 100), "--snapshot", "--id", "all");

    assertThat(verdictOnDamageTo(largestIn("uploads"))).contains("batch 'all'");
  }

  @Test
  void theFoldedIdsAndEveryLogEntryThatIsStillNeeded() throws IOException {
    try (Store store = Store.open(Storage.at(book.store.toString()))) {
      for (int i = 0; i < 33; i++) {
        try (Upload upload = store.upload()) {
          upload.accept(new Batch("empty" + i, "notes", "", false, Instant.EPOCH, List.of()));
        }
      }
    }
    json("run", book.store);

    verdictOnDamageTo(largestIn("ids"));
    verdictOnDamageTo(book.store.resolve("logs/batches/32/33"));
    verdictOnDamageTo(book.store.resolve("logs/versions/0/1"));
  }

  @Test
  void theJarOfAJobThatWaitsToBeBuilt() throws IOException {
    List<Path> before = Folders.files(book.store.resolve("jobs"));
    Jars.tally(book.jar, "new-");
    json("deploy", book.store, "--pipeline", "com.example.Tally", "--jar", book.jar);

    verdictOnDamageTo(
        Folders.files(book.store.resolve("jobs")).stream()
            .filter(jar -> !before.contains(jar))
            .findFirst()
            .orElseThrow());
  }

  @Test
  void theInputThatAPendingRollbackReturnsTo() throws IOException {
    Path first = largestIn("input");
    json("submit", book.store, book.batch("only", "one"), "--snapshot", "--confirm");
    json("run", book.store);
    for (int i = 0; isNamedByTheHead(first); i++) {
      assertThat(i).isLessThan(50);
      book.publish(book.batch("only", "text" + i));
    }
    json("rollback", book.store, "--to", 1, "--confirm");

    verdictOnDamageTo(first);
  }

  private boolean isNamedByTheHead(Path file) {
    try (Store store = Store.open(Storage.at(book.store.toString()))) {
      String path = book.store.relativize(file).toString();
      return store.state(store.head().number()).files().contains(path);
    }
  }

  /** Flips one bit, requires that {@code verify} names the file, and flips the bit back. */
  private String verdictOnDamageTo(Path file) throws IOException {
    json("verify", book.store);
    byte[] sound = Files.readAllBytes(file);
    byte[] damaged = sound.clone();
    damaged[damaged.length / 2] ^= 1;
    Files.write(file, damaged);

    Cli.Result verdict = run("verify", book.store);

    Path copy = Files.createTempDirectory(folder, "copy");
    run("backup", book.store, copy).failed(1, "damaged");
    run("status", copy).failed(2, "no store");
    Files.write(file, sound);
    assertThat(verdict.code()).as("%s: %s", file, verdict).isOne();
    assertThat(verdict.out() + verdict.err()).contains(book.store.relativize(file).toString());
    return verdict.out();
  }

  private Path largestIn(String top) throws IOException {
    return Folders.files(book.store.resolve(top)).stream()
        .max(Comparator.comparingLong(file -> file.toFile().length()))
        .orElseThrow();
  }
}
