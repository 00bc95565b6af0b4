package dev.deltaforge.formats.export;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.InputScan;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.report.ProgressTracker;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.engine.scan.VersionAddress;
import dev.deltaforge.engine.scan.VersionScan;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.export.ExportTask.SplitFile;
import dev.deltaforge.protocol.Export;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Digest;
import dev.deltaforge.zset.SignedSegments;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Exports versions with a runner, all of whose machines must reach the folder. */
public final class Exporter {
  private final Store store;
  private final Runner runner;
  private final JobCode job;
  private final boolean keepsNewer;

  /** No code of {@code job} is run, but a runner serves no workflow without one. */
  public Exporter(Store store, Runner runner, JobCode job) {
    this(store, runner, job, false);
  }

  /**
   * Returns one that never replaces an export of a later version. A server needs that, since it may
   * wake up to a request that was given up long ago.
   */
  public Exporter keepingNewer() {
    return new Exporter(store, runner, job, true);
  }

  private Exporter(Store store, Runner runner, JobCode job, boolean keepsNewer) {
    this.keepsNewer = keepsNewer;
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
    return export(version, "table", all, scanOf(number).tables(chosen), Set.of(), format, out);
  }

  /** Writes the records that a version keeps of these inputs, as lines that a batch may hold. */
  public Export exportInputs(long number, List<String> names, String out) {
    return exportInputs(number, names, name -> job, out);
  }

  /** As the other {@code exportInputs}, given a job that declares each input. */
  public Export exportInputs(
      long number, List<String> names, Function<String, JobCode> jobs, String out) {
    List<String> all =
        Stream.concat(job.graph().inputs().stream().map(Input::name), names.stream())
            .distinct()
            .toList();
    List<Split> inputs =
        names.stream()
            .distinct()
            .map(name -> Split.ofInput(store, number, jobs.apply(name), name, 0, 1))
            .toList();
    State state = store.state(number);
    Set<String> partial =
        names.stream()
            .filter(name -> state.digest(SetNames.quarantined(name)).rows() > 0)
            .collect(Collectors.toSet());
    Version version = store.version(number);
    return store
        .damagedBodies()
        .noting(() -> export(version, "input", all, inputs, partial, Format.JSONL, out));
  }

  /**
   * Writes one file's bytes, and returns the digest of its rows. If this throws, the bytes so far
   * are only some of them, and whoever reads them must be told.
   *
   * @param tables as for {@link Split#read}
   */
  public static Digest write(
      Split split,
      OutputStream out,
      Format format,
      FileIO files,
      Function<String, SignedSegments> tables)
      throws IOException {
    try (RowSink sink = sinkFor(split, out, format, files)) {
      Digest written = split.read(sink, files, tables);
      sink.finish();
      return written;
    }
  }

  private static RowSink sinkFor(Split split, OutputStream out, Format format, FileIO files)
      throws IOException {
    Optional<InputScan.KeptOrder> order =
        Optional.ofNullable(split.input()).flatMap(InputScan::order);
    if (format != Format.JSONL) {
      List<String> declared = split.table().shape().names();
      return order.filter(it -> !it.isOfArchives() && !declared.contains(it.field())).isPresent()
          ? new OrderedParquetSink(split.table(), order.get(), files, out)
          : new ParquetSink(split.table(), out);
    }
    return order.isPresent()
        ? new OrderedLinesSink(split, order.get(), files, out)
        : new JsonLinesSink(split.table(), out);
  }

  private Export export(
      Version version,
      String kind,
      List<String> all,
      List<Split> wholeTables,
      Set<String> partial,
      Format format,
      String out) {
    long number = version.number();
    List<Table> tables = wholeTables.stream().map(Split::table).toList();
    List<String> chosen = tables.stream().map(Table::name).toList();
    var origin = new ExportOrigin(number, version.id(), kind);
    try (ExportTarget folder = targetAt(Storage.ofFiles(out), origin, format, all, chosen)) {
      Staging staging = folder.begin().withPartial(partial);
      List<SplitFile> files =
          store.kept().reading(number, () -> writeFiles(number, wholeTables, staging));
      List<Export.Written> audited = tables.stream().map(table -> audit(table, files)).toList();
      folder.publish(files.stream().map(SplitFile::path).collect(Collectors.toSet()));
      return new Export(
          number, version.id(), version.inputVersion(), format, staging.location(), audited);
    }
  }

  private ExportTarget targetAt(
      Storage storage, ExportOrigin origin, Format format, List<String> all, List<String> chosen) {
    if (storage.folders().isEmpty()) {
      return new ExportPrefix(storage, origin, format, chosen);
    }
    ExportFolder folder = new ExportFolder(storage, origin, format, all, chosen);
    if (keepsNewer) {
      folder.keepNewer();
    }
    return folder;
  }

  private VersionScan scanOf(long number) {
    return new VersionScan(store, number, runner, job, ProgressTracker.unwatched());
  }

  private List<SplitFile> writeFiles(long number, List<Split> wholeTables, Staging staging) {
    VersionScan scan = scanOf(number);
    VersionAddress at = scan.address();
    List<ExportTask.Result> results =
        scan.read(
            "export", wholeTables, (shard, splits) -> new ExportTask(shard, splits, at, staging));
    return results.stream().flatMap(result -> result.files().stream()).toList();
  }

  private static Export.Written audit(Table table, List<SplitFile> files) {
    Digest written =
        files.stream()
            .filter(file -> file.table().equals(table.name()))
            .map(SplitFile::digest)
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
