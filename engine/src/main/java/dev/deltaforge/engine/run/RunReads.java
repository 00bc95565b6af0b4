package dev.deltaforge.engine.run;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.WorkerCheck;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.engine.watch.JobRead;
import dev.deltaforge.engine.watch.JobReads;
import dev.deltaforge.engine.watch.SharedCode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Sees to it that all rows of a version are made with one value of each file and setting that the
 * job's code is seen to read.
 *
 * <p>For example, a step loads a model that only the workers have. Each task reports the file's
 * hash, and the state keeps it. The tasks of the next run compare it before they start. If the file
 * was edited, they end the run, which starts again as a full one. If the tasks of a full run
 * disagree, it fails.
 */
public final class RunReads {
  private static final Note<List<Saved>> NOTE = new Note<>("reads", Codec.of(Saved.class).list());

  /** In place of a hash, for a value that has differed between workers and may do so. */
  private static final long VARIES = 0;

  /** Part of the store's format. */
  record Saved(JobRead read, long hash) {}

  /** Ends a run that builds on state. Whoever catches it starts a full run. */
  public static final class Changed extends DeltaForgeException {
    private static final long serialVersionUID = 1;

    private final JobRead read;

    private Changed(JobRead read) {
      super(
          ErrorCode.CANCELLED,
          switch (read.kind()) {
            case TOO_MANY -> "the job reads too many files and settings to compare them";
            case PROGRAM ->
                "a step starts the program %s, and what that reads cannot be compared; start it in a costly map or in define()"
                    .formatted(read.name());
            default -> read + ", which the job reads, changed";
          });
      this.read = read;
    }

    /** Returns what to report if the run was a full one already. */
    public DeltaForgeException inFullRun() {
      return new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          During the run, %s changed, or the workers have different ones. Nothing was published, \
          and the batches stay pending. Give every machine the same, and run again. If define() reads \
          it, and it was edited since the server started, deploy the job again."""
              .formatted(read));
    }
  }

  /**
   * A task's part.
   *
   * @param saved the hashes with which the state was built
   * @param withDefine whether what {@code define} has read counts too
   */
  record Check(Map<JobRead, Long> saved, boolean withDefine, SharedCode shared)
      implements Serializable {
    static final Check NONE = new Check(Map.of(), false, SharedCode.UNKNOWN);

    /** Returns the task's job, loaded afresh if it may have kept an old value. */
    Graph graphFor(TaskContext context) {
      Graph graph = context.graph();
      if (staleIn(graph).isPresent() || isBehind(graph)) {
        graph = context.graph();
      }
      if (graph.loader() instanceof JobClasses job) {
        job.settings().reads().learn(shared);
        saved.forEach(
            (read, hash) -> {
              if (hash != VARIES && !job.settings().reads().has(read, hash)) {
                throw new Changed(read);
              }
            });
      }
      return graph;
    }

    /** Returns all that the job has read, since it may have kept any of it for this task. */
    Map<JobRead, Long> after(Graph graph) {
      Optional<JobRead> stale = staleIn(graph);
      if (stale.isPresent()) {
        throw new Changed(stale.get());
      }
      return graph.loader() instanceof JobClasses job
          ? job.settings().reads().hashes(withDefine)
          : Map.of();
    }

    /** It may have been defined before the edit with which the state was built. */
    private boolean isBehind(Graph graph) {
      if (graph.loader() instanceof JobClasses job
          && saved.entrySet().stream()
              .anyMatch(
                  it ->
                      it.getKey().byDefine()
                          && job.settings().reads().isBehind(it.getKey(), it.getValue()))) {
        job.taint();
        return true;
      }
      return false;
    }

    private static Optional<JobRead> staleIn(Graph graph) {
      if (!(graph.loader() instanceof JobClasses job)) {
        return Optional.empty();
      }
      Optional<JobRead> stale = job.settings().reads().stale();
      stale.ifPresent(read -> job.taint());
      return stale;
    }
  }

  private final Map<JobRead, Long> saved = new HashMap<>();
  private final Map<JobRead, Long> seen = new HashMap<>();
  private final WorkerCheck onWorkers;

  RunReads(State base, WorkerCheck onWorkers) {
    NOTE.readFrom(base).orElse(List.of()).forEach(it -> saved.put(it.read, it.hash));
    this.onWorkers = onWorkers;
  }

  /**
   * Prepares a state for a backfill. That compares all that {@code define} has left, and the files
   * and settings with these names, so they need not cause a full run.
   */
  public static State forBackfill(State state, JobCode job, Set<String> names) {
    List<Saved> all = new ArrayList<>(NOTE.readFrom(state).orElse(List.of()));
    all.removeIf(it -> it.read.byDefine() || names.contains(it.read.name()));
    // The backfill may run no task that would report these.
    if (job.onWorkers().needsReadsOfDefine() && job.graph().loader() instanceof JobClasses own) {
      own.settings()
          .reads()
          .hashes(true)
          .forEach(
              (read, hash) -> {
                if (read.byDefine()) {
                  all.add(new Saved(read, hash));
                }
              });
    }
    return NOTE.savedIn(state, all);
  }

  /** Returns the check for a task. One that starts {@code afresh} builds on no saved rows. */
  Check check(boolean afresh) {
    return new Check(
        afresh ? Map.of() : saved, onWorkers.needsReadsOfDefine(), onWorkers.sharedCode());
  }

  void enter(Map<JobRead, Long> ofTask) {
    ofTask.forEach(
        (read, hash) -> {
          Long other = seen.putIfAbsent(read, hash);
          if (other != null && !other.equals(hash)) {
            if (!read.mayVary()) {
              throw new Changed(read);
            }
            seen.put(read, VARIES);
          }
        });
  }

  State savedIn(State next, boolean afresh) {
    Map<JobRead, Long> all = new HashMap<>(afresh ? Map.of() : saved);
    seen.forEach(
        (read, hash) -> {
          Long before = all.putIfAbsent(read, hash);
          if (before != null && before != VARIES && !before.equals(hash)) {
            throw new Changed(read);
          }
        });
    Optional<JobRead> appeared = JobRead.appearedIn(all);
    if (appeared.isPresent()) {
      Changed changed = new Changed(appeared.get());
      throw afresh ? changed.inFullRun() : changed;
    } else if (all.size() > JobReads.MOST) {
      // Guesses go first, so that they cannot crowd out what a step has looked for.
      all.keySet().removeIf(read -> read.kind() == JobRead.Kind.POSSIBLE_FILE);
    }
    if (all.size() > JobReads.MOST) {
      all.keySet()
          .removeIf(
              read ->
                  read.kind() == JobRead.Kind.ABSENCE || read.kind() == JobRead.Kind.WRITABLE_FILE);
    }
    if (all.isEmpty()) {
      return next;
    } else if (all.size() > JobReads.MOST) {
      return NOTE.savedIn(next, List.of(new Saved(JobRead.TOO_MANY, 1)));
    }
    return NOTE.savedIn(
        next,
        all.entrySet().stream()
            .map(it -> new Saved(it.getKey(), it.getValue()))
            .sorted(
                Comparator.comparing((Saved it) -> it.read.name())
                    .thenComparing(it -> it.read.kind())
                    .thenComparing(it -> it.read.byDefine()))
            .toList());
  }
}
