package dev.deltaforge.engine.export;

import dev.deltaforge.engine.export.ExportTask.ShardFile;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.sorted.Digest;
import dev.deltaforge.store.sorted.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Exports versions with a runner, all of whose machines must reach the folder. */
public final class Exporter {
  /** About how much larger rows are as they are written than as they are saved. */
  private static final int EXPANSION = 4;

  private final Store store;
  private final Runner runner;
  private final JobCode job;

  /** No code of {@code job} is run, but a runner serves no workflow without one. */
  public Exporter(Store store, Runner runner, JobCode job) {
    this.store = store;
    this.runner = runner;
    this.job = job;
  }

  /**
   * Writes the named tables, or all if none is named, each to a folder within {@code out}. It only
   * reads the store, so a version that the caller has not pinned may expire meanwhile.
   */
  public Export export(long number, List<String> names, Format format, String out) {
    Version version = store.version(number);
    List<String> all = version.tables().stream().map(Table::name).toList();
    List<String> chosen = names.isEmpty() ? all : names.stream().distinct().toList();
    List<Table> tables = chosen.stream().map(version::table).toList();
    try (ExportFolder folder = new ExportFolder(out, number, format, all, chosen)) {
      Staging staging = folder.begin();
      List<ShardFile> files = store.kept().reading(number, () -> write(chosen, staging));
      List<Export.Written> audited = tables.stream().map(table -> audit(table, files)).toList();
      folder.publish(files.stream().map(ShardFile::path).collect(Collectors.toSet()));
      return new Export(number, version.inputVersion(), format, staging.location(), audited);
    }
  }

  private List<ShardFile> write(List<String> tables, Staging staging) {
    State state = store.state(staging.version());
    long bytes =
        tables.stream()
            .flatMap(table -> state.segments(Table.setOf(table)).stream())
            .mapToLong(Segment::bytes)
            .sum();
    int lanes = runner.lanes(bytes * EXPANSION, store.partitions());
    List<ExportTask> tasks = new ArrayList<>();
    for (int lane = 0; lane < lanes; lane++) {
      List<Shard> shards = new ArrayList<>();
      for (String table : tables) {
        shards.add(Shard.of(store, staging.version(), table, lane, lanes));
      }
      tasks.add(new ExportTask(lane, shards, staging));
    }
    try (Workflow workflow = runner.open(job, lanes)) {
      return workflow.run(new Stage<>(0, "export", List.of(), tasks)).stream()
          .flatMap(result -> result.files().stream())
          .toList();
    }
  }

  private static Export.Written audit(Table table, List<ShardFile> files) {
    Digest written =
        files.stream()
            .filter(file -> file.table().equals(table.name()))
            .map(ShardFile::digest)
            .reduce(Digest.EMPTY, Digest::plus);
    if (!written.equals(table.digest())) {
      throw new DeltaForgeException(
          ErrorCode.AUDIT_FAILED,
          "The rows read from table '%s' do not add up to its digest. Nothing was exported. Run verify."
              .formatted(table.name()));
    }
    return new Export.Written(table.name(), written.rows());
  }
}
