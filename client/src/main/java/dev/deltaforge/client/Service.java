package dev.deltaforge.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerLimit;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.protocol.Explanation;
import dev.deltaforge.protocol.Export;
import dev.deltaforge.protocol.Format;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.QuarantineList;
import dev.deltaforge.protocol.QuarantineRequest;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.RolledBack;
import dev.deltaforge.protocol.RowLog;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.TableSchema;
import dev.deltaforge.protocol.Verification;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * All that an operator can ask of a store. {@link Client} asks the store's servers, and the
 * server's {@code LocalService} does the work in its own process. Both give the same answers, so a
 * command is written once, against this interface.
 */
public interface Service extends AutoCloseable {
  /** Accepts the files and folders at these paths or URLs as one batch. */
  default Submitted submit(Submission submission, List<String> locations) {
    return submit(JointBatch.of(submission, locations));
  }

  /** Accepts files and folders for any number of inputs as one batch: all of them or none. */
  Submitted submit(JointBatch batch);

  /** Accepts a batch that quarantines records: they count as deleted, but their bodies are kept. */
  Submitted quarantine(QuarantineRequest request);

  /** Accepts a batch that brings back quarantined records. It never replaces a newer record. */
  Submitted release(QuarantineRequest request);

  /** Releases all of an input that is quarantined, or about to be. The request names no record. */
  Submitted releaseAll(QuarantineRequest request);

  /** Lists the quarantined records of one input, or of all. */
  QuarantineList quarantined(Optional<String> input, int limit);

  /** Returns one quarantined record, as JSON. */
  byte[] quarantinedRecord(Optional<String> input, List<String> key);

  /** Publishes all that was accepted so far. */
  RunReport run(Mode mode, Progress progress);

  /** Returns the newest version, how many batches are accepted, and any failure of the last run. */
  Status status();

  /** Returns the work in progress. Only servers know of any, since a store records none. */
  ActiveWork activeWork();

  /**
   * Describes a version: its id, its batches, its tables with their rows and digests, and its run.
   */
  JsonNode version(long number);

  /** Describes the newest versions, newest first, under {@code versions}. */
  JsonNode history(int limit);

  /** Returns one page of rows. {@link Query#following} asks for the next. */
  Page rows(Query query);

  /**
   * Returns the record that a version keeps under a whole key, as a page with one row or none.
   *
   * @param query names an input in place of a table
   */
  Page inputRecord(Query query);

  /**
   * Writes a line of JSON for each row that went or came.
   *
   * @param fromId the id of version {@code from}, as the caller read it; may be null for version 0
   * @return the id of version {@code to}
   */
  default String changes(String table, long from, String fromId, long to, OutputStream out)
      throws IOException {
    return changes(table, List.of(), from, fromId, to, out);
  }

  /** As the other {@code changes}, for the rows under a key or its leading fields. */
  String changes(
      String table, List<String> key, long from, String fromId, long to, OutputStream out)
      throws IOException;

  /**
   * As {@link #changes}, with one upsert or delete for each key. Fails if a key has several rows.
   *
   * @param fields those that a row has besides its key, or none for all
   */
  String upserts(
      String table, List<String> fields, long from, String fromId, long to, OutputStream out)
      throws IOException;

  /**
   * As {@link #changes}, from the live job's rows to those of the deployment that is held, on the
   * same input.
   */
  void candidateChanges(String table, List<String> key, OutputStream out) throws IOException;

  /** Returns the newest changes of the rows under a key, in the versions below {@code before}. */
  RowLog log(String table, List<String> key, long before, int limit);

  /** Describes a table's fields with their types. */
  TableSchema schema(String table, long version);

  /**
   * Exports the named tables, or all if none is named. Whoever does the work writes {@code out}.
   */
  Export export(long version, List<String> tables, Format format, String out);

  /** Exports the records that a version keeps of these inputs, as JSON Lines. */
  Export exportInputs(long version, List<String> inputs, String out);

  /** Describes at most {@code limit} batches numbered below {@code before}, newest first. */
  BatchList batches(long before, int limit);

  /**
   * Returns a page, counted from 0, of the URLs that a batch left to fetch again. An empty one ends
   * them.
   */
  Refetch refetch(String batchId, int page);

  /**
   * Accepts a batch that makes all inputs what they were in a kept version. The next run publishes
   * it. However often it is sent under one id, it is accepted at most once.
   *
   * @param confirmed whether it may undo pending batches, which no version holds, or remove more
   *     than half of an input
   */
  RolledBack rollBack(String id, long toVersion, boolean confirmed);

  /**
   * Lets the next run publish what a failed check holds, and no more. It is safe to repeat.
   *
   * @param hold the id of one of {@link Status#holds}
   */
  Hold approve(String hold);

  /** Recomputes a version from its input, and compares. */
  Verification verify(long version, Progress progress);

  /** Stops the runs and verifications under way. Returns "run" or "verify" for each. */
  List<String> cancel();

  /** Describes the deployments, newest first, under {@code deployments}. */
  JsonNode deployments();

  /** Ends the deployment that is being built, and returns whether there was one. */
  boolean cancelDeployment();

  /** Describes the job's steps, the rules that planned them, its hot keys, and the next run. */
  Explanation explain();

  /** Keeps a version from clean-up for {@code lease}. To keep it longer, pin it again. */
  void pin(long version, Duration lease);

  /**
   * Expires all but the newest versions and the pinned. The arguments hold for this call only.
   *
   * @param keepVersions so many of the newest stay. Without it, the servers' {@code --keep} applies
   * @param age younger versions stay too. Without it, the servers' {@code --keep-for} applies
   */
  CleanUp clean(OptionalInt keepVersions, Optional<Duration> age);

  /** As {@link #clean(OptionalInt, Optional)}, with a number of versions. */
  default CleanUp clean(int keepVersions, Optional<Duration> age) {
    return clean(OptionalInt.of(keepVersions), age);
  }

  /**
   * Adds a source or a sink, which the servers then keep going. To add the same again is harmless.
   *
   * @param limit how far a sink may lag before it must load all rows again; null for the default
   */
  ConnectorStatus addConnector(ConnectorSpec spec, ConsumerLimit limit);

  /** Describes the sources or the sinks, in the order of their names. */
  List<ConnectorStatus> connectors(ConnectorSpec.Kind kind);

  /** Forgets a connector, and returns whether there was one. The other system is left as it is. */
  boolean removeConnector(ConnectorSpec.Kind kind, String name);

  /**
   * Returns once a connector has caught up.
   *
   * @param choice how it goes on. A sink knows only {@code NONE} and {@code RELOAD}
   */
  default ConnectorStatus syncConnector(ConnectorSpec.Kind kind, String name, Resume choice) {
    return syncConnector(kind, name, SyncRequest.of(choice));
  }

  /** As the other {@code syncConnector}, with what a source's replay or reload has asked for. */
  ConnectorStatus syncConnector(ConnectorSpec.Kind kind, String name, SyncRequest request);

  /** Describes the named consumers, those of sinks too. */
  List<ConsumerStatus> consumers();

  /**
   * Records the version that a consumer has, so that the store keeps the changes after it.
   *
   * @param versionId may be null for version 0
   * @param limit null for the one that it has, or else the default
   */
  ConsumerStatus saveConsumer(String name, long version, String versionId, ConsumerLimit limit);

  /** Forgets a consumer, and returns whether there was one. */
  boolean removeConsumer(String name);

  @Override
  void close();
}
