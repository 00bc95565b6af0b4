package dev.deltaforge.iceberg;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.io.OutputFileFactory;

/** Turns one table's part of a decision into a tagged snapshot, and removes the oldest tags. */
record SnapshotWriter(Draft draft, Decision decision, Decision.Part part) {
  /** In a snapshot's summary. */
  static final String VERSION = "deltaforge.version";

  static final String VERSION_ID = "deltaforge.version-id";

  static String tagOf(long version) {
    return "v" + version;
  }

  /** Returns whether a user has made a tag or a branch of this name. */
  static boolean isForeign(TableMetadata table, String name) {
    SnapshotRef ref = table.ref(name);
    return ref != null
        && !(ref.isTag()
            && name.equals("v" + table.snapshot(ref.snapshotId()).summary().get(VERSION)));
  }

  void write(int versionsKept) throws IOException {
    if (part.shape() == null) {
      draft.replaceRows(Stream.empty(), Map.of());
      keepTags(decision.sameHistory() ? versionsKept : 0);
      return;
    }
    Map<String, String> summary =
        Map.of(VERSION, Long.toString(decision.version()), VERSION_ID, decision.versionId());
    if (part.replaces()) {
      if (!Schemas.fits(part.shape(), draft.current())) {
        changeSchema(Schemas.next(part.shape(), draft.current()));
      }
      draft.replaceRows(added(), summary);
    } else {
      changeRows(summary);
    }
    SnapshotRef tag =
        SnapshotRef.tagBuilder(draft.current().currentSnapshot().snapshotId()).build();
    String name = tagOf(decision.version());
    int newTags = 0;
    if (!isForeign(draft.current(), name)) {
      draft.edit(it -> it.setRef(name, tag));
      newTags++;
    }
    keepTags(decision.sameHistory() ? versionsKept : newTags);
  }

  /** A user's sort order or partitioning, which the sink never follows, goes with its column. */
  private void changeSchema(Schema schema) {
    TableMetadata table = draft.current();
    if (table.sortOrder().fields().stream()
        .anyMatch(it -> schema.findField(it.sourceId()) == null)) {
      draft.edit(it -> it.setDefaultSortOrder(SortOrder.unsorted()));
    }
    if (table.spec().fields().stream().anyMatch(it -> schema.findField(it.sourceId()) == null)) {
      draft.edit(it -> it.setDefaultPartitionSpec(PartitionSpec.unpartitioned()));
    }
    int lastId = Math.max(schema.highestFieldId(), table.lastColumnId());
    draft.edit(it -> it.setCurrentSchema(schema, lastId));
  }

  private void changeRows(Map<String, String> summary) throws IOException {
    Set<LiveFile> earlier = earlierFiles();
    List<LiveFile> staying = new ArrayList<>(earlier);
    added().forEach(file -> staying.add(new LiveFile(file, null, draft.io())));
    staying.removeIf(file -> file.liveRows() == 0);
    List<List<LiveFile>> groups = Compaction.choose(staying, part.keys());
    groups.forEach(staying::removeAll);

    RowDelta delta =
        draft
            .table()
            .newRowDelta()
            .validateFromSnapshot(draft.current().currentSnapshot().snapshotId());
    for (List<RowFile> files :
        ParallelMap.map(groups, group -> Compaction.rewrite(group, draft, part.shape()))) {
      files.forEach(file -> delta.addRows(file.describe(draft.io())));
    }
    Set<LiveFile> going = new HashSet<>(earlier);
    for (LiveFile file : staying) {
      if (!going.remove(file)) {
        delta.addRows(file.data);
      }
    }
    for (LiveFile file : going) {
      delta.removeRows(file.data);
      Optional.ofNullable(file.vector).ifPresent(delta::removeDeletes);
    }
    writeVectors(staying, delta);
    draft.add(delta, summary);
  }

  /** Returns the table's files, with this step's deletes noted in them. */
  private Set<LiveFile> earlierFiles() throws IOException {
    SnapshotFiles contents = SnapshotFiles.of(draft.current(), draft.io());
    Map<String, DeleteFile> vectors = new HashMap<>();
    contents.deletes().forEach(it -> vectors.put(it.referencedDataFile(), it));
    Map<String, LiveFile> files = new HashMap<>();
    for (DataFile file : contents.data()) {
      files.put(
          RowFile.of(file).name(), new LiveFile(file, vectors.get(file.location()), draft.io()));
    }
    for (Change change : part.changes()) {
      for (var deleted : change.deleted().entrySet()) {
        LiveFile file = files.get(deleted.getKey());
        Change.unpack(deleted.getValue()).stream().forEach(file::delete);
      }
    }
    return Set.copyOf(files.values());
  }

  private void writeVectors(List<LiveFile> files, RowDelta delta) throws IOException {
    PartitionSpec whole = PartitionSpec.unpartitioned();
    var vectors =
        new BaseDVFileWriter(
            OutputFileFactory.builderFor(draft.table(), 0, 0).format(FileFormat.PUFFIN).build(),
            path -> null);
    try (vectors) {
      for (LiveFile file : files) {
        String path = file.data.location();
        if (file.vector != null && !file.newlyDeleted.isEmpty()) {
          vectors.delete(path, file.deletedEarlier(), whole, null);
          delta.removeDeletes(file.vector);
        }
        file.newlyDeleted.stream().forEach(position -> vectors.delete(path, position, whole, null));
      }
    }
    vectors.result().deleteFiles().forEach(delta::addDeletes);
  }

  private Stream<DataFile> added() {
    return part.changes().stream()
        .flatMap(change -> change.added().stream())
        .map(file -> file.describe(draft.io()));
  }

  /**
   * Removes all but the newest of the sink's tags, and those with a {@linkplain Schemas#replacedAt
   * replaced column}. Those that users have made stay.
   */
  private void keepTags(int count) {
    TableMetadata table = draft.current();
    Function<String, Snapshot> snapshotOf = tag -> table.snapshot(table.ref(tag).snapshotId());
    List<String> own =
        table.refs().keySet().stream()
            .filter(tag -> !isForeign(table, tag))
            .sorted(Comparator.comparingLong(tag -> -snapshotOf.apply(tag).sequenceNumber()))
            .toList();
    for (int i = 0; i < own.size(); i++) {
      String tag = own.get(i);
      if (i >= count || Schemas.replacedAt(tag, table, table.schema()).isPresent()) {
        draft.edit(it -> it.removeRef(tag));
      }
    }
  }
}
