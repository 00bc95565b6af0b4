package dev.deltaforge.server.schedule;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records each run in the log and the meters, with how long its batches waited. Thread-safe. */
final class RunRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RunRecorder.class);

  private final Store store;
  private final Metrics metrics;
  private volatile Duration freshness;

  RunRecorder(Store store, Metrics metrics) {
    this.store = store;
    this.metrics = metrics;
  }

  /** Returns the longest that a batch waited for the last version recorded here. */
  Optional<Duration> lastFreshness() {
    return Optional.ofNullable(freshness);
  }

  void failed(Instant started) {
    metrics.ran("failed", Duration.between(started, Instant.now()));
  }

  /** The version is published, so nothing here may turn the run into a failure. */
  void published(RunReport report, Instant started) {
    Instant now = Instant.now();
    LOG.info(
        "Published version {}: {}, {} changed records, {} s.",
        report.version(),
        report.mode(),
        report.changedRecords(),
        report.wallS());
    metrics.ran(report.mode().toString(), Duration.between(started, now));
    metrics.count("changed.records", report.changedRecords());
    metrics.count("tasks", report.tasks().total());
    metrics.count("tasks.retried", report.tasks().retried());
    metrics.count("tasks.speculated", report.tasks().speculated());
    try {
      long before = store.version(report.version()).inputVersionBefore();
      List<Duration> waits =
          store.batches(before, report.inputVersion()).stream()
              .map(batch -> Duration.between(batch.received(), now))
              .toList();
      waits.forEach(metrics::published);
      waits.stream().max(Duration::compareTo).ifPresent(longest -> freshness = longest);
    } catch (DeltaForgeException e) {
      LOG.warn("The freshness of version {} is not recorded: {}", report.version(), e.getMessage());
    }
  }
}
