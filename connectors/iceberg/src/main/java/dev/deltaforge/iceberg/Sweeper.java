package dev.deltaforge.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Storage;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Deletes a table's files that no snapshot needs, or ever will. It deletes only files with the
 * table's own {@linkplain Draft#markOf mark}, and none of a step that may still commit. So a
 * process that sweeps by outdated metadata does no harm.
 */
record Sweeper(TableMetadata table, TableFolder folder) {
  /**
   * Deletes the files of the steps that began since the last committed one, and before this one.
   * The table may be a catalog's stale answer, so {@code committed} comes from the checkpoint.
   */
  void deleteUnfinished(long committed, long step) {
    long last = Math.max(committed, Draft.lastStepOf(table));
    folder.storage().delete(filesOf(it -> last < it && it < step).toList());
  }

  /**
   * Deletes the files that were listed as unused at least {@code grace} ago and still are, and
   * lists the other unused ones. A listed file is in use again if a catalog has been restored. This
   * machine's clock and the storage's must both say so, since another machine made the list.
   */
  void deleteUnused(Duration grace) {
    Storage storage = folder.storage();
    String prefix = TableFolder.PRIVATE + "/" + Draft.markOf(table) + "unused-";
    long now = System.currentTimeMillis();
    List<String> lists = pathsIn(TableFolder.PRIVATE).filter(it -> it.startsWith(prefix)).toList();
    Set<String> listed = new HashSet<>();
    String newest =
        TableFolder.METADATA + "/" + Folders.nameOf(table.currentSnapshot().manifestListLocation());
    for (String list : lists) {
      if (now - Long.parseLong(list.substring(prefix.length())) < grace.toMillis()
          || Duration.ofNanos(writtenNanos(newest) - writtenNanos(list)).compareTo(grace) < 0) {
        return;
      }
      folder
          .readAll(folder.location() + "/" + list)
          .ifPresent(it -> new String(it, UTF_8).lines().forEach(listed::add));
    }
    Set<String> used = usedNames();
    long last = Draft.stepOf(table);
    Map<Boolean, List<String>> unusedByListed =
        filesOf(it -> it <= last)
            .filter(path -> !used.contains(Folders.nameOf(path)))
            .collect(Collectors.partitioningBy(listed::contains));
    storage.delete(unusedByListed.get(true));
    storage.delete(lists);
    storage.putIfAbsent(prefix + now, String.join("\n", unusedByListed.get(false)).getBytes(UTF_8));
  }

  private long writtenNanos(String path) {
    return folder.storage().status(path).orElseThrow().modifiedNanos();
  }

  private Set<String> usedNames() {
    Set<ManifestFile> manifests = new HashSet<>();
    table.snapshots().forEach(snapshot -> manifests.addAll(snapshot.allManifests(folder)));
    SnapshotFiles contents = SnapshotFiles.read(manifests, table, folder);
    return Stream.of(
            table.snapshots().stream().map(Snapshot::manifestListLocation),
            table.snapshots().stream()
                .map(it -> it.summary().getOrDefault(IcebergSink.DECISION, "")),
            manifests.stream().map(ManifestFile::path),
            contents.deletes().stream().map(DeleteFile::location),
            contents.data().stream().map(DataFile::location),
            contents.data().stream()
                .map(RowFile::of)
                .filter(it -> it.name().startsWith(Draft.MARK))
                .map(it -> it.index().file()))
        .flatMap(locations -> locations.map(Folders::nameOf))
        .collect(Collectors.toSet());
  }

  private Stream<String> filesOf(LongPredicate steps) {
    if (!Draft.allowsDeleting(table)) {
      return Stream.empty();
    }
    Pattern own = Pattern.compile("\\w+/" + Draft.markOf(table) + "(\\d+)-.*");
    return TableFolder.PARTS.stream()
        .flatMap(this::pathsIn)
        .map(own::matcher)
        .filter(path -> path.matches() && steps.test(Long.parseLong(path.group(1))))
        .map(Matcher::group);
  }

  private Stream<String> pathsIn(String part) {
    return folder.storage().list(part).stream().map(name -> part + "/" + name);
  }
}
