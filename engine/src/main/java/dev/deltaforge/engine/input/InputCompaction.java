package dev.deltaforge.engine.input;

import dev.deltaforge.engine.report.ShardRunner;
import dev.deltaforge.engine.shuffle.Shards;
import dev.deltaforge.engine.state.DeadBytes;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.engine.task.Thresholds;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One round of compacting the bodies of kept records, which the compaction of segments leaves where
 * they are. It empties some blob files, and audits that no record has changed.
 */
public final class InputCompaction {
  private final State state;
  private final List<BlobCompactionJob> jobs;
  private final boolean isOverdue;

  private InputCompaction(State state, List<BlobCompactionJob> jobs, boolean isOverdue) {
    this.isOverdue = isOverdue;
    this.state = state;
    this.jobs = jobs;
  }

  /** Chooses what is worth doing while no batch waits. */
  public static InputCompaction worthwhile(
      State state, CompactionBudget budget, Thresholds thresholds) {
    return new InputCompaction(
        state, BlobCompactionPolicy.choose(state, /* overdue= */ false, budget, thresholds), false);
  }

  /** Chooses what was overdue already in {@code kept}, to be done in the later {@code state}. */
  public static InputCompaction overdue(
      State kept, State state, CompactionBudget budget, Thresholds thresholds) {
    List<BlobCompactionJob> jobs =
        BlobCompactionPolicy.choose(kept, /* overdue= */ true, budget, thresholds);
    return new InputCompaction(state, jobs.stream().map(job -> job.in(state)).toList(), true);
  }

  /** Chooses all bodies. In a dry run, that checks each of them and each file's count. */
  public static InputCompaction ofAll(State state) {
    List<BlobCompactionJob> all = new ArrayList<>();
    state
        .blobs()
        .forEach((set, files) -> all.add(BlobCompactionJob.of(state, set, files, Long.MAX_VALUE)));
    return new InputCompaction(state, all, false);
  }

  public boolean isEmpty() {
    return jobs.isEmpty();
  }

  /** Returns about how many bytes it reads. */
  public long bytes() {
    return jobs.stream().mapToLong(BlobCompactionJob::bytes).sum();
  }

  /** Returns a state with the same records. */
  public State run(ShardRunner runner, Shards shards, Destination destination, long segmentBytes) {
    List<BlobCompactionTask> tasks = tasks(shards, destination, segmentBytes);
    String name = destination.isDryRun() ? "check the blob files" : "compact blob files";
    return tasks.isEmpty() ? state : apply(runner.run(name, shards.count(), tasks).results());
  }

  private List<BlobCompactionTask> tasks(
      Shards shards, Destination destination, long segmentBytes) {
    List<BlobCompactionTask> tasks = new ArrayList<>();
    List<List<BlobCompactionJob>> shares = jobs.stream().map(job -> job.byShard(shards)).toList();
    for (int shard = 0; shard < shards.count(); shard++) {
      List<BlobCompactionJob> own = new ArrayList<>();
      for (List<BlobCompactionJob> ofJob : shares) {
        own.add(ofJob.get(shard));
      }
      own.removeIf(job -> job.partitions().isEmpty());
      if (!own.isEmpty()) {
        tasks.add(new BlobCompactionTask(shard, destination, segmentBytes, own, isOverdue));
      }
    }
    return tasks;
  }

  /**
   * Returns the next state, having checked that it has the same records and no file that it was to
   * empty.
   */
  private State apply(List<BlobCompactionTask.Result> results) {
    StateEdit edit = new StateEdit(state);
    BlobChanges changes = new BlobChanges();
    for (BlobCompactionTask.Result result : results) {
      result.segments().forEach(added -> edit.add(added.set(), List.of(added.segment())));
      changes.add(result.blobs());
    }
    changes.applyTo(edit);
    State next = edit.finish();
    DeadBytes dead = new DeadBytes(state);
    for (BlobCompactionJob job : jobs) {
      check(job, next);
      Set<Long> left = idsOf(next.blobFiles(job.set()).stream().filter(job::isVictim));
      dead.addBlobs(
          job.files().stream().filter(it -> job.isVictim(it) && !left.contains(it.id())).toList());
    }
    return dead.notedIn(next);
  }

  private static Set<Long> idsOf(Stream<BlobFile> files) {
    return files.map(BlobFile::id).collect(Collectors.toSet());
  }

  private void check(BlobCompactionJob job, State next) {
    Set<Long> emptied = idsOf(job.files().stream().filter(job::empties));
    for (BlobFile file : next.blobFiles(job.set())) {
      if (emptied.contains(file.id())) {
        throw BlobChanges.refusal(
            "no record points to %d of the live bodies of %s"
                .formatted(file.live().bodies(), file.file()));
      }
    }
    if (!next.contentDigest(job.set()).equals(state.contentDigest(job.set()))) {
      throw BlobChanges.refusal(
          "%s was %s before its bodies were moved, and is %s after"
              .formatted(job.set(), state.contentDigest(job.set()), next.contentDigest(job.set())));
    }
  }
}
