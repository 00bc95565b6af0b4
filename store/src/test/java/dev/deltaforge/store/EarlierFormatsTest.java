package dev.deltaforge.store;

import static dev.deltaforge.store.Fixtures.advance;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.log.EntryFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A reader's pin must leave the retention log readable for the release that wrote it, which refuses
 * a later format and any field that it does not know. When you raise the format, add a line here,
 * and change none.
 */
class EarlierFormatsTest {
  private static final String RETENTION_STATE =
      """
      {"oldest_kept":0,"pins":{},"done":{"oldest_kept":0,"version":0,"input_version":0},\
      "ids":{"slot":0,"segments":[]}}""";

  @TempDir Path folder;

  @ParameterizedTest(name = "format {0}")
  @CsvSource({
    "1, version until halts",
    "2, version until halts freezes",
    "3, version until halts freezes",
    "4, version until halts freezes seconds",
    "5, version until halts freezes seconds"
  })
  void pinsAndBackupsAddNothingThatTheFormatLacks(int format, String fieldsOfAPin)
      throws IOException {
    Path source = folder.resolve("source");
    Path copy = folder.resolve("copy");
    advance(Store.create(new LocalStorage(source), 1), "b", 2);
    Files.write(source.resolve("logs/upkeep/0/0"), firstEntryIn(format));
    Store store = Store.open(new LocalStorage(source));

    // These reach into a second epoch.
    for (int i = 0; i < 14; i++) {
      store.kept().pin(1, Duration.ofHours(1)).close();
    }
    List<JsonNode> entries = new ArrayList<>(retentionLogOf(source, format));
    store.kept().whilePinned(2, () -> Fixtures.wordsOf(store, 2));
    Backup backup = store.backupTo(new LocalStorage(copy));
    backup.copyPinned(backup.begin());

    entries.addAll(retentionLogOf(source, format));
    entries.addAll(retentionLogOf(copy, format));
    Set<String> fields = new HashSet<>();
    for (JsonNode entry : entries) {
      entry.get("pins").forEach(pin -> pin.fieldNames().forEachRemaining(fields::add));
      entry.withObject("/pins").removeAll();
      assertThat(entry).isEqualTo(new ObjectMapper().readTree(RETENTION_STATE));
    }
    assertThat(fields).containsExactlyInAnyOrder(fieldsOfAPin.split(" "));
  }

  @ParameterizedTest(name = "{1} versions in format {0}")
  @CsvSource({"3, 49, 52", "3, 48, 48", "4, 49, 48"})
  void moreVersionsThanTheDefaultStayUntilAServerStarts(int format, int versions, int kept)
      throws IOException {
    advance(Store.create(new LocalStorage(folder), 1), "b", versions);
    try (Stream<Path> paths = Files.walk(folder.resolve("logs/versions"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        Files.write(file, inFormat(format, Files.readAllBytes(file)));
      }
    }
    Store store = Store.open(new LocalStorage(folder));
    advance(store, "c", 2);

    assertThat(store.clean(RetentionOptions.NONE).oldestKept()).isEqualTo(versions + 3 - kept);

    store.rememberRetention(RetentionOptions.NONE);
    assertThat(store.clean(RetentionOptions.NONE).oldestKept()).isEqualTo(versions + 3 - 48);
  }

  private static List<JsonNode> retentionLogOf(Path store, int format) throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    try (Stream<Path> paths = Files.walk(store.resolve("logs/upkeep"))) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(ByteBuffer.wrap(Files.readAllBytes(file)).getInt(4)).isEqualTo(format);
        long slot = Long.parseLong(file.getFileName().toString());
        String path = store.relativize(file).toString();
        try (EntryFile entry = new EntryFile(new LocalStorage(store), path, slot)) {
          entries.add(new ObjectMapper().readTree(entry.summary()));
        }
      }
    }
    return entries;
  }

  private static byte[] firstEntryIn(int format) {
    return inFormat(format, EntryFile.encode(0, 0, RETENTION_STATE.getBytes(UTF_8), new byte[0]));
  }

  private static byte[] inFormat(int format, byte[] entry) {
    ByteBuffer.wrap(entry).putInt(4, format);
    CRC32C header = new CRC32C();
    header.update(entry, 0, 32);
    ByteBuffer.wrap(entry).putInt(32, (int) header.getValue());
    return entry;
  }
}
