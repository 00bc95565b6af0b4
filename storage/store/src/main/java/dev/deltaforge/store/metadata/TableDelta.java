package dev.deltaforge.store.metadata;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Table;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The segments that a run added to the tables: a version's tables minus these are those of the
 * version before, whatever compaction did in between.
 *
 * <p>It is saved as a note of the version's state. Version 0.1 copies notes that it does not know
 * into the next version, so the note says which version it describes.
 *
 * <pre>
 * note = version, count of sets, and for each: name, count of segments, their places in the set
 * </pre>
 */
public record TableDelta(Map<String, List<Segment>> sets) {
  private static final String NOTE = "store/table delta";

  /** Returns the state without the delta of the version that it stems from. */
  public static State forgottenIn(State state) {
    Map<String, byte[]> notes = new HashMap<>(state.notes());
    notes.remove(NOTE);
    return new State(state.sets(), state.blobs(), notes);
  }

  /**
   * Returns the state to publish as {@code version}. It records the written segments of tables as
   * its delta if their digests account for the whole change since {@code before}, which those of a
   * full run do not.
   */
  public static SavedState recordedIn(
      SavedState saved, Version version, State before, Map<String, List<Segment>> written) {
    State state = saved.state();
    Map<String, List<Segment>> sets = new TreeMap<>();
    Stream.concat(before.sets().keySet().stream(), state.sets().keySet().stream())
        .filter(Table::isSet)
        .forEach(set -> sets.put(set, written.getOrDefault(set, List.of())));
    // An empty table has no set.
    boolean hasTables = !sets.isEmpty() || !version.tables().isEmpty();
    TableDelta delta = new TableDelta(sets);
    return version.number() > 1 && hasTables && delta.leads(before, state)
        ? saved.withNote(NOTE, delta.encode(version.number(), state))
        : saved;
  }

  /** Returns the delta that a version's state records, if any. */
  static Optional<TableDelta> of(long version, State state) {
    return Optional.ofNullable(state.notes().get(NOTE))
        .map(note -> new RowReader().reset(note, 0))
        .flatMap(
            in -> in.readLong() == version ? Optional.of(decode(in, state)) : Optional.empty());
  }

  public List<Segment> segments(String set) {
    return sets.getOrDefault(set, List.of());
  }

  public Set<String> files() {
    return sets.values().stream()
        .flatMap(List::stream)
        .map(Segment::file)
        .collect(Collectors.toSet());
  }

  private boolean leads(State before, State after) {
    return sets.keySet().stream()
        .allMatch(
            set ->
                before.digest(set).plus(Segment.digestOf(segments(set))).equals(after.digest(set)));
  }

  private byte[] encode(long version, State state) {
    RowWriter out = new RowWriter();
    out.writeLong(version);
    out.writeLong(sets.size());
    sets.forEach(
        (set, added) -> {
          out.writeString(set);
          out.writeLong(added.size());
          List<Segment> all = state.segments(set);
          Set<Segment> left = new HashSet<>(added);
          BitSet places = new BitSet();
          // New segments lie at the end.
          for (int place = all.size() - 1; !left.isEmpty(); place--) {
            places.set(place, left.remove(all.get(place)));
          }
          places.stream().forEach(out::writeLong);
        });
    return out.toArray();
  }

  private static TableDelta decode(RowReader in, State state) {
    Map<String, List<Segment>> sets = new HashMap<>();
    for (long left = in.readLong(); left > 0; left--) {
      String set = in.readString();
      List<Segment> added = new ArrayList<>();
      for (long count = in.readLong(); count > 0; count--) {
        added.add(state.segments(set).get((int) in.readLong()));
      }
      sets.put(set, added);
    }
    return new TableDelta(sets);
  }
}
