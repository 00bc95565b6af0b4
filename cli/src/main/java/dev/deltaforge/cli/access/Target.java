package dev.deltaforge.cli.access;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Page;
import dev.deltaforge.client.Query;
import dev.deltaforge.client.Status;
import dev.deltaforge.engine.export.Export;
import dev.deltaforge.engine.export.Format;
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
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A store, reached directly or through its servers. Both ways give the same answers. */
public interface Target extends AutoCloseable {
  /** Opens a store's location, or servers' URLs joined by commas. */
  static Target open(String name, Optional<String> sparkUrl) {
    return open(name, sparkUrl, Optional.empty());
  }

  /** As {@link #open(String, Optional)}, with the CPU time that one input record may take. */
  static Target open(String name, Optional<String> sparkUrl, Optional<Duration> recordBudget) {
    if (!name.startsWith("http://") && !name.startsWith("https://")) {
      return new StoreTarget(name, sparkUrl, recordBudget);
    }
    if (recordBudget.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "Servers use their own budget. Give --record-budget to serve.");
    }
    if (sparkUrl.isPresent()) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Servers use their own cluster. Leave out --spark, or name a store.");
    }
    return new ServerTarget(Client.connect(name));
  }

  /** Accepts the files and folders at these paths or URLs as one batch. */
  Submitted submit(Submission submission, List<String> locations);

  Submitted quarantine(QuarantineRequest request);

  /** Releases the records that the request names, or all of its input's if it names none. */
  Submitted release(QuarantineRequest request);

  QuarantineList quarantined(Optional<String> input, int limit);

  /** Returns one quarantined record, as JSON. */
  byte[] quarantinedRecord(Optional<String> input, List<String> key);

  RunReport run(Mode mode, Progress progress);

  /** Cleans up after a run, unless servers see to that. Never fails. */
  void tidy(Retention retention);

  Status status();

  /** Returns the work in progress. Only servers know of any, since a store records none. */
  UnderWay underWay();

  /** Describes the newest versions, newest first, under {@code versions}. */
  JsonNode history(int limit);

  Page rows(Query query);

  /** Writes a line of JSON for each row that went or came. */
  void changes(String table, long from, long to, OutputStream out) throws IOException;

  /** Exports the named tables, or all if none is named. */
  Export export(long version, List<String> tables, Format format, String out);

  /** Exports the records that a version keeps of these inputs, as JSON Lines. */
  Export exportInputs(long version, List<String> inputs, String out);

  /** Describes at most {@code limit} batches numbered below {@code before}, newest first. */
  BatchList batches(long before, int limit);

  /** Accepts a batch that makes all inputs what they were in a kept version. */
  RolledBack rollBack(String id, long toVersion, boolean confirmed);

  Verification verify(long version, Progress progress);

  /** Stops the runs and verifications under way. Returns "run" or "verify" for each. */
  List<String> cancel();

  /** Describes the deployments, newest first, under {@code deployments}. */
  JsonNode deployments();

  /** Ends the deployment that is being built, and returns whether there was one. */
  boolean cancelDeployment();

  Explanation explain();

  void pin(long version, Duration lease);

  CleanUp clean(int keepVersions, Optional<Duration> age);

  @Override
  void close();
}
