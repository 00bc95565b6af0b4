package dev.deltaforge.iceberg;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.TableMetadata;

/**
 * Finds the snapshot that added a data file. A manifest's entry keeps that through every rewrite,
 * but Iceberg's library does not show entries, so this reads their Avro.
 */
final class FileOrigins {
  private static final int DELETED = 2;

  private final TableMetadata metadata;
  private final TableFolder folder;

  /** By manifest, and then by file. */
  private final Map<String, Map<String, Long>> added = new HashMap<>();

  FileOrigins(TableMetadata metadata, TableFolder folder) {
    this.metadata = metadata;
    this.folder = folder;
  }

  /** Returns the id for one of a snapshot's files. A cherry-pick counts as what it has picked. */
  long of(DataFile file, Snapshot snapshot) throws IOException {
    if (!added.containsKey(file.manifestLocation())) {
      for (ManifestFile manifest : snapshot.dataManifests(folder)) {
        if (manifest.path().equals(file.manifestLocation())) {
          added.put(manifest.path(), entriesOf(manifest));
        }
      }
    }
    return unpicked(added.get(file.manifestLocation()).get(file.location()));
  }

  private Map<String, Long> entriesOf(ManifestFile manifest) throws IOException {
    Map<String, Long> ids = new HashMap<>();
    try (var in = folder.newInputFile(manifest.path()).newStream();
        var entries = new DataFileStream<>(in, new GenericDatumReader<GenericRecord>())) {
      for (GenericRecord entry : entries) {
        if ((int) entry.get("status") != DELETED) {
          ids.put(
              ((GenericRecord) entry.get("data_file")).get("file_path").toString(),
              Objects.requireNonNullElseGet((Long) entry.get("snapshot_id"), manifest::snapshotId));
        }
      }
    }
    return ids;
  }

  private long unpicked(long id) {
    long first = id;
    // The bound ends a circle, which only a damaged table has.
    for (int left = metadata.snapshots().size(); left > 0 && pickOf(first).isPresent(); left--) {
      first = pickOf(first).orElseThrow();
    }
    return first;
  }

  private Optional<Long> pickOf(long id) {
    return Optional.ofNullable(metadata.snapshot(id))
        .map(Snapshot::summary)
        .map(it -> it.get(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP))
        .map(Long::valueOf);
  }
}
