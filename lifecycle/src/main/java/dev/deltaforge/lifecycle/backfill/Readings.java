package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobCopy;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.codehash.ExternalRead;
import dev.deltaforge.lifecycle.codehash.ExternalRead.Hashes;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The values that one loaded job had when each was first asked for, which is before a run's tasks
 * can fill its caches. Thread-safe.
 */
final class Readings {
  private static final Logger LOG = LoggerFactory.getLogger(Readings.class);

  /** By the job's class loader. */
  private static final Map<ClassLoader, Readings> KNOWN =
      Collections.synchronizedMap(new WeakHashMap<>());

  /**
   * A value with which a step, and perhaps later ones, were built. Part of the store's format.
   *
   * @param binding whether a run stops if a worker has another, or if it changes during the run
   */
  record Reading(ExternalRead read, Hashes hashes, String step, boolean binding) {
    @Override
    public String toString() {
      return "the %s of step '%s'".formatted(read, step);
    }
  }

  private final Map<ExternalRead, Hashes> first = new HashMap<>();
  private final Set<ExternalRead> changed = new HashSet<>();
  private JobCode standIn;

  private Readings() {}

  static Hashes firstSeen(JobCode job, ExternalRead read) {
    Readings known = of(job);
    synchronized (known) {
      return known.first.computeIfAbsent(read, none -> now(job, read));
    }
  }

  /**
   * Returns those that the job does not have. It may have kept any value that it has read of a file
   * or a setting, so once one of those has changed, it has none.
   */
  static List<Reading> lackedBy(JobCode job, List<Reading> readings) {
    return readings.stream()
        .filter(it -> hasEverChanged(job, it.read) || !it.hashes.holdsFor(firstSeen(job, it.read)))
        .toList();
  }

  private static boolean hasEverChanged(JobCode job, ExternalRead read) {
    if (read.isInJob()) {
      return false;
    }
    boolean differs = !firstSeen(job, read).equals(now(job, read));
    Readings known = of(job);
    synchronized (known) {
      if (differs) {
        known.changed.add(read);
      }
      return known.changed.contains(read);
    }
  }

  /** Returns the copy that has last run in the job's place, or else the job. */
  static JobCode standInFor(JobCode job) {
    Readings known = of(job);
    synchronized (known) {
      return known.standIn == null || JobClasses.areTainted(known.standIn.graph().loader())
          ? job
          : known.standIn;
    }
  }

  /** Loads the job again to run in its place, unless it now declares another plan. */
  static Optional<JobCode> newStandInFor(JobCode job) {
    Optional<JobCode> copy = copyOf(job);
    Readings known = of(job);
    synchronized (known) {
      known.standIn = copy.orElse(known.standIn);
    }
    return copy;
  }

  static Optional<JobCode> copyOf(JobCode job) {
    try {
      return JobCopy.of(job).map(JobCopy::asJob);
    } catch (DeltaForgeException e) {
      LOG.debug("The job cannot be defined a second time.", e);
      return Optional.empty();
    }
  }

  static Hashes now(JobCode job, ExternalRead read) {
    try {
      return read.hash(
          job.className(), job.graph().loader(), step -> Signatures.partsOf(job.graph(), step));
    } catch (ThreadDeath | OutOfMemoryError stopped) {
      throw stopped;
    } catch (ReflectiveOperationException | RuntimeException | Error e) {
      // Reading a static field runs its class's initializer, which can throw anything.
      LOG.debug("The {} cannot be read.", read, e);
      return Hashes.UNKNOWN;
    }
  }

  private static Readings of(JobCode job) {
    return KNOWN.computeIfAbsent(job.graph().loader(), loader -> new Readings());
  }
}
