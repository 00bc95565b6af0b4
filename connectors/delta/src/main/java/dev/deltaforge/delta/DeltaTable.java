package dev.deltaforge.delta;

import static dev.deltaforge.errors.Usage.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.connect.lake.LakeColumn;
import dev.deltaforge.connect.lake.LakeTable;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.convert.ParquetCells;
import dev.deltaforge.formats.convert.TableColumns.Naming;
import dev.deltaforge.formats.source.TableFile;
import io.delta.kernel.Snapshot;
import io.delta.kernel.Table;
import io.delta.kernel.data.Row;
import io.delta.kernel.exceptions.KernelException;
import io.delta.kernel.exceptions.TableNotFoundException;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.ScanImpl;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorUtils;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.FileStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Lists a table's versions for one read of a source. A log that was restored from a copy uses its
 * numbers again, so a snapshot's name is its version and a digest of its files.
 */
final class DeltaTable implements LakeTable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final LogEngine engine;
  private final Table table;
  private final Snapshot newest;
  private final DeltaColumns columns;
  private final Named named;
  private List<DataFile> newestFiles;

  /** A snapshot's name, and the file of its commit as that was before the files were listed. */
  record Named(String snapshot, Optional<?> commit) {}

  /** Takes what the last read found, or null, to list no files while that commit is the newest. */
  DeltaTable(LogFiles files, Named known) throws IOException {
    engine = new LogEngine(files);
    table = Table.forPath(engine, LogFiles.ROOT);
    try {
      newest = table.getLatestSnapshot(engine);
    } catch (TableNotFoundException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "There is no Delta table at %s. Nothing was taken.".formatted(files.location()),
          e);
    }
    for (String feature : newest.getProtocol().getReaderFeatures()) {
      require(
          !feature.startsWith("typeWidening") && !feature.startsWith("catalog"),
          "The table has the feature %s, which is not read. Drop that feature.".formatted(feature));
    }
    String mapping = newest.getTableProperties().getOrDefault("delta.columnMapping.mode", "none");
    require(
        !mapping.equalsIgnoreCase("id"),
        "The table's delta.columnMapping.mode is id, and only none and name are read.");
    columns = new DeltaColumns(newest.getSchema(), mapping.equalsIgnoreCase("name"));
    var commit = files.commitOf(newest.getVersion());
    if (known != null
        && versionOf(known.snapshot) == newest.getVersion()
        && commit.isPresent()
        && commit.equals(known.commit)) {
      named = known;
    } else {
      newestFiles = list(newest);
      named = new Named(nameOf(newest.getVersion(), newestFiles), commit);
    }
  }

  Named named() {
    return named;
  }

  @Override
  public String id() {
    return newest.getMetadata().getId();
  }

  @Override
  public String snapshot() {
    return named.snapshot;
  }

  @Override
  public List<LakeColumn> columns() {
    return columns.all();
  }

  @Override
  public Naming naming() {
    return columns.naming();
  }

  @Override
  public Optional<List<DataFile>> filesOf(String name, List<LakeColumn> key) throws IOException {
    if (name.equals(snapshot()) && newestFiles != null) {
      return Optional.of(newestFiles);
    }
    Snapshot wanted;
    try {
      wanted = table.getSnapshotAsOfVersion(engine, versionOf(name));
    } catch (KernelException cleanedUp) {
      return Optional.empty();
    }
    return Optional.of(list(wanted)).filter(it -> nameOf(wanted.getVersion(), it).equals(name));
  }

  private List<DataFile> list(Snapshot version) throws IOException {
    List<DataFile> files = new ArrayList<>();
    var scan = (ScanImpl) version.getScanBuilder().build();
    try (var rows = Utils.intoRows(scan.getScanFiles(engine, /* includeStats= */ true))) {
      while (rows.hasNext()) {
        files.add(new Added(rows.next()));
      }
    }
    return files;
  }

  private static long versionOf(String name) {
    return Long.parseLong(name.substring(0, name.indexOf('/')));
  }

  private static String nameOf(long version, List<DataFile> files) {
    long sum = 0;
    for (DataFile file : files) {
      String name = file.file().name();
      String text = name.substring(name.lastIndexOf('/')) + file.deletes();
      sum += UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
    }
    return version + "/" + Long.toHexString(sum);
  }

  private final class Added implements DataFile {
    private final TableFile file;
    private final long modifiedMillis;
    private final Map<String, String> partition;
    private final Optional<DeletionVectorDescriptor> vector;
    private final String statistics;

    Added(Row row) {
      FileStatus status = InternalScanFileUtils.getAddFileStatus(row);
      file = engine.files().locate(status.getPath(), status.getSize());
      modifiedMillis = status.getModificationTime();
      partition = InternalScanFileUtils.getPartitionValues(row);
      var action = new AddFile(row.getStruct(InternalScanFileUtils.ADD_FILE_ORDINAL));
      vector = action.getDeletionVector();
      statistics = action.getStatsJson().orElse("{}");
    }

    @Override
    public TableFile file() {
      return file;
    }

    @Override
    public boolean isSameAs(DataFile other) {
      return file.equals(other.file()) && modifiedMillis == ((Added) other).modifiedMillis;
    }

    @Override
    public List<String> deletes() {
      return vector.map(DeletionVectorDescriptor::getUniqueId).stream().toList();
    }

    /** The log need not say how many rows a file has. */
    @Override
    public BitSet liveRows() throws IOException {
      BitSet live = new BitSet();
      try (var channel = file.open()) {
        live.set(0, Math.toIntExact(ParquetCells.rowsIn(channel)));
      }
      if (vector.isPresent()) {
        var deleted = DeletionVectorUtils.loadNewDvAndBitmap(engine, LogFiles.ROOT, vector.get());
        for (long position : deleted._2.toArray()) {
          live.clear(Math.toIntExact(position));
        }
      }
      return live;
    }

    @Override
    public boolean isPartitionedBy(int column) {
      return partition.containsKey(columns.physicalName(column));
    }

    @Override
    public String valueIfAbsent(int column) {
      return columns.valueIn(partition, column);
    }

    /** Writers cut the bounds of a text short in different ways, so only numbers count. */
    @Override
    public boolean mayHold(LakeColumn column, Object least, Object greatest) {
      String name = columns.physicalName(column.id());
      JsonNode all;
      try {
        all = JSON.readTree(statistics);
      } catch (IOException e) {
        throw new UncheckedIOException("the statistics of " + file.name() + " cannot be read", e);
      }
      JsonNode min = all.path("minValues").path(name);
      JsonNode max = all.path("maxValues").path(name);
      return !(least instanceof Long from && greatest instanceof Long to)
          || !min.isIntegralNumber()
          || !max.isIntegralNumber()
          || (min.asLong() <= to && from <= max.asLong());
    }
  }
}
