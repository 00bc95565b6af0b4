package dev.deltaforge.engine;

import dev.deltaforge.engine.merge.Merger;
import dev.deltaforge.engine.state.Destination;
import dev.deltaforge.engine.state.StateEdit;
import dev.deltaforge.store.Draft;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;

/** A version in the making: the place for its files, and the state that its run starts from. */
final class NextVersion implements AutoCloseable {
  private final Version base;
  private final Draft draft;
  private State state;
  private boolean merged;

  NextVersion(Store store, Version base) {
    this.base = base;
    this.state = store.state(base.number());
    this.draft = store.draft(base);
  }

  State state() {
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

  /** Forgets the derived sets, which a full run neither reads nor need merge. */
  void keepInputOnly() {
    state = StateEdit.inputOf(state);
  }

  /** Does this version's share of merging, unless that is done. */
  void merge(Merger merger) {
    if (!merged) {
      state = merger.merge(state, base.report().path("bytes_written").asLong(), destination());
      merged = true;
    }
  }

  void commit(Version version, State next) {
    draft.commit(version, next);
  }

  @Override
  public void close() {
    draft.close();
  }
}
