package dev.deltaforge.benchmarks.meter;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Measures some processes and their descendants, which must all outlive the measurement. */
public final class Meter {
  /** The unit of times in {@code /proc}, which Linux fixes at a hundredth of a second. */
  private static final double TICK_S = 0.01;

  private static final Duration QUIET_SPELL = Duration.ofMillis(300);
  private static final double QUIET_CORES = 0.06;
  private static final double QUIET_CORES_A_PROCESS = 0.01;
  private static final int MOST_SPELLS = 1000;

  /** A server starts its clean-up this long after a run, unless another run has begun. */
  private static final Duration DELAY_OF_CLEAN_UP = Duration.ofSeconds(1);

  private final Map<ProcessHandle, String> roles;
  private final boolean isContinuous;
  private Totals lastRest;

  public Meter(ProcessHandle root) {
    this(Map.of(root, "all"));
  }

  /** Counts each process's descendants under its own role, unless they are given one. */
  public Meter(Map<ProcessHandle, String> roles) {
    this(roles, false);
  }

  private Meter(Map<ProcessHandle, String> roles, boolean isContinuous) {
    this.roles = Map.copyOf(roles);
    this.isContinuous = isContinuous;
  }

  /**
   * Returns a meter for a server's whole life. Each measurement waits for the clean-up that follows
   * a run, and starts where the one before it ended, so that no background work goes uncounted.
   */
  public Meter continuous() {
    return new Meter(roles, true);
  }

  /** Counts only until {@code work} returns, for processes that never quite come to rest. */
  public Cost during(Runnable work) {
    Totals before = totals();
    long start = System.nanoTime();
    work.run();
    return between(before, totals(), (System.nanoTime() - start) / 1e9);
  }

  /** Times {@code work}, then keeps counting until the processes have come to rest. */
  public Cost measure(Runnable work) {
    return measure(work, () -> {});
  }

  /** Also keeps counting until {@code aftermath}, which is not timed, has returned. */
  public Cost measure(Runnable work, Runnable aftermath) {
    Totals before = isContinuous && lastRest != null ? lastRest : totals();
    long start = System.nanoTime();
    work.run();
    double wallS = (System.nanoTime() - start) / 1e9;
    if (isContinuous && !roles.isEmpty()) {
      Uninterruptibles.sleepUninterruptibly(DELAY_OF_CLEAN_UP);
    }
    aftermath.run();
    lastRest = totalsAtRest();
    return between(before, lastRest, wallS);
  }

  /**
   * Waits until all have come to rest, and returns what each has used since it last did.
   *
   * @param wallsS for each meter, how long its work was waited for
   */
  public static List<Cost> sinceLastRest(List<Meter> meters, double[] wallsS) {
    List<Cost> costs = new ArrayList<>();
    List<Totals> rests = totalsAtRest(meters);
    for (int i = 0; i < meters.size(); i++) {
      costs.add(between(meters.get(i).lastRest, rests.get(i), wallsS[i]));
      meters.get(i).lastRest = rests.get(i);
    }
    return costs;
  }

  private static Cost between(Totals before, Totals after, double wallS) {
    Map<String, Double> byRole = new TreeMap<>();
    after.ticksByRole.forEach(
        (role, ticks) -> byRole.put(role, (ticks - before.ticksByRole.get(role)) * TICK_S));
    return new Cost(
        wallS,
        (after.ticks - before.ticks) * TICK_S,
        after.peakBytes,
        after.readBytes - before.readBytes,
        after.writtenBytes - before.writtenBytes,
        byRole);
  }

  /** Waits out start-up or background work, so that the next measurement has none of it. */
  public void awaitRest() {
    lastRest = totalsAtRest();
  }

  private Totals totalsAtRest() {
    return totalsAtRest(List.of(this)).get(0);
  }

  private static List<Totals> totalsAtRest(List<Meter> meters) {
    List<Totals> last = meters.stream().map(Meter::totals).toList();
    boolean isBusy = last.stream().anyMatch(totals -> totals.processes > 0);
    for (int spell = 0; spell < MOST_SPELLS && isBusy; spell++) {
      LockSupport.parkNanos(QUIET_SPELL.toNanos());
      List<Totals> now = meters.stream().map(Meter::totals).toList();
      isBusy = false;
      for (int i = 0; i < now.size(); i++) {
        long ticks = now.get(i).ticks - last.get(i).ticks;
        double cores = ticks * TICK_S * 1000 / QUIET_SPELL.toMillis();
        isBusy |= cores > QUIET_CORES + QUIET_CORES_A_PROCESS * now.get(i).processes;
      }
      last = now;
    }
    return last;
  }

  private Totals totals() {
    Totals totals = new Totals();
    Set<ProcessHandle> seen = new HashSet<>();
    roles.forEach(
        (root, role) -> {
          long others = totals.ticks;
          Stream.concat(
                  Stream.of(root), root.descendants().filter(child -> !roles.containsKey(child)))
              .filter(seen::add)
              .forEach(totals::add);
          totals.ticksByRole.merge(role, totals.ticks - others, Long::sum);
        });
    return totals;
  }

  /**
   * After the command's name come the state, ten more fields, and four times: user and system, of
   * the process and of the children that it has waited for.
   */
  private static LongStream times(String stat) {
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
    return Stream.of(fields).skip(11).limit(4).mapToLong(Long::parseLong);
  }

  private static final class Totals {
    final Map<String, Long> ticksByRole = new HashMap<>();
    int processes;
    long ticks;
    long peakBytes;
    long readBytes;
    long writtenBytes;

    void add(ProcessHandle process) {
      Path proc = Path.of("/proc", Long.toString(process.pid()));
      try {
        String stat = Files.readString(proc.resolve("stat"));
        List<String> io = Files.readAllLines(proc.resolve("io"));
        List<String> status = Files.readAllLines(proc.resolve("status"));
        ticks += times(stat).sum();
        peakBytes += 1024 * field(status, "VmHWM:");
        readBytes += field(io, "rchar:");
        writtenBytes += field(io, "write_bytes:");
        processes++;
      } catch (IOException e) {
        // A child that has just ended is counted in its parent's times.
        if (process.isAlive()) {
          throw new IllegalStateException("Cannot measure process " + process.pid() + ".", e);
        }
      }
    }

    private static long field(List<String> lines, String name) {
      return lines.stream()
          .filter(line -> line.startsWith(name))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    }
  }
}
