package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Named.named;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.LogStore;
import dev.deltaforge.store.log.SavedJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** What this release does with logs of other formats. */
class EarlierFormatsTest {
  @TempDir Path folder;

  static Stream<Named<Consumer<Store>>> writes() {
    return Stream.of(
        named("a pin", store -> store.kept().pin(1, Duration.ofHours(1))),
        named("a batch", store -> Fixtures.submit(store, "new")),
        named("a fence", store -> store.fenceUploads(1)),
        named("a version", store -> Fixtures.run(store)),
        named("a deployment", store -> store.deploy(new byte[1])),
        named("schemas", store -> store.updateSchemas(none -> Optional.of(new byte[1]))),
        named("a clean-up", store -> store.clean(1)));
  }

  @ParameterizedTest
  @MethodSource("writes")
  void theFirstWriteOfAnyKindShutsOutEarlierReleases(Consumer<Store> write) throws IOException {
    Store old = Store.create(new LocalStorage(folder), 1);
    advance(old, "b", 2);
    Fixtures.submit(old, "pending");
    giveFormat(6, "logs");

    write.accept(open());

    for (String log : List.of("batches", "upkeep", "deployment")) {
      CommitLog entries = LogStore.of(new LocalStorage(folder)).log("logs/" + log, 0);
      assertThat(entries.read(entries.head(), EntryFile::format)).as(log).contains(9);
    }
  }

  @Test
  void versionsWithOneNumberInTwoStoresHaveDifferentIds(@TempDir Path other) {
    advance(Store.create(new LocalStorage(folder), 1), "b", 1);
    Store rebuilt = Store.create(new LocalStorage(other), 1);
    advance(rebuilt, "b", 1);

    assertThat(open().head().id()).matches("[0-9a-f]{16}").isNotEqualTo(rebuilt.head().id());
  }

  @Test
  void aVersionWithoutAnIdGetsOneThatLastsAndThatBackupsKeep(@TempDir Path copy)
      throws IOException {
    advance(Store.create(new LocalStorage(folder), 1), "b", 1);
    rewriteVersionOne(summary -> summary.remove("id"), new byte[0]);
    giveFormat(5, "logs");

    assertThat(open().head().id()).isEqualTo("0000000000000abc");
    advance(open(), "c", 1);
    open().copyTo(new LocalStorage(copy));
    assertThat(Store.open(new LocalStorage(copy)).version(1).id()).isEqualTo("0000000000000abc");
  }

  @Test
  void aFieldOfALaterReleaseIsRefused() throws IOException {
    advance(Store.create(new LocalStorage(folder), 1), "b", 1);
    rewriteVersionOne(summary -> summary.put("colour", 1), new byte[0]);

    assertThatThrownBy(() -> open().head())
        .isInstanceOf(DeltaForgeException.class)
        .hasMessageContaining("field 'colour'");
  }

  @Test
  void cleanUpStopsAtASectionOfALaterRelease() throws IOException {
    advance(Store.create(new LocalStorage(folder), 1), "b", 1);
    RowWriter section = new RowWriter();
    section.writeString("indexes");
    rewriteVersionOne(summary -> {}, section.toArray());

    assertThatThrownBy(() -> open().clean(1)).hasMessageContaining("section 'indexes'");
  }

  @ParameterizedTest(name = "{1} versions in format {0}")
  @CsvSource({"3, 49, 52", "3, 48, 48", "4, 49, 48"})
  void moreVersionsThanTheDefaultStayUntilAServerStarts(int format, int versions, int kept)
      throws IOException {
    advance(Store.create(new LocalStorage(folder), 1), "b", versions);
    giveFormat(format, "logs/versions");
    advance(open(), "c", 2);
    Store store =
        Store.open(new LocalStorage(folder), Clock.offset(Clock.systemUTC(), Duration.ofHours(2)));

    assertThat(store.clean(RetentionOptions.NONE).oldestKept()).isEqualTo(versions + 3 - kept);

    store.rememberRetention(RetentionOptions.NONE);
    assertThat(store.clean(RetentionOptions.NONE).oldestKept()).isEqualTo(versions + 3 - 48);
  }

  private Store open() {
    return Store.open(new LocalStorage(folder));
  }

  private void rewriteVersionOne(Consumer<ObjectNode> change, byte[] addedToBody)
      throws IOException {
    String path = "logs/versions/0/1";
    try (EntryFile entry = new EntryFile(new LocalStorage(folder), path, 1)) {
      ObjectNode summary = SavedJson.read(entry.summary(), ObjectNode.class);
      change.accept(summary);
      ByteArrayOutputStream body = new ByteArrayOutputStream();
      body.write(entry.body());
      body.write(addedToBody);
      Files.write(
          folder.resolve(path),
          EntryFile.encode(1, 0xabc, SavedJson.write(summary), body.toByteArray()));
    }
  }

  private void giveFormat(int format, String logs) throws IOException {
    giveFormat(format, folder.resolve(logs));
  }

  static void giveFormat(int format, Path logs) throws IOException {
    try (Stream<Path> paths = Files.walk(logs)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        if (file.getFileName().toString().matches("[0-9]+|charter")) {
          Files.write(file, inFormat(format, Files.readAllBytes(file)));
        }
      }
    }
  }

  private static byte[] inFormat(int format, byte[] entry) {
    ByteBuffer.wrap(entry).putInt(4, format);
    CRC32C header = new CRC32C();
    header.update(entry, 0, 32);
    ByteBuffer.wrap(entry).putInt(32, (int) header.getValue());
    return entry;
  }
}
