package dev.deltaforge.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/** The files of a table's current snapshot. */
record SnapshotFiles(List<DataFile> data, List<DeleteFile> deletes) {
  private static final int MOST_CACHED_FILES = 50_000;

  /** By manifest list, which never changes. Every writer of a step needs the same. */
  private static final Cache<String, SnapshotFiles> RECENT =
      Caffeine.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(1))
          .maximumWeight(MOST_CACHED_FILES)
          .weigher((String list, SnapshotFiles it) -> 1 + it.data.size() + it.deletes.size())
          .build();

  static SnapshotFiles of(TableMetadata table, TableFolder folder) {
    Snapshot snapshot = table.currentSnapshot();
    return snapshot == null
        ? new SnapshotFiles(List.of(), List.of())
        : RECENT.get(
            snapshot.manifestListLocation(),
            list -> read(snapshot.allManifests(folder), table, folder));
  }

  static SnapshotFiles read(
      Collection<ManifestFile> manifests, TableMetadata table, TableFolder folder) {
    var contents = new SnapshotFiles(new ArrayList<>(), new ArrayList<>());
    for (ManifestFile manifest : manifests) {
      if (!manifest.hasAddedFiles() && !manifest.hasExistingFiles()) {
        continue;
      }
      if (manifest.content() == ManifestContent.DATA) {
        drain(ManifestFiles.read(manifest, folder, table.specsById()), contents.data);
      } else {
        drain(
            ManifestFiles.readDeleteManifest(manifest, folder, table.specsById()),
            contents.deletes);
      }
    }
    return contents;
  }

  private static <F extends ContentFile<F>> void drain(ManifestReader<F> reader, List<F> files) {
    try (reader) {
      reader.forEach(files::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
