package dev.deltaforge.engine.export;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.export.ExportTask.ShardFile;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.sorted.Digest;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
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
    return export(version, all, wholeTables(number, chosen), format, out);
  }

  /** Reads all of a version's tables, and returns those whose rows do not have their digest. */
  public List<String> tablesThatDiffer(Version version) {
    List<Shard> wholes =
        wholeTables(version.number(), version.tables().stream().map(Table::name).toList());
    VersionAddress address = addressOf(version.number());
    List<ArrayList<Digest>> byLane =
        inLanes("check", wholes, (lane, shards) -> new DigestTask(lane, shards, address));
    List<String> differing = new ArrayList<>();
    for (int i = 0; i < wholes.size(); i++) {
      Digest read = Digest.EMPTY;
      for (List<Digest> lane : byLane) {
        read = read.plus(lane.get(i));
      }
      if (!read.equals(wholes.get(i).table().digest())) {
        differing.add(wholes.get(i).table().name());
      }
    }
    return differing;
  }

  /** Writes the records that a version keeps of these inputs, as lines that a batch may hold. */
  public Export exportInputs(long number, List<String> names, String out) {
    List<String> all = job.graph().inputs().stream().map(Input::name).toList();
    List<Shard> inputs =
        names.stream()
            .distinct()
            .map(name -> Shard.ofInput(store, number, job, name, 0, 1))
            .toList();
    return export(store.version(number), all, inputs, Format.JSONL, out);
  }

  private Export export(
      Version version, List<String> all, List<Shard> wholes, Format format, String out) {
    long number = version.number();
    List<Table> tables = wholes.stream().map(Shard::table).toList();
    List<String> chosen = tables.stream().map(Table::name).toList();
    try (ExportFolder folder = new ExportFolder(out, number, format, all, chosen)) {
      Staging staging = folder.begin();
      List<ShardFile> files = store.kept().reading(number, () -> write(number, wholes, staging));
      List<Export.Written> audited = tables.stream().map(table -> audit(table, files)).toList();
      folder.publish(files.stream().map(ShardFile::path).collect(Collectors.toSet()));
      return new Export(number, version.inputVersion(), format, staging.location(), audited);
    }
  }

  private List<Shard> wholeTables(long number, List<String> names) {
    return names.stream().map(name -> Shard.of(store, number, name, 0, 1)).toList();
  }

  private VersionAddress addressOf(long number) {
    return new VersionAddress(store.storage().location(), number);
  }

  private List<ShardFile> write(long number, List<Shard> wholes, Staging staging) {
    VersionAddress address = addressOf(number);
    return inLanes(
            "export", wholes, (lane, shards) -> new ExportTask(lane, shards, address, staging))
        .stream()
        .flatMap(result -> result.files().stream())
        .toList();
  }

  /** Runs a task for each lane, which is given its share of each of the wholes. */
  private <R extends Serializable> List<R> inLanes(
      String stage, List<Shard> wholes, BiFunction<Integer, List<Shard>, Task<R>> task) {
    long bytes = wholes.stream().mapToLong(Shard::bytes).sum();
    int lanes = runner.lanes(bytes * EXPANSION, store.partitions());
    List<Task<R>> tasks = new ArrayList<>();
    for (int lane = 0; lane < lanes; lane++) {
      List<Shard> shards = new ArrayList<>();
      for (Shard whole : wholes) {
        shards.add(whole.cut(lane, lanes));
      }
      tasks.add(task.apply(lane, shards));
    }
    try (Workflow workflow = runner.open(job, lanes)) {
      return workflow.run(new Stage<>(0, stage, List.of(), tasks));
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
          "The rows read from '%s' do not add up to its digest. Nothing was exported. Run verify."
              .formatted(table.name()));
    }
    return new Export.Written(table.name(), written.rows());
  }
}
