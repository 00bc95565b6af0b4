package dev.deltaforge.benchmarks.compare;

import static dev.deltaforge.benchmarks.compare.Report.format;

import dev.deltaforge.benchmarks.meter.Distribution;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sets the sides against each other, in few characters. A load's cost in a round is the mean of its
 * batches, and each cell has the mean and the range of those over the rounds.
 *
 * @param musts by load, the most that it may cost as a share of the old side's
 */
record Comparison(List<Round> rounds, Map<String, Double> musts) {
  /** The shares that this release promises, where the old side is version 0.1. */
  static final Map<String, Double> SYNTHETIC_MUSTS =
      Map.of("build", 0.8, "tick", 0.7, "day", 0.6, "recrawl", 0.8);

  static final Map<String, Double> WEB_MUSTS =
      Map.of("build", 0.7, "tick", 0.9, "noisy", 0.45, "day", 0.6, "recrawl", 0.9);

  private static final double DISK_MUST = 3;
  private static final int DISK_DAYS = 30;

  /** The default of {@code serve --keep}. */
  private static final int KEPT_VERSIONS = 48;

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    text.append("| core-s | new | old | new / old | must | rerun / new |\n");
    text.append("| --- ".repeat(6)).append("|\n");
    loads().forEach(load -> text.append(row(load)));
    text.append(tails());
    for (Side rerun : List.of(Side.SPARK, Side.DUCKDB)) {
      String mark = cheaperRerun().equals(Optional.of(rerun)) ? ", the cheaper rerun" : "";
      cost(rerun, rerun.toString())
          .ifPresent(cost -> text.append(format("%s: %s core-s%s.%n", rerun, cell(cost), mark)));
    }
    text.append(disk(Side.NEW)).append(disk(Side.OLD));
    return text.append("Rounds, all with equal digests: ")
        .append(
            Stream.of(Side.values())
                .filter(side -> !of(side).isEmpty())
                .map(side -> side + " " + of(side).size())
                .collect(Collectors.joining(", ", "", ".")))
        .toString();
  }

  private Stream<String> loads() {
    return rounds.stream()
        .filter(round -> !round.side().isRerun())
        .flatMap(round -> round.samples().stream().map(Sample::load))
        .distinct();
  }

  private String row(String load) {
    Optional<Distribution> ours = cost(Side.NEW, load);
    Optional<Distribution> old = cost(Side.OLD, load);
    Optional<Double> share = ratio(ours, old);
    Optional<Distribution> rerun = cheaperRerun().flatMap(side -> cost(side, side.toString()));
    return format(
        "| %s | %s | %s | %s | %s | %s |%n",
        load,
        ours.map(Comparison::cell).orElse(""),
        old.map(Comparison::cell).orElse(""),
        share.map(it -> format("%.3f", it)).orElse(""),
        share
            .filter(it -> musts.containsKey(load))
            .map(it -> verdict(it, musts.get(load)))
            .orElse(""),
        ratio(rerun, ours).map(it -> format("%.2f", it)).orElse(""));
  }

  /** Of fewer than a hundred ticks in a round, the 99th percentile is the costliest one. */
  private String tails() {
    ToDoubleFunction<List<Sample>> tail =
        all -> {
          Distribution costs = new Distribution(all, it -> it.cost().coreS());
          return costs.percentile(99) / costs.percentile(50);
        };
    List<String> cells =
        Stream.of(Side.values())
            .flatMap(
                side -> overRounds(side, "tick", tail).map(it -> side + " " + cell(it)).stream())
            .toList();
    return cells.isEmpty() ? "" : "Ticks, p99 / median: " + String.join(", ", cells) + ".\n";
  }

  /** Both sides are held against the old one's fresh build, so that the yardstick stands still. */
  private String disk(Side side) {
    Side yardstick = of(Side.OLD).isEmpty() ? Side.NEW : Side.OLD;
    Optional<Distribution> aged = keptBytes(side, "day");
    if (aged.isEmpty()) {
      return "";
    }
    double times = aged.get().mean() / keptBytes(yardstick, "build").orElseThrow().mean();
    List<String> loads = of(side).get(0).samples().stream().map(Sample::load).toList();
    int days = Collections.frequency(loads, "day");
    boolean allKept = loads.lastIndexOf("day") < KEPT_VERSIONS;
    boolean judged = side != yardstick && allKept && days >= DISK_DAYS;
    return format(
        "Disk, %s: %.2f GB fresh, %.2f after %d days with %s versions kept, %.2f times %s fresh%s.%n",
        side,
        keptBytes(side, "build").orElseThrow().mean() / 1e9,
        aged.get().mean() / 1e9,
        days,
        allKept ? "all" : KEPT_VERSIONS,
        times,
        yardstick,
        judged ? "; must " + verdict(times, DISK_MUST) : "");
  }

  private Optional<Side> cheaperRerun() {
    return Stream.of(Side.SPARK, Side.DUCKDB)
        .filter(side -> !of(side).isEmpty())
        .min(Comparator.comparingDouble(side -> cost(side, side.toString()).orElseThrow().mean()));
  }

  private Optional<Distribution> cost(Side side, String load) {
    return overRounds(side, load, all -> new Distribution(all, it -> it.cost().coreS()).mean());
  }

  private Optional<Distribution> keptBytes(Side side, String load) {
    return overRounds(side, load, all -> all.get(all.size() - 1).keptBytes());
  }

  private Optional<Distribution> overRounds(
      Side side, String load, ToDoubleFunction<List<Sample>> measure) {
    List<List<Sample>> byRound =
        of(side).stream()
            .map(round -> round.samplesOf(load))
            .filter(all -> !all.isEmpty())
            .toList();
    return byRound.isEmpty() ? Optional.empty() : Optional.of(new Distribution(byRound, measure));
  }

  private List<Round> of(Side side) {
    return rounds.stream().filter(round -> round.side() == side).toList();
  }

  private static Optional<Double> ratio(Optional<Distribution> over, Optional<Distribution> under) {
    return over.flatMap(top -> under.map(bottom -> top.mean() / bottom.mean()));
  }

  private static String verdict(double value, double must) {
    return must + (value <= must ? " met" : " MISSED");
  }

  private static String cell(Distribution cost) {
    int decimals = cost.mean() < 1 ? 3 : cost.mean() < 100 ? 2 : 1;
    String number = "%." + decimals + "f";
    return format(
        "# (#-#)".replace("#", number), cost.mean(), cost.percentile(0), cost.percentile(100));
  }
}
