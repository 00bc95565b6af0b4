package dev.deltaforge.engine;

import dev.deltaforge.engine.merge.Merger;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DamagedFileException;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.Optional;

/**
 * A version in the making: the place for its files, and the state that its run starts from.
 *
 * <p>Until a run claims it, another thread may merge that state, round by round. The run takes the
 * rounds that are finished and abandons the one in progress, whose files nobody will name.
 */
final class NextVersion implements AutoCloseable {
  private final Version base;
  private final Draft draft;
  private State state;
  private Merger merging;
  private DamagedFileException damage;
  private boolean claimed;

  NextVersion(Store store, Version base) {
    this.base = base;
    this.state = store.state(base.number());
    this.draft = store.draft(base);
  }

  synchronized State state() {
    return state;
  }

  Destination destination() {
    return new Destination(draft.inputFolder(), draft.stateFolder());
  }

  boolean follows(Version head) {
    return head.number() == base.number();
  }

  void checkNotOvertaken() {
    draft.checkNotOvertaken();
  }

  /**
   * Merges until it is claimed, or nothing is worth it. Returns the budget that is still needed.
   */
  long merge(Merger merger, long budgetBytes) {
    long left = budgetBytes;
    try {
      Optional<Destination> destination = begin(merger);
      while (destination.isPresent() && left > 0) {
        Optional<Merger.Round> round = merger.worthwhile(state(), left, destination.get());
        if (round.isEmpty()) {
          return 0;
        } else if (!adopt(round.get().state())) {
          break;
        }
        left -= round.get().bytes();
      }
    } catch (RuntimeException e) {
      failed(e);
    }
    return Math.max(0, left);
  }

  /** Ends the merging, without waiting for it. */
  synchronized void claim() {
    claimed = true;
    Optional.ofNullable(merging).ifPresent(Merger::abandon);
  }

  /** Throws the damage that merging came upon, if any, as the run might not read that file. */
  synchronized void checkUndamaged() {
    if (damage != null) {
      throw damage;
    }
  }

  void commit(Version version, State next) {
    draft.commit(version, next);
  }

  @Override
  public void close() {
    draft.close();
  }

  private synchronized Optional<Destination> begin(Merger merger) {
    merging = merger;
    return claimed ? Optional.empty() : Optional.of(destination());
  }

  private synchronized boolean adopt(State merged) {
    state = claimed ? state : merged;
    return !claimed;
  }

  private synchronized void failed(RuntimeException e) {
    if (!claimed) {
      damage = e instanceof DamagedFileException found ? found : damage;
      throw e;
    }
  }
}
