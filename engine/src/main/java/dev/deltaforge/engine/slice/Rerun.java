package dev.deltaforge.engine.slice;

import dev.deltaforge.engine.cost.CostModel;
import dev.deltaforge.engine.input.MapShare;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.Run;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Branch;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.model.State;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes a state again from its kept input, for the digests alone. That writes nothing if it fits
 * the scratch disks. Otherwise it goes in slices, whose files lie on a branch until it ends.
 *
 * <p>Only the last slice shows the job an input that a version had, so only there can it be blamed.
 */
public record Rerun(Run run, State state) {
  private static final Logger LOG = LoggerFactory.getLogger(Rerun.class);
  private static final ModeChoice FULL = ModeChoice.full("verify");

  /** Returns a state whose new files do not exist. */
  public State compute() {
    if (Start.hasCostlyMaps(run.job()) || run.store().hasEarlierFormat()) {
      // A branch would shut the earlier release out of its store.
      return inOnePiece();
    }
    RunSize size = new RunSize(run.store(), run.runner());
    // A mere estimate is no reason to write to a backup.
    long room = run.store().mayBeUnusedCopy() ? Long.MAX_VALUE : size.bytesForScratch();
    long whole = CostModel.inputBytesIn(state);
    return new SliceSizes(whole, room, size.fits(whole) ? whole : size.bytes(), /* isFull= */ true)
        .search(this::inOnePiece, this::inSlicesOf);
  }

  private State inOnePiece() {
    return run.compute(state, PendingInput.of(List.of()), FULL, Destination.NOWHERE).state();
  }

  private State inSlicesOf(long sliceBytes) {
    long roomForBatches = freeBytes() / 2;
    Branch branch;
    try {
      requireRoom(roomForBatches + state.bytes());
      branch = run.store().scratchBranch();
    } catch (DeltaForgeException e) {
      return withoutWriting(e);
    }
    try (branch) {
      Draft draft = branch.draft(branch.base());
      return inSlicesOf(
          sliceBytes,
          new Destination(draft.inputFolder(), draft.stateFolder()),
          branch,
          roomForBatches);
    } catch (DiskFullException e) {
      return withoutWriting(e);
    }
  }

  private State inSlicesOf(
      long sliceBytes, Destination destination, Branch branch, long roomForBatches) {
    long bytes = CostModel.inputBytesIn(state);
    int count = Math.toIntExact(bytes / sliceBytes + 1);
    List<String> small = SmallInputs.in(state, run.job(), count, sliceBytes);
    State reached = state;
    int length = 1;
    for (int next = 0; next < count; ) {
      var share = new MapShare(next, next + length, count, bytes / count + 1, small);
      requireRoom(roomForBatches + state.bytes() / count * length);
      try {
        reached = adding(share, reached, destination);
        next = share.until();
      } catch (DeltaForgeException e) {
        // A file that went with a lost lease is no damage.
        branch.checkHeld();
        if (share.isLast() || e.code().blame() != ErrorCode.Blame.JOB) {
          throw e;
        }
        LOG.warn("The job fails on a part of its input, so the check takes the rest at once.");
        length = count - next;
      }
    }
    return reached;
  }

  private State adding(MapShare share, State reached, Destination destination) {
    PendingInput pending = PendingInput.of(List.of()).mapping(share);
    return run.compute(reached, pending, share.from() == 0 ? FULL : SlicedRun.LATER, destination)
        .withOverdueCompactions(run.compactor(), reached, destination)
        .state();
  }

  private void requireRoom(long bytes) {
    if (freeBytes() < bytes) {
      throw new DiskFullException("They may take only half of the store's free room.", null);
    }
  }

  private long freeBytes() {
    return run.store().storage().freeBytes().orElse(Long.MAX_VALUE);
  }

  /** The store may be read-only or full, and the work may fit after all. */
  private State withoutWriting(DeltaForgeException cause) {
    LOG.warn("The store cannot hold slices, so the check takes none. {}", cause.getMessage());
    return inOnePiece();
  }
}
