package dev.deltaforge.lifecycle.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.scan.Split;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.formats.stream.StreamCompression;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.quarantine.Quarantines;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.log.SavedJson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A store on which jobs are really deployed. Each publishes its input {@code rows} as it is. */
final class ChangingStore implements AutoCloseable {
  private static final String SOURCE =
      """
      public class Mine implements Job {
        %s
        public void define(Pipeline job) {
          job.parameters().integer("deployment");
          var input = Input.of("rows", Row.class, "id")%s;
          job.output("copy", job.input(input), "id");
        }
        static Optional<String> check(Row row) {
          return Optional.of("it is forbidden").filter(x -> row.toString().contains("%s"));
        }
      }""";

  private static final String CHECKED = ".checkingRecords(Mine::check)";

  final Store store;
  final Ingest ingest;
  private final Path folder;
  private final ThreadRunner runner;
  private int deployments;
  private boolean cutsOverAtOnce;
  private boolean changesOrders;
  private List<String> reread = List.of();

  ChangingStore(Path folder) {
    this(folder, Store.create(new LocalStorage(folder.resolve("store")), 4));
  }

  ChangingStore(Path folder, Store store) {
    this.folder = folder;
    this.store = store;
    ingest = Jobs.ingest(store, 2);
    runner = new ThreadRunner(store.storage(), 2);
  }

  /** Says whether each deployment goes live before the next batch. Pending batches stay pending. */
  ChangingStore cuttingOverAtOnce(boolean atOnce) {
    cutsOverAtOnce = atOnce;
    return this;
  }

  /** Lets deployments give the input another function. */
  ChangingStore rereading() {
    reread = List.of("rows");
    return this;
  }

  /** Lets deployments change the order, to make the stores that releases before 0.4 could leave. */
  void changingOrdersAsEarlierReleases() {
    changesOrders = true;
  }

  private void recordOrderIn(String calls, byte[] deployment) {
    ObjectNode record = SavedJson.read(deployment, ObjectNode.class);
    ObjectNode orders = record.putObject("orderFields");
    if (calls.contains("orderedBy")) {
      orders.put("rows", calls.split("\"", -1)[1]);
    }
    store.deploy(SavedJson.write(record));
  }

  /** Deploys a job with these declarations, among which is a record {@code Row} keyed by id. */
  JobCode deploy(String types) {
    return deploy(types, "forbidden");
  }

  /** As the other {@code deploy}. The job's check refuses the records that contain this word. */
  JobCode deploy(String types, String forbidden) {
    return deploy(types, CHECKED, forbidden);
  }

  JobCode deployOrdered(String types, String field) {
    return deploy(types, ".orderedBy(\"" + field + "\")" + CHECKED, "forbidden");
  }

  /** Deploys a job whose input has no check, and is declared with these further calls. */
  JobCode deployUnchecked(String types, String calls) {
    return deploy(types, calls, "forbidden");
  }

  private JobCode deploy(String types, String calls, String forbidden) {
    try {
      String source =
          SOURCE.formatted(types.replace("BigDecimal", "java.math.BigDecimal"), calls, forbidden);
      Path jar = JobJars.build(folder, folder.resolve("mine.jar"), source);
      store.deployment().filter(it -> changesOrders).ifPresent(it -> recordOrderIn(calls, it));
      Map<String, String> parameters = Map.of("deployment", "" + ++deployments);
      JobCode job =
          reread.isEmpty()
              ? Jobs.deploy(store, "Mine", List.of(jar), parameters)
              : Deployer.following(store, "Mine", JobSpec.of(List.of(jar), parameters))
                  .rereading(reread)
                  .deployTo(store);
      if (cutsOverAtOnce && new Deployments(store).seemsToBuild()) {
        build(() -> {});
      }
      return job;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Submits lines, in which single quotes stand for double ones. */
  Submitted submit(String... lines) {
    return submit(Submission.fresh(), lines);
  }

  /** A snapshot is compressed, so the store keeps it as it came, and runs parse it again. */
  Submitted submit(Submission submission, String... lines) {
    boolean plain = submission.kind() == Submission.Kind.CHANGES;
    byte[] bytes = plain ? bytesOf(lines) : Zstd.compress(bytesOf(lines));
    return ingest.submit(
        submission,
        "body",
        plain ? StreamCompression.UNSTATED : StreamCompression.ZSTD,
        new ByteArrayInputStream(bytes));
  }

  void submitCsv(String... rows) {
    ingest.submit(
        Submission.fresh(),
        "rows.csv",
        StreamCompression.UNSTATED,
        new ByteArrayInputStream(bytesOf(rows)));
  }

  static byte[] bytesOf(String... lines) {
    return (String.join("\n", lines) + "\n").replace('\'', '"').getBytes(UTF_8);
  }

  RunReport run() {
    return run(Jobs.current(store), Mode.INCREMENTAL);
  }

  RunReport run(JobCode job, Mode mode) {
    return Lifecycle.engine(store, runner).run(job, mode);
  }

  /**
   * Builds the newest job as a server would, and does {@code meanwhile} once the build has begun.
   */
  RunReport build(Runnable meanwhile) {
    Runner interrupted = new Interrupted(runner, meanwhile);
    return new DeploymentRunner(
            store,
            Lifecycle.engine(store, runner),
            interrupted,
            interrupted,
            store::hasLivingBranch)
        .buildInBackground(Progress.IGNORED)
        .orElseThrow();
  }

  boolean verify(JobCode job) {
    return Lifecycle.engine(store, runner).verify(job, store.head().number()).ok();
  }

  /** Returns the newest version's table, as sorted lines with single quotes. */
  List<String> table() {
    return linesOf(Split.of(store, store.head().number(), "copy", 0, 1));
  }

  /** Returns what {@code export --input} would write. */
  List<String> keptInput() {
    return linesOf(
        Split.ofInput(
            store,
            store.head().number(),
            new Deployments(store).declaring("rows", Jobs.current(store)),
            "rows",
            0,
            1));
  }

  Quarantines quarantines() {
    return new Quarantines(store, Jobs.current(store));
  }

  /** Closes this store, and returns its backup. */
  ChangingStore moveToBackup() throws IOException {
    Path copy = Files.createTempDirectory(folder, "backup");
    store.copyTo(new LocalStorage(copy));
    close();
    ChangingStore restored = new ChangingStore(folder, Store.open(new LocalStorage(copy)));
    restored.deployments = deployments;
    return restored;
  }

  @Override
  public void close() {
    ingest.close();
    runner.close();
    store.close();
  }

  List<String> linesOf(Split split) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    try {
      Exporter.write(split, out, Format.JSONL, store.storage(), table -> split.segments());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toString(UTF_8).replace('"', '\'').lines().sorted().toList();
  }
}
