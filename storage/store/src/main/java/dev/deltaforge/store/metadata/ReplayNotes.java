package dev.deltaforge.store.metadata;

import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A copy of those notes of the versions that say what batches did. It is part of the {@link
 * RetentionState}, since a replay needs them even if the versions are lost.
 *
 * @param changes oldest first. Each holds until the next
 */
public record ReplayNotes(List<Change> changes) {
  /** Starts the names of the lasting notes that are copied. */
  public static final String PREFIX = "replay/";

  static final ReplayNotes NONE = new ReplayNotes(List.of());

  /** The notes of a version, in Base64. */
  public record Change(long version, long inputVersion, Map<String, String> notes) {
    /** Returns a state that has only these notes. */
    public State state() {
      Map<String, byte[]> bytes = new TreeMap<>();
      notes.forEach((name, text) -> bytes.put(name, Base64.getDecoder().decode(text)));
      return new State(Map.of(), Map.of(), bytes);
    }
  }

  /** Returns whether a state has notes to copy. If so, all later states have too. */
  public static boolean areIn(State state) {
    return !notesIn(state).isEmpty();
  }

  /** Returns the last change up to a version. */
  public Change at(long version) {
    return changes.stream()
        .filter(it -> it.version <= version)
        .reduce(new Change(0, 0, Map.of()), (earlier, later) -> later);
  }

  public Change last() {
    return at(Long.MAX_VALUE);
  }

  /** Adds a published version's notes, and forgets those that no kept version has. */
  ReplayNotes with(Version version, State state, long oldestKept) {
    var change = new Change(version.number(), version.inputVersion(), notesIn(state));
    boolean isNew = change.version >= oldestKept && !at(change.version).notes.equals(change.notes);
    long first = at(oldestKept).version;
    return new ReplayNotes(
        Stream.concat(changes.stream(), isNew ? Stream.of(change) : Stream.empty())
            .filter(it -> it.version >= first)
            .sorted(Comparator.comparingLong(Change::version))
            .toList());
  }

  private static Map<String, String> notesIn(State state) {
    Map<String, String> notes = new TreeMap<>();
    for (var note : state.notes().entrySet()) {
      if (note.getKey().startsWith(State.LASTING + PREFIX)) {
        notes.put(note.getKey(), Base64.getEncoder().encodeToString(note.getValue()));
      }
    }
    return notes;
  }
}
