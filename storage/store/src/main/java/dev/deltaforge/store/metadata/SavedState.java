package dev.deltaforge.store.metadata;

import dev.deltaforge.store.model.State;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A state as the store lays it out. Each of its lists has the live items of its manifests, in their
 * order, and then those that lie inline, in the log's entry.
 */
public final class SavedState {
  final List<Manifest> manifests;
  final StateItems inline;
  private final State state;

  SavedState(List<Manifest> manifests, StateItems inline) {
    this(manifests, inline, joined(manifests, inline));
  }

  SavedState(List<Manifest> manifests, StateItems inline, StateItems all) {
    this.manifests = manifests;
    this.inline = inline;
    state = all.toState(manifests.stream().map(it -> it.file().path()).toList());
  }

  static StateItems joined(List<Manifest> manifests, StateItems inline) {
    return StateItems.joining(
        Stream.concat(manifests.stream().map(Manifest::live), Stream.of(inline)).toList());
  }

  public State state() {
    return state;
  }

  /** Adds a note that it does not have yet. */
  SavedState withNote(String name, byte[] note) {
    StateItems added = StateItems.of(new State(Map.of(), Map.of(), Map.of(name, note)));
    StateItems all = StateItems.of(state);
    added.lists().forEach(all::put);
    return new SavedState(manifests, StateItems.joining(List.of(inline, added)), all);
  }

  /** Returns what {@link Manifests#read} takes. */
  public byte[] encode() {
    return StateCodec.encode(inline.toState(List.of()), manifests);
  }
}
