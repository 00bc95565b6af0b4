package dev.deltaforge.cli.access;

import static dev.deltaforge.store.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Accepted;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.NewBatch;
import dev.deltaforge.client.Page;
import dev.deltaforge.client.Query;
import dev.deltaforge.client.RecordSelection;
import dev.deltaforge.client.Status;
import dev.deltaforge.engine.export.Export;
import dev.deltaforge.engine.export.Format;
import dev.deltaforge.engine.ingest.BatchFiles;
import dev.deltaforge.engine.ingest.Submission;
import dev.deltaforge.engine.ingest.Submitted;
import dev.deltaforge.engine.quarantine.QuarantineList;
import dev.deltaforge.engine.quarantine.QuarantineRequest;
import dev.deltaforge.engine.report.Explanation;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.report.RunReport;
import dev.deltaforge.engine.report.Verification;
import dev.deltaforge.store.CleanUp;
import dev.deltaforge.store.Retention;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.model.BatchList;
import dev.deltaforge.store.model.RolledBack;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Asks running servers to do the work. */
record ServerTarget(Client client) implements Target {
  @Override
  public Submitted submit(Submission submission, List<String> locations) {
    String input = submission.input().orElseGet(this::onlyInput);
    NewBatch.Kind kind = NewBatch.Kind.valueOf(submission.kind().name());
    NewBatch batch = new NewBatch(input, submission.id(), kind);
    Accepted accepted =
        locations.stream().anyMatch(BatchFiles::isUrl)
            ? client.takeOver(batch, locations)
            : client.submit(batch, BatchFiles.of(locations.stream().map(Path::of).toList()));
    return submitted(accepted);
  }

  @Override
  public Submitted quarantine(QuarantineRequest request) {
    return submitted(client.quarantine(selection(request), request.reason()));
  }

  @Override
  public Submitted release(QuarantineRequest request) {
    RecordSelection records = selection(request);
    return submitted(
        records.keys().isEmpty()
            ? client.releaseAll(records.input(), records.id())
            : client.release(records));
  }

  @Override
  public QuarantineList quarantined(Optional<String> input, int limit) {
    return WIRE.read(client.quarantined(input.orElse(null), limit), QuarantineList.class);
  }

  @Override
  public byte[] quarantinedRecord(Optional<String> input, List<String> key) {
    return WIRE.write(client.quarantinedRecord(input.orElseGet(this::onlyInput), key));
  }

  @Override
  public RunReport run(Mode mode, Progress progress) {
    return ProgressPoller.during(
        () -> WIRE.read(client.run(mode.toString()), RunReport.class),
        () -> Optional.ofNullable(underWay().running()),
        progress);
  }

  @Override
  public void tidy(Retention retention) {}

  @Override
  public Status status() {
    return client.status();
  }

  @Override
  public UnderWay underWay() {
    return WIRE.read(client.activity(), UnderWay.class);
  }

  @Override
  public JsonNode history(int limit) {
    return client.history(limit);
  }

  @Override
  public Page rows(Query query) {
    return client.rows(query);
  }

  @Override
  public void changes(String table, long from, long to, OutputStream out) throws IOException {
    try (InputStream lines = client.changes(table, from, to)) {
      lines.transferTo(out);
    }
  }

  @Override
  public Export export(long version, List<String> tables, Format format, String out) {
    return out.contains("://")
        ? WIRE.read(client.export(version, tables, format.toString(), out), Export.class)
        : new Download(client, version, format, Download.Source.TABLES).to(out, tables);
  }

  @Override
  public Export exportInputs(long version, List<String> inputs, String out) {
    return out.contains("://")
        ? WIRE.read(client.exportInputs(version, inputs, out), Export.class)
        : new Download(client, version, Format.JSONL, Download.Source.INPUTS).to(out, inputs);
  }

  @Override
  public BatchList batches(long before, int limit) {
    return client.batches(before, limit);
  }

  @Override
  public RolledBack rollBack(String id, long toVersion, boolean confirmed) {
    return client.rollBack(id, toVersion, confirmed);
  }

  @Override
  public Verification verify(long version, Progress progress) {
    return ProgressPoller.during(
        () -> WIRE.read(client.verify(version), Verification.class),
        () -> underWay().verificationOf(version),
        progress);
  }

  @Override
  public List<String> cancel() {
    return client.cancel();
  }

  @Override
  public JsonNode deployments() {
    return client.deployments();
  }

  @Override
  public boolean cancelDeployment() {
    return client.cancelDeployment();
  }

  @Override
  public Explanation explain() {
    return WIRE.read(client.explain(), Explanation.class);
  }

  @Override
  public void pin(long version, Duration lease) {
    client.pin(version, lease);
  }

  @Override
  public CleanUp clean(int keepVersions, Optional<Duration> age) {
    return WIRE.read(
        age.isPresent() ? client.clean(keepVersions, age.get()) : client.clean(keepVersions),
        CleanUp.class);
  }

  @Override
  public void close() {}

  private RecordSelection selection(QuarantineRequest request) {
    return new RecordSelection(
        request.input().orElseGet(this::onlyInput),
        request.id(),
        request.keys(),
        request.fingerprint().orElse(null));
  }

  private static Submitted submitted(Accepted accepted) {
    return new Submitted(
        accepted.inputVersion(),
        accepted.duplicate(),
        accepted.skipped(),
        accepted.otherUrlRevisits());
  }

  private String onlyInput() {
    List<String> inputs = client.inputs();
    if (inputs.size() != 1) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "The job has several inputs. Name one with --input: " + String.join(", ", inputs) + ".");
    }
    return inputs.get(0);
  }
}
