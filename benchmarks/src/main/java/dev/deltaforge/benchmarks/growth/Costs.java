package dev.deltaforge.benchmarks.growth;

import dev.deltaforge.benchmarks.meter.Cost;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** The costs of a series of like batches. */
record Costs(List<Cost> all) {
  /** Leaves out the first quarter, which warms the JVM up. */
  Costs warm() {
    return new Costs(all.subList(all.size() / 4, all.size()));
  }

  double mean(ToDoubleFunction<Cost> measure) {
    return all.stream().mapToDouble(measure).average().orElseThrow();
  }

  /** By nearest rank. */
  double percentile(int percent, ToDoubleFunction<Cost> measure) {
    double[] sorted = all.stream().mapToDouble(measure).sorted().toArray();
    return sorted[(sorted.length * percent + 99) / 100 - 1];
  }

  /** Compares mean core-seconds, so that merges count in full. */
  Figure against(Costs other, String name, double limit) {
    return Figure.ratio(name, mean(Cost::coreS), other.mean(Cost::coreS), "core-s", limit);
  }
}
