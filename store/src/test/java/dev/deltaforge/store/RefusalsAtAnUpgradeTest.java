package dev.deltaforge.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Sender;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store of format 4, whose release knows no refusals, and on which this one has yet to run. */
class RefusalsAtAnUpgradeTest {
  @TempDir Path folder;
  private Store store;

  @BeforeEach
  void makeAnEarlierStore() throws IOException {
    Store.create(new LocalStorage(folder), 1).close();
    for (Path file : logFiles()) {
      byte[] entry = Files.readAllBytes(file);
      if (new String(entry, ISO_8859_1).startsWith("DFLG")) {
        ByteBuffer.wrap(entry).putInt(4, 4);
        CRC32C header = new CRC32C();
        header.update(entry, 0, 32);
        ByteBuffer.wrap(entry).putInt(32, (int) header.getValue());
        Files.delete(file);
        Files.write(file, entry);
      }
    }
    store = Store.open(new LocalStorage(folder));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRefusalAloneLeavesItToItsRelease() throws IOException {
    List<Path> before = logFiles();

    refuse(Sender.SILENT);

    assertThat(logFiles()).isEqualTo(before);
  }

  @Test
  void aRefusalIsFinalOnceThisReleaseHasAcceptedABatch() {
    Fixtures.submit(store, "first");

    assertShutsOutAnEarlierTry(Sender.SILENT);
  }

  @Test
  void theRefusalOfARetryIsAlwaysFinal() {
    assertShutsOutAnEarlierTry(new Sender(0, true));
  }

  private void assertShutsOutAnEarlierTry(Sender refused) {
    assertThatThrownBy(
            () ->
                store.attempt(
                    "all",
                    "snapshot",
                    earlier -> {
                      refuse(refused);
                      try (Upload upload = store.upload(earlier)) {
                        upload.checkNotRefused();
                      }
                      return null;
                    }))
        .hasMessageContaining("may be older than a refusal");
  }

  private void refuse(Sender sender) {
    var refusal = new DeltaForgeException(ErrorCode.BAD_USAGE, "It deletes too much.");
    assertThatThrownBy(
            () ->
                sender.during(
                    () ->
                        store.attempt(
                            "all",
                            "snapshot",
                            attempt -> {
                              attempt.noteJudged();
                              throw refusal;
                            })))
        .isSameAs(refusal);
  }

  private List<Path> logFiles() throws IOException {
    try (Stream<Path> paths = Files.walk(folder.resolve("logs"))) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
