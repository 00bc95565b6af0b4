package dev.deltaforge.iceberg;

import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.LocationProvider;

/**
 * One step's changes to one table. Iceberg's operations commit to it in memory, so that they reach
 * the warehouse together, and are never tried again on top of another process's commit.
 *
 * <p>Each new file's name has the table's id and the step's number, by which {@link Sweeper} knows
 * it.
 */
@SuppressWarnings("serial") // It never leaves its process.
final class Draft implements TableOperations, LocationProvider {
  /** What the names of the sink's files begin with. */
  static final String MARK = "df-";

  private static final String STEP = "deltaforge.step";

  private final TableFolder folder;
  private final long step;
  private volatile TableMetadata metadata;

  Draft(TableMetadata base, TableFolder folder, long step) {
    this.metadata = base;
    this.folder = folder;
    this.step = step;
  }

  /** Returns the step that made a table's current snapshot, or 0 if none did. */
  static long stepOf(TableMetadata table) {
    return summary(table, STEP).map(Long::parseLong).orElse(0L);
  }

  /** Returns the highest step that made any of a table's snapshots, or 0. */
  static long lastStepOf(TableMetadata table) {
    return table.snapshots().stream()
        .mapToLong(it -> Long.parseLong(it.summary().getOrDefault(STEP, "0")))
        .max()
        .orElse(0);
  }

  /** Returns an entry in the summary of a table's current snapshot. */
  static Optional<String> summary(TableMetadata table, String key) {
    return Optional.ofNullable(table.currentSnapshot()).map(it -> it.summary().get(key));
  }

  /** A user or a catalog may forbid expiring a table's snapshots and deleting its files. */
  static boolean allowsDeleting(TableMetadata table) {
    return table.propertyAsBoolean(TableProperties.GC_ENABLED, TableProperties.GC_ENABLED_DEFAULT);
  }

  static String markOf(TableMetadata table) {
    return MARK + table.uuid().substring(0, 8) + "-";
  }

  Table table() {
    return new BaseTable(this, folder.location(), report -> {});
  }

  /** Adds a snapshot that is marked as this step's. */
  void add(SnapshotUpdate<?> snapshot, Map<String, String> summary) {
    summary.forEach(snapshot::set);
    snapshot.set(STEP, Long.toString(step));
    snapshot.commit();
  }

  /** Adds a snapshot without a parent. It needs no earlier file, which may be lost or another's. */
  void replaceRows(Stream<DataFile> files, Map<String, String> summary) {
    var orphan =
        new Draft(
            TableMetadata.buildFrom(metadata).removeRef(SnapshotRef.MAIN_BRANCH).build(),
            folder,
            step);
    AppendFiles append = orphan.table().newFastAppend();
    files.forEach(append::appendFile);
    orphan.add(append, summary);
    edit(it -> it.setBranchSnapshot(orphan.current().currentSnapshot(), SnapshotRef.MAIN_BRANCH));
  }

  /** Forgets all snapshots but the newest ones and those with a tag. Their files stay. */
  void keepOnly(int snapshots) {
    if (!allowsDeleting(metadata)) {
      return;
    }
    table()
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .retainLast(snapshots)
        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
        .commit();
  }

  void edit(UnaryOperator<TableMetadata.Builder> change) {
    commit(metadata, change.apply(TableMetadata.buildFrom(metadata)).build());
  }

  String fileName(String ending) {
    return markOf(metadata) + step + "-" + ending;
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    metadata = next;
  }

  @Override
  public TableFolder io() {
    return folder;
  }

  @Override
  public String metadataFileLocation(String name) {
    return String.join("/", folder.location(), TableFolder.METADATA, fileName(name));
  }

  @Override
  public LocationProvider locationProvider() {
    return this;
  }

  @Override
  public String newDataLocation(String name) {
    return String.join("/", folder.location(), TableFolder.DATA, fileName(name));
  }

  @Override
  public String newDataLocation(PartitionSpec spec, StructLike partition, String name) {
    return newDataLocation(name);
  }
}
