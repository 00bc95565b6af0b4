package dev.deltaforge.iceberg;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.lake.LakeColumn;
import dev.deltaforge.connect.lake.LakeTable;
import dev.deltaforge.formats.convert.TableColumns.Naming;
import dev.deltaforge.formats.source.TableFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.InclusiveMetricsEvaluator;

/** Lists a table's snapshots for one read of a source. Iceberg matches deletes to their files. */
final class SourceTable implements LakeTable {
  private static final String NO_SNAPSHOT = "none";

  private final TableMetadata metadata;
  private final TableFolder folder;
  private final SourceFiles files;
  private final FileOrigins origins;

  /** By a cherry-pick's sequence number, the lesser one of the commit whose files it adds again. */
  private final Map<Long, Long> pickedFrom = new HashMap<>();

  SourceTable(TableMetadata metadata, TableFolder folder) {
    require(
        metadata.uuid() != null,
        "The table has no UUID, so its replacement would go unnoticed. Upgrade it to format 2.");
    require(
        !metadata.properties().containsKey("encryption.key-id"),
        "The table is encrypted, and such tables are not read.");
    this.metadata = metadata;
    this.folder = folder;
    files = new SourceFiles(metadata);
    origins = new FileOrigins(metadata, folder);
    for (Snapshot pick : metadata.snapshots()) {
      Optional.ofNullable(pick.summary())
          .map(it -> it.get(SnapshotSummary.SOURCE_SNAPSHOT_ID_PROP))
          .map(id -> metadata.snapshot(Long.parseLong(id)))
          .filter(it -> it.sequenceNumber() < pick.sequenceNumber())
          .ifPresent(it -> pickedFrom.put(pick.sequenceNumber(), it.sequenceNumber()));
    }
  }

  /** A writer may change the location through a catalog, and so reach other files. */
  @Override
  public String id() {
    return metadata.uuid() + " at " + TableFolder.plain(metadata.location());
  }

  @Override
  public String snapshot() {
    return metadata.currentSnapshot() == null
        ? NO_SNAPSHOT
        : Long.toString(metadata.currentSnapshot().snapshotId());
  }

  @Override
  public List<LakeColumn> columns() {
    return metadata.schema().columns().stream().map(SourceColumns::of).toList();
  }

  @Override
  public Naming naming() {
    return files.naming();
  }

  @Override
  public Optional<List<DataFile>> filesOf(String snapshot, List<LakeColumn> key)
      throws IOException {
    if (snapshot.equals(NO_SNAPSHOT)) {
      return Optional.of(List.of());
    } else if (metadata.snapshot(Long.parseLong(snapshot)) == null) {
      return Optional.empty();
    }
    TableScan scan =
        new BaseTable(new StaticTableOperations(metadata, folder, null), id()).newScan();
    scan =
        snapshot.equals(snapshot())
            ? scan.includeColumnStats(key.stream().map(LakeColumn::name).toList())
            : scan.useSnapshot(Long.parseLong(snapshot));
    List<DataFile> all = new ArrayList<>();
    try (var tasks = scan.planFiles()) {
      for (FileScanTask task : tasks) {
        all.add(new Planned(task, metadata.snapshot(Long.parseLong(snapshot))));
      }
    }
    return Optional.of(all);
  }

  private final class Planned implements DataFile {
    private final FileScanTask task;
    private final Snapshot snapshot;

    Planned(FileScanTask task, Snapshot snapshot) {
      this.snapshot = snapshot;
      this.task = task;
    }

    @Override
    public TableFile file() {
      return files.locate(task.file());
    }

    @Override
    public boolean isSameAs(DataFile other) throws IOException {
      Planned that = (Planned) other;
      var own = task.file();
      var its = that.task.file();
      if (own.fileSizeInBytes() != its.fileSizeInBytes()
          || own.recordCount() != its.recordCount()
          || sequence() != that.sequence()) {
        return false;
      }
      // Format 1 has no sequence numbers.
      return sequence() != 0
          || own.manifestLocation().equals(its.manifestLocation())
          || origins.of(own, snapshot) == origins.of(its, that.snapshot);
    }

    private long sequence() {
      long sequence = task.file().dataSequenceNumber();
      while (pickedFrom.containsKey(sequence)) {
        sequence = pickedFrom.get(sequence);
      }
      return sequence;
    }

    /** One Puffin file may hold many deletion vectors. */
    @Override
    public List<String> deletes() {
      return task.deletes().stream()
          .map(it -> it.location() + "@" + it.contentOffset())
          .sorted()
          .toList();
    }

    @Override
    public BitSet liveRows() throws IOException {
      return files.liveRows(task);
    }

    @Override
    public boolean isPartitionedBy(int column) {
      return task.spec().identitySourceIds().contains(column);
    }

    @Override
    public String valueIfAbsent(int column) {
      return SourceColumns.valueIfAbsent(task, metadata.schema().findField(column));
    }

    @Override
    public boolean mayHold(LakeColumn column, Object least, Object greatest) {
      var range =
          Expressions.and(
              Expressions.greaterThanOrEqual(column.name(), least),
              Expressions.lessThanOrEqual(column.name(), greatest));
      return new InclusiveMetricsEvaluator(metadata.schema(), range).eval(task.file());
    }
  }
}
