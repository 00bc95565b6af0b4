package dev.deltaforge.formats.export;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.Staging.Phase;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The prefix in a bucket that an export goes to. A bucket cannot swap a table in one step, so an
 * export there replaces nothing: the prefix must be empty, and {@code _SUCCESS} is written last.
 *
 * <p>An export writes its manifests and then looks for those of others. So of two at once at most
 * one publishes any file, however long either sleeps.
 */
final class ExportPrefix implements ExportTarget {
  private final Storage storage;
  private final ExportOrigin origin;
  private final Staging staging;
  private final List<String> tables;

  ExportPrefix(Storage storage, ExportOrigin origin, Format format, List<String> tables) {
    this.storage = storage;
    this.staging =
        new Staging(
            storage.location(), UUID.randomUUID().toString(), origin.version(), format, Set.of());
    this.origin = origin;
    this.tables = tables;
  }

  @Override
  public Staging begin() {
    refuseIfUsed();
    return staging;
  }

  @Override
  public void publish(Set<String> files) {
    refuseIfUsed();
    tables.forEach(
        table ->
            new ExportManifests(storage)
                .add(
                    staging.id(),
                    table,
                    origin,
                    filesOf(table, files).stream().map(Folders::nameOf).toList()));
    refuseIfUsed();
    for (String table : tables) {
      storage.handOver(filesOf(table, files), table);
    }
    storage.putIfAbsent("_SUCCESS", new byte[0]);
  }

  @Override
  public void close() {
    try (storage) {
      storage.delete(tables.stream().map(table -> staging.folder(Phase.OPEN, table)).toList());
    }
  }

  private List<String> filesOf(String table, Set<String> files) {
    return files.stream()
        .filter(file -> Folders.parentOf(file).equals(staging.folder(Phase.OPEN, table)))
        .toList();
  }

  private void refuseIfUsed() {
    for (String name : storage.list("")) {
      if (!Staging.isStagingFolder(name)
          && !name.startsWith(ExportManifests.PREFIX + staging.id())) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            "Cannot export version %d to %s: it holds %s, and an export to a bucket replaces nothing. Choose an empty prefix."
                .formatted(staging.version(), staging.location(), name));
      }
    }
  }
}
