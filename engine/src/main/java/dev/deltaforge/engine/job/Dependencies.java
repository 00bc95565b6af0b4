package dev.deltaforge.engine.job;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What each of a job's modules has used of its bundle to make a state, in any run and on any
 * worker. If another bundle agrees on all of that, the module would execute the same instructions
 * there, and so would make the same state. For one thread.
 */
public final class Dependencies {
  public static final String ZONE_RULES = "the rules for time zones";

  private static final Note<Saved> NOTE = new Note<>("dependencies", Codec.of(Saved.class));
  private static final int MOST_NAMES = 3;

  /** By module and by the key of a {@link LoadRecord}, the hash of what the bundle had. */
  record Saved(Map<String, Map<Integer, Long>> hashes) {}

  private final Map<String, Map<Integer, Long>> hashes = new HashMap<>();

  /** This JVM's, by their keys. */
  private final Map<Integer, Long> zoneRules = new HashMap<>();

  private final JobCode job;
  private BundleIndex index;

  /**
   * Reads what a state depends on, to extend it by a run of the job or to compare it with the job.
   */
  public Dependencies(JobCode job, State state) {
    this.job = job;
    if (job.graph().loader() instanceof JobLoader loader) {
      for (TimeZoneRules rules : TimeZoneRules.values()) {
        zoneRules.put(rules.key(), rules.hashFor(loader.bundle()));
      }
    }
    NOTE.readFrom(state)
        .ifPresent(
            saved -> saved.hashes.forEach((module, own) -> hashes.put(module, new HashMap<>(own))));
  }

  /** The keys that each module has asked for, on their way from tasks to the state. */
  public static final class Report implements Serializable {
    private static final long serialVersionUID = 1;

    /** Each array is sorted. */
    private final HashMap<String, int[]> keys = new HashMap<>();

    /** The hashes of the {@link TimeZoneRules} among them, as each process has those rules. */
    private final HashSet<Long> zoneRules = new HashSet<>();

    /**
     * Returns all that the job has asked for in this process, since any of that may shape a row.
     */
    public static Report of(Graph graph) {
      Report report = new Report();
      if (graph.loader() instanceof JobLoader loader) {
        loader.records().forEach((module, record) -> report.keys.put(module, record.keys()));
        report.keys.values().forEach(Arrays::sort);
        for (TimeZoneRules rules : TimeZoneRules.values()) {
          if (report.keys.values().stream()
              .anyMatch(keys -> Arrays.binarySearch(keys, rules.key()) >= 0)) {
            report.zoneRules.add(rules.hashFor(loader.bundle()));
          }
        }
      }
      return report;
    }

    public void add(Report other) {
      other.keys.forEach((module, more) -> keys.merge(module, more, Report::union));
      zoneRules.addAll(other.zoneRules);
    }

    private static int[] union(int[] known, int[] more) {
      // Every task of a run reports about the same keys, so one pass mostly settles it.
      int found = 0;
      for (int i = 0; i < known.length && found < more.length; i++) {
        found += known[i] == more[found] ? 1 : 0;
      }
      return found == more.length
          ? known
          : IntStream.concat(Arrays.stream(known), Arrays.stream(more))
              .distinct()
              .sorted()
              .toArray();
    }
  }

  /** Adds what a run of the job has asked for. */
  public Dependencies add(Report report) {
    if (!zoneRules.values().containsAll(report.zoneRules)) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          The job uses time zones, and a worker's Java has other rules for them than this process, \
          which has %s. Nothing was published. Give all machines the same release of Java."""
              .formatted(TimeZoneRules.edition()));
    }
    report.keys.forEach(
        (module, keys) -> {
          Map<Integer, Long> own = hashes.computeIfAbsent(module, none -> new HashMap<>());
          for (int key : keys) {
            own.computeIfAbsent(key, this::hashOf);
          }
        });
    return this;
  }

  /** Forgets all modules but these, as their state is about to be made anew. */
  public Dependencies retain(Set<String> modules) {
    hashes.keySet().retainAll(modules);
    return this;
  }

  public State savedIn(State state) {
    return hashes.isEmpty() ? state : NOTE.savedIn(state, new Saved(hashes));
  }

  /** Says how the job differs in what a module has used, as in "the class a.Parser changed". */
  public Optional<String> changeOf(String module) {
    if (hashes.isEmpty() || !(job.graph().loader() instanceof JobLoader)) {
      return Optional.of("the store has no record of what it uses");
    } else if (!hashes.containsKey(module)) {
      return Optional.of("it is new");
    }
    List<Integer> changed =
        hashes.get(module).entrySet().stream()
            .filter(it -> hashOf(it.getKey()) != it.getValue())
            .map(Map.Entry::getKey)
            .toList();
    if (changed.isEmpty()) {
      return Optional.empty();
    }
    List<String> names =
        changed.stream().flatMap(key -> describe(key).stream()).distinct().sorted().toList();
    if (names.isEmpty()) {
      return Optional.of(
          "a class or file that it used is missing, as when a jar is left out, or a folder that it listed has changed");
    }
    int shown = Math.min(MOST_NAMES, names.size());
    return Optional.of(
        String.join(" and ", names.subList(0, shown))
            + (shown < names.size() ? " and %d more".formatted(names.size() - shown) : "")
            + " changed");
  }

  /** Returns whether any module has used rules for time zones that this JVM does not have. */
  public boolean usedOtherZoneRules() {
    return zoneRules.entrySet().stream()
        .anyMatch(
            now ->
                hashes.values().stream()
                    .map(own -> own.get(now.getKey()))
                    .anyMatch(then -> then != null && !then.equals(now.getValue())));
  }

  private long hashOf(int key) {
    return zoneRules.containsKey(key) ? zoneRules.get(key) : index().hashOf(key);
  }

  private Optional<String> describe(int key) {
    return zoneRules.containsKey(key) ? Optional.of(ZONE_RULES) : index().describe(key);
  }

  /** Most runs ask for nothing new, and need no index. */
  private BundleIndex index() {
    if (index == null) {
      JobLoader loader = (JobLoader) job.graph().loader();
      index = new BundleIndex(loader.bundle(), loader.jars());
    }
    return index;
  }
}
