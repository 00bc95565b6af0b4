package dev.deltaforge.server.metrics;

import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerStatus;
import dev.deltaforge.store.metadata.Registry;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The gauges of consumers and connectors, which come and go with them. */
public final class ConsumerGauges {
  private final Consumer<Map<String, ? extends Number>> versions;
  private final Consumer<Map<String, ? extends Number>> seconds;
  private final Consumer<Map<String, ? extends Number>> failing;
  private final Consumer<Map<String, ? extends Number>> paused;
  private final Consumer<Map<String, ? extends Number>> batches;
  private final Consumer<Map<String, ? extends Number>> lastBatch;

  public ConsumerGauges(Metrics metrics) {
    paused = metrics.gauges("connector.paused", "Whether it waits for the operator", "connector");
    batches = metrics.gauges("source.batches", "The batches that a source has made", "source");
    lastBatch =
        metrics.gauges("source.last.batch.timestamp.seconds", "When it made the last", "source");
    versions =
        metrics.gauges(
            "consumer.lag.versions", "Versions that a consumer or a sink lacks", "consumer");
    seconds = metrics.gauges("consumer.lag.seconds", "The age of the oldest of them", "consumer");
    failing = metrics.gauges("connector.failing", "Whether its last try failed", "connector");
  }

  /** Replaces all their values. A lag that reaches back to an expired version is infinite. */
  public void show(List<ConsumerStatus> consumers, List<ConnectorStatus> connectors) {
    versions.accept(
        consumers.stream()
            .collect(Collectors.toMap(ConsumerStatus::name, ConsumerStatus::lagVersions)));
    seconds.accept(
        consumers.stream()
            .collect(
                Collectors.toMap(
                    ConsumerStatus::name,
                    it -> Objects.requireNonNullElse(it.lagS(), Double.POSITIVE_INFINITY))));
    failing.accept(
        connectors.stream()
            .collect(
                Collectors.toMap(
                    it -> Registry.keyOf(it.spec().kind(), it.spec().name()),
                    it -> it.failure() == null ? 0 : 1)));
    paused.accept(
        connectors.stream()
            .collect(
                Collectors.toMap(
                    it -> Registry.keyOf(it.spec().kind(), it.spec().name()),
                    it -> it.paused() ? 1 : 0)));
    List<ConnectorStatus> sources = connectors.stream().filter(it -> it.source() != null).toList();
    batches.accept(
        sources.stream()
            .collect(Collectors.toMap(it -> it.spec().name(), it -> it.source().batches())));
    lastBatch.accept(
        sources.stream()
            .collect(
                Collectors.toMap(it -> it.spec().name(), it -> it.source().at().getEpochSecond())));
  }
}
