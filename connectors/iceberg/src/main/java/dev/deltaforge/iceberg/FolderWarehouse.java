package dev.deltaforge.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.io.Storage;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.exceptions.CommitFailedException;

/**
 * Tables in a folder, laid out as Iceberg's Hadoop catalog reads them. A commit renames a file to
 * the next number, on condition that this is free.
 */
final class FolderWarehouse implements Warehouse {
  private static final Pattern METADATA = Pattern.compile("(?:.*/)?v(\\d+)\\.metadata\\.json");
  private static final Pattern STAGED_HINT = Pattern.compile("\\.hint-(\\d+)-.*");
  private static final Pattern STAGED = Pattern.compile("\\.commit-(\\d+)-.*");
  private static final String HINT = "/metadata/version-hint.text";

  /** How many earlier metadata files stay, for readers that have just chosen one. */
  private static final int KEPT_FILES = 16;

  private final Storage storage;
  private final String location;

  FolderWarehouse(Settings settings) {
    String folder =
        TableFolder.plain(settings.location()) + "/" + settings.namespace().replace('.', '/');
    storage = Storage.ofFiles(folder);
    // A reader would look for a bare path on its default file system.
    location = folder.startsWith("/") ? "file://" + folder : folder;
  }

  @Override
  public Optional<TableMetadata> load(String table) {
    long newest = newest(metadataFiles(table));
    if (newest == 0) {
      requireUnused(table);
      return Optional.empty();
    }
    try (var folder = new TableFolder(location + "/" + table)) {
      TableMetadata found =
          TableMetadataParser.read(folder, location + "/" + pathOf(table, newest));
      Usage.require(
          TableFolder.plain(found.location()).equals(TableFolder.plain(folder.location())),
          "The table at %s was made at %s, and names the files there. Use that location, or an empty one."
              .formatted(folder.location(), found.location()));
      String file = pathOf(table, newest);
      return Optional.of(FutureTimes.without(found, () -> writtenAt(file)));
    }
  }

  @Override
  public TableMetadata create(String table, Schema schema, Map<String, String> properties) {
    storage.prepare("");
    storage.prepare(table + "/metadata");
    return write(
        table,
        1,
        TableMetadata.newTableMetadata(
            schema, PartitionSpec.unpartitioned(), location + "/" + table, properties),
        storage::putIfAbsent);
  }

  /**
   * A commit stands only beside its base. A number is free again once the folder has been dropped
   * or restored, which may also happen while this process is frozen between its check and its
   * write.
   */
  @Override
  public TableMetadata commit(String table, TableMetadata base, TableMetadata next) {
    long number = numberIn(base.metadataFileLocation(), METADATA) + 1;
    if (isInPlace(table, base)) {
      TableMetadata written =
          write(table, number, next, (path, json) -> putAfter(table, base, path, json));
      // Later commits delete the base in time. A file that is not the newest does no harm.
      if (isInPlace(table, base) || newest(metadataFiles(table)) > number) {
        return written;
      }
      if (isInPlace(table, written)) {
        storage.delete(List.of(pathOf(table, number)));
      }
    }
    throw changed(table);
  }

  @Override
  public void announce(String table) {
    if (hasHints()) {
      long number = newest(metadataFiles(table));
      if (number > 0 && !Arrays.equals(hint(table), bytesOf(number))) {
        writeHint(table, number);
      }
    } else if (hint(table) != null) {
      // A user's commit wrote it, and the file that it names will be deleted.
      storage.delete(List.of(table + HINT));
    }
  }

  @Override
  public boolean noticesNewTags() {
    return true;
  }

  @Override
  public void close() {
    storage.close();
  }

  /**
   * The file is staged before its base is checked. If it outlasts a drop or a restore, the next
   * writer removes it.
   */
  private boolean putAfter(String table, TableMetadata base, String path, byte[] json) {
    long number = numberIn(path, METADATA);
    String onSameBase =
        ".commit-%s-%s-"
            .formatted(number, UUID.nameUUIDFromBytes(Decision.basisOf(base).getBytes(UTF_8)));
    String folder = table + "/metadata/";
    String staged = folder + onSameBase + UUID.randomUUID();
    boolean isStaged = storage.putIfAbsent(staged, json);
    List<String> names = metadataFiles(table);
    // Listed again, since a listing may show a later file and miss an earlier one.
    if (isStaged && newest(metadataFiles(table)) < number && isInPlace(table, base)) {
      storage.delete(
          names.stream()
              .filter(name -> numberIn(name, STAGED) >= number && !name.startsWith(onSameBase))
              .map(name -> folder + name)
              .toList());
      if (moveIntoPlace(staged, path)) {
        return true;
      }
    }
    storage.delete(List.of(staged));
    return false;
  }

  private boolean moveIntoPlace(String staged, String path) {
    try {
      return storage.renameIfFree().orElseThrow().test(staged, path);
    } catch (DeltaForgeException e) {
      if (storage.size(staged).isPresent()) {
        throw e;
      }
      return false;
    }
  }

  private TableMetadata write(
      String table, long number, TableMetadata metadata, BiPredicate<String, byte[]> put) {
    String path = pathOf(table, number);
    String json = TableMetadataParser.toJson(metadata);
    // A process that has slept may find its number free again, and then later ones beside it.
    if (!put.test(path, json.getBytes(UTF_8)) || newest(metadataFiles(table)) != number) {
      throw changed(table);
    }
    if (number % KEPT_FILES == 0) {
      deleteBefore(table, METADATA, number - KEPT_FILES);
      deleteBefore(table, STAGED, number - KEPT_FILES);
    }
    return TableMetadataParser.fromJson(location + "/" + path, json);
  }

  /** Returns whether the file that this metadata came from still holds it. */
  private boolean isInPlace(String table, TableMetadata metadata) {
    try (var folder = new TableFolder(location + "/" + table)) {
      return folder
          .readAll(metadata.metadataFileLocation())
          .map(json -> Decision.basisOf(TableMetadataParser.fromJson(new String(json, UTF_8))))
          .equals(Optional.of(Decision.basisOf(metadata)));
    }
  }

  private static CommitFailedException changed(String table) {
    return new CommitFailedException("Another process has changed the table %s.", table);
  }

  /**
   * Some readers trust {@code version-hint.text}, so it must never go back. A hint is staged while
   * its number is the newest, and each later writer deletes it before moving its own into place.
   */
  private void writeHint(String table, long number) {
    String staged = "%s/metadata/.hint-%s-%s".formatted(table, number, UUID.randomUUID());
    if (storage.putIfAbsent(staged, bytesOf(number)) && newest(metadataFiles(table)) == number) {
      deleteBefore(table, STAGED_HINT, number);
      storage.renameOver().orElseThrow().accept(staged, table + HINT);
    }
  }

  /** Without a hint, readers list the metadata. */
  private boolean hasHints() {
    return storage.renameOver().isPresent();
  }

  private byte[] hint(String table) {
    try (var folder = new TableFolder(location + "/" + table)) {
      return folder.readAll(folder.location() + HINT).orElse(null);
    }
  }

  /** Only an unfinished try of this sink may have left files where a table is to be. */
  private void requireUnused(String table) {
    for (String name : storage.list(table)) {
      if (!TableFolder.PARTS.contains(name)
          || !storage.list(table + "/" + name).stream()
              .allMatch(it -> it.startsWith(".") || it.startsWith(Draft.MARK))) {
        throw IcebergSink.foreign(location + "/" + table, null);
      }
    }
  }

  private void deleteBefore(String table, Pattern kind, long end) {
    storage.delete(
        metadataFiles(table).stream()
            .filter(name -> numberIn(name, kind) > 0 && numberIn(name, kind) < end)
            .map(name -> table + "/metadata/" + name)
            .toList());
  }

  private List<String> metadataFiles(String table) {
    return storage.confirm(() -> storage.list(table + "/metadata"));
  }

  private static long newest(List<String> names) {
    return names.stream()
        .filter(name -> name.startsWith("v"))
        .mapToLong(name -> numberIn(name, METADATA))
        .max()
        .orElse(0);
  }

  private static long numberIn(String name, Pattern kind) {
    Matcher matcher = kind.matcher(name);
    return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
  }

  private static byte[] bytesOf(long number) {
    return Long.toString(number).getBytes(UTF_8);
  }

  private static String pathOf(String table, long number) {
    return table + "/metadata/v" + number + ".metadata.json";
  }

  private Instant writtenAt(String file) {
    return storage
        .status(file)
        .map(it -> Instant.EPOCH.plusNanos(it.modifiedNanos()))
        .orElseThrow(() -> new CommitFailedException("%s has just been replaced.", file));
  }
}
