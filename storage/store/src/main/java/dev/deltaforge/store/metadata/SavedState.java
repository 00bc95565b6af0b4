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
  final Items inline;
  private final State state;

  SavedState(List<Manifest> manifests, Items inline) {
    this(manifests, inline, joined(manifests, inline));
  }

  SavedState(List<Manifest> manifests, Items inline, Items all) {
    this.manifests = manifests;
    this.inline = inline;
    state = all.toState(manifests.stream().map(it -> it.file().path()).toList());
  }

  static Items joined(List<Manifest> manifests, Items inline) {
    return Items.joining(
        Stream.concat(manifests.stream().map(Manifest::live), Stream.of(inline)).toList());
  }

  public State state() {
    return state;
  }

  /** Adds a note that it does not have yet. */
  SavedState withNote(String name, byte[] note) {
    Items added = Items.of(new State(Map.of(), Map.of(), Map.of(name, note)));
    Items all = Items.of(state);
    added.lists().forEach(all::put);
    return new SavedState(manifests, Items.joining(List.of(inline, added)), all);
  }

  /** Returns what {@link Manifests#read} takes. */
  public byte[] encode() {
    return StateCodec.encode(inline.toState(List.of()), manifests);
  }
}
