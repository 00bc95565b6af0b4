package dev.deltaforge.server.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** One server's meters, all named {@code deltaforge_*}. Thread-safe. */
public final class Metrics {
  private static final Duration[] REQUEST_BUCKETS = millis(1, 3, 10, 30, 100, 300, 1000, 10_000);
  private static final Duration[] RUN_BUCKETS =
      millis(
          50, 100, 200, 500, 1000, 2000, 5000, 15_000, 30_000, 60_000, 120_000, 240_000, 600_000,
          1_800_000, 3_600_000);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  /** Registering is too slow to repeat for every read. */
  private final Map<List<Object>, Timer> requests = new ConcurrentHashMap<>();

  private final Timer freshness;

  public Metrics() {
    registry
        .config()
        .meterFilter(
            new MeterFilter() {
              @Override
              public Meter.Id map(Meter.Id id) {
                return id.withName("deltaforge." + id.getName());
              }
            });
    new JvmMemoryMetrics().bindTo(registry);
    new JvmThreadMetrics().bindTo(registry);
    FunctionCounter.builder("process.cpu.seconds", registry, unused -> cpuSeconds())
        .description("Processor time that this server has used")
        .register(registry);
    freshness =
        timer("freshness", "From a batch's arrival until it was published", RUN_BUCKETS)
            .register(registry);
  }

  public void answered(String method, String route, int status, long nanos) {
    requests
        .computeIfAbsent(
            List.of(method, route, status),
            first ->
                timer("http.requests", "Answered requests", REQUEST_BUCKETS)
                    .tags("method", method, "route", route, "status", Integer.toString(status))
                    .register(registry))
        .record(nanos, TimeUnit.NANOSECONDS);
  }

  /** Records a run, whose outcome is its mode or "failed". */
  public void ran(String outcome, Duration wall) {
    timer("runs", "Runs that this server led", RUN_BUCKETS)
        .tag("outcome", outcome)
        .register(registry)
        .record(wall);
  }

  public void published(Duration sinceArrival) {
    freshness.record(sinceArrival);
  }

  /** Adds to a counter. Labels alternate with their values. */
  public void count(String name, long amount, String... labels) {
    registry.counter(name, labels).increment(amount);
  }

  /** Adds a value that is read at each scrape. Labels alternate with their values. */
  public void gauge(String name, String description, Supplier<Number> value, String... labels) {
    Gauge.builder(name, value).description(description).tags(labels).register(registry);
  }

  /** Adds a gauge with one label, and returns what replaces its values, by that label's. */
  public Consumer<Map<String, ? extends Number>> gauges(
      String name, String description, String label) {
    MultiGauge all = MultiGauge.builder(name).description(description).register(registry);
    return values ->
        all.register(
            values.entrySet().stream()
                .<MultiGauge.Row<?>>map(
                    it -> MultiGauge.Row.of(Tags.of(label, it.getKey()), it.getValue()))
                .toList(),
            true);
  }

  public String scrape() {
    return registry.scrape();
  }

  private static Timer.Builder timer(String name, String description, Duration[] buckets) {
    return Timer.builder(name).description(description).serviceLevelObjectives(buckets);
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  private static Duration[] millis(long... bounds) {
    return LongStream.of(bounds).mapToObj(Duration::ofMillis).toArray(Duration[]::new);
  }
}
