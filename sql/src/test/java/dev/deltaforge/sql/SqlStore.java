package dev.deltaforge.sql;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.formats.export.Exporter;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.lifecycle.deploy.SqlCompiler;
import dev.deltaforge.lifecycle.deploy.SqlJobs;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;

/** A store whose job is SQL, deployed as the command line does it. */
final class SqlStore implements AutoCloseable {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);

  final Path folder;
  private final Store store;
  private final ThreadRunner runner;
  private JobCode job;

  SqlStore(Path parent) throws IOException {
    folder = Files.createTempDirectory(parent, "sql");
    store = Store.create(new LocalStorage(folder.resolve("store")), 4);
    runner = new ThreadRunner(store.storage(), 2);
  }

  Deployer candidate(String sql, Optional<String> pipeline, List<Path> jars) throws IOException {
    Path file = Files.writeString(folder.resolve("job.sql"), sql);
    return Deployer.following(
        store, SqlCompiler.JOB, SqlJobs.compile(file, pipeline, JobSpec.of(jars, Map.of())));
  }

  void deploy(String sql) throws IOException {
    deploy(candidate(sql, Optional.empty(), List.of()));
  }

  void deploy(Deployer candidate) {
    job = candidate.deployTo(store);
  }

  JobCode job() {
    return job;
  }

  BackfillReport preview(Deployer candidate) {
    return candidate.preview(store);
  }

  void submit(String input, String lines) throws IOException {
    submit(input, Files.writeString(folder.resolve("batch.jsonl"), lines));
  }

  void submit(String input, Path file) {
    try (var ingest = new Ingest(store, job, 1)) {
      ingest.submit(
          new Submission(UUID.randomUUID().toString(), Optional.of(input), Submission.Kind.CHANGES),
          List.of(file));
    }
  }

  RunReport run(Mode mode) {
    return Lifecycle.engine(store, runner).run(job, mode);
  }

  /** Returns the newest version's rows by table. */
  Map<String, List<JsonNode>> tables() throws IOException {
    Path out = folder.resolve("export" + store.head().number());
    if (!Files.exists(out)) {
      new Exporter(store, runner, job)
          .export(store.head().number(), List.of(), Format.JSONL, out.toString());
    }
    Map<String, List<JsonNode>> tables = new TreeMap<>();
    for (var table : store.head().tables()) {
      List<JsonNode> rows = new ArrayList<>();
      try (var files = Files.newDirectoryStream(out.resolve(table.name()), "*.jsonl")) {
        for (Path file : files) {
          for (String line : Files.readAllLines(file)) {
            rows.add(JSON.readTree(line));
          }
        }
      }
      tables.put(table.name(), rows);
    }
    return tables;
  }

  List<String> lines(String table) throws IOException {
    return tables().get(table).stream().map(JsonNode::toString).sorted().toList();
  }

  @Override
  public void close() {
    runner.close();
    store.close();
  }
}
