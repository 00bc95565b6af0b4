package dev.deltaforge.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The report of one run.
 *
 * @param versionId the version's id; null in the report that the version itself holds
 * @param changedRecords input records that really came, went or changed
 * @param records input records after the run
 * @param quarantinedRecords input records that are quarantined after the run, and not counted in
 *     {@code records}
 * @param cpuS the processor time of the tasks that counted, without compaction
 * @param files how many files those tasks made
 * @param segments how many segments the version names
 * @param machines those that were slow or excluded during the run
 * @param requests what the run's processes asked of an object store until its commit; otherwise
 *     null
 */
@JsonNaming(SnakeCaseStrategy.class)
public record RunReport(
    long version,
    @JsonInclude(JsonInclude.Include.NON_NULL) String versionId,
    long inputVersion,
    Mode mode,
    String reason,
    long changedRecords,
    long records,
    long quarantinedRecords,
    double wallS,
    double cpuS,
    TaskCounts tasks,
    long bytesRead,
    long bytesWritten,
    long files,
    long segments,
    List<StageReport> stages,
    Machines machines,
    @JsonInclude(JsonInclude.Include.NON_NULL) StorageRequests requests) {

  /** The reports that release 0.1 stored name no machines. */
  public RunReport {
    machines = Objects.requireNonNullElse(machines, Machines.NONE);
  }

  /** Returns the report of a run that found nothing to do, with the totals of the version's own. */
  public static RunReport none(long version, long inputVersion, JsonNode ofVersion) {
    return new RunReport(
        version,
        null,
        inputVersion,
        Mode.NONE,
        "no batch is pending",
        0,
        ofVersion.path("records").asLong(),
        ofVersion.path("quarantined_records").asLong(),
        0,
        0,
        TaskCounts.NONE,
        0,
        0,
        0,
        ofVersion.path("segments").asLong(),
        List.of(),
        Machines.NONE,
        null);
  }

  /** Returns this report with the id of its version. */
  public RunReport withVersionId(String id) {
    return new RunReport(
        version,
        id,
        inputVersion,
        mode,
        reason,
        changedRecords,
        records,
        quarantinedRecords,
        wallS,
        cpuS,
        tasks,
        bytesRead,
        bytesWritten,
        files,
        segments,
        stages,
        machines,
        requests);
  }

  /** Returns the report of this run and of one that followed it, as of the later one's version. */
  public RunReport followedBy(RunReport later) {
    if (mode == Mode.NONE) {
      return later;
    }
    RunReport last = later.mode == Mode.NONE ? this : later;
    RunReport telling = mode == Mode.FULL ? this : last;
    return new RunReport(
        later.version,
        later.versionId,
        later.inputVersion,
        telling.mode,
        telling.reason,
        changedRecords + later.changedRecords,
        last.records,
        last.quarantinedRecords,
        seconds(Math.round((wallS + later.wallS) * 1e9)),
        seconds(Math.round((cpuS + later.cpuS) * 1e9)),
        tasks.plus(later.tasks),
        bytesRead + later.bytesRead,
        bytesWritten + later.bytesWritten,
        files + later.files,
        last.segments,
        last.stages,
        last.machines,
        Stream.of(requests, later.requests)
            .filter(Objects::nonNull)
            .reduce(StorageRequests::plus)
            .orElse(null));
  }

  /** One stage, whose tasks' times are by the wall clock. */
  @JsonNaming(SnakeCaseStrategy.class)
  public record StageReport(
      String name,
      double wallS,
      double cpuS,
      int tasks,
      double medianTaskS,
      double slowestTaskS,
      List<StepReport> steps) {
    /** Summarizes a stage of at least one task. */
    public static StageReport of(
        String name, long wallNanos, long cpuNanos, LongStream taskNanos, List<StepReport> steps) {
      long[] times = taskNanos.sorted().toArray();
      return new StageReport(
          name,
          seconds(wallNanos),
          seconds(cpuNanos),
          times.length,
          seconds(times[times.length / 2]),
          seconds(times[times.length - 1]),
          steps);
    }

    public StageReport named(String other) {
      return new StageReport(other, wallS, cpuS, tasks, medianTaskS, slowestTaskS, steps);
    }
  }

  /** Converts to seconds, rounded to a tenth of a millisecond. */
  public static double seconds(long nanos) {
    return Math.round(nanos / 1e5) / 1e4;
  }

  /**
   * One operator, over all shards.
   *
   * @param rowsIn the changes that reached it, after they cancelled and combined
   * @param rowsOut the changes that it passed on, before they did
   * @param dearestKey the key whose whole group cost most to read, if it reads whole groups and
   *     that has 10,000 rows. The name is stored in the version log, and so cannot change
   */
  @JsonNaming(SnakeCaseStrategy.class)
  public record StepReport(
      String name,
      String kind,
      long rowsIn,
      long rowsOut,
      double cpuS,
      long bytesWritten,
      String dearestKey,
      long dearestKeyRows) {}
}
