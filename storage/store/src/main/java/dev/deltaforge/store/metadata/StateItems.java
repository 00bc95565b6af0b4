package dev.deltaforge.store.metadata;

import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.SegmentList;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Some or all of a state's segments, notes and blob files, as lists that are all handled alike. */
final class StateItems {
  /** Manifests number their items in the order of these kinds, and then of the lists' names. */
  private enum Kind {
    SET,
    NOTE,
    BLOBS
  }

  record Key(Kind kind, String name) {}

  private final SortedMap<Key, List<?>> lists =
      new TreeMap<>(Comparator.comparing(Key::kind).thenComparing(Key::name));
  private int size;

  static StateItems of(State state) {
    StateItems items = new StateItems();
    state
        .sets()
        .forEach((name, segments) -> items.put(new Key(Kind.SET, name), SegmentList.of(segments)));
    state.notes().forEach((name, note) -> items.put(new Key(Kind.NOTE, name), List.of(note)));
    state.blobs().forEach((name, files) -> items.put(new Key(Kind.BLOBS, name), files));
    return items;
  }

  /** Joins the lists of the same key. */
  static StateItems joining(List<StateItems> parts) {
    Map<Key, List<List<?>>> pieces = new HashMap<>();
    for (StateItems part : parts) {
      part.lists.forEach(
          (key, list) -> pieces.computeIfAbsent(key, none -> new ArrayList<>()).add(list));
    }
    StateItems joined = new StateItems();
    pieces.forEach(
        (key, ofKey) -> {
          List<Object> all = new ArrayList<>(ofKey.stream().mapToInt(List::size).sum());
          ofKey.forEach(all::addAll);
          joined.put(key, all);
        });
    return joined;
  }

  void put(Key key, List<?> list) {
    lists.put(key, list);
    size += list.size();
  }

  List<?> get(Key key) {
    return lists.getOrDefault(key, List.of());
  }

  Map<Key, List<?>> lists() {
    return lists;
  }

  int size() {
    return size;
  }

  /** Returns the items whose numbers are not set. */
  StateItems without(BitSet removed) {
    StateItems left = new StateItems();
    int first = 0;
    for (Map.Entry<Key, List<?>> entry : lists.entrySet()) {
      List<?> list = entry.getValue();
      BitSet own = removed.get(first, first + list.size());
      first += list.size();
      if (own.cardinality() < list.size()) {
        boolean isWhole = own.isEmpty();
        own.flip(0, list.size());
        left.put(entry.getKey(), isWhole ? list : own.stream().mapToObj(list::get).toList());
      }
    }
    return left;
  }

  /** Cuts the items, in order, into the fewest pieces of at most so many. */
  List<StateItems> inPiecesOf(long most) {
    long count = (size + most - 1) / most;
    List<StateItems> pieces = new ArrayList<>();
    int room = 0;
    for (Map.Entry<Key, List<?>> entry : lists.entrySet()) {
      List<?> list = entry.getValue();
      for (int from = 0; from < list.size(); ) {
        if (room == 0) {
          pieces.add(new StateItems());
          room = (int) ((size + count - 1) / count);
        }
        int taken = Math.min(room, list.size() - from);
        pieces
            .get(pieces.size() - 1)
            .put(entry.getKey(), List.copyOf(list.subList(from, from + taken)));
        from += taken;
        room -= taken;
      }
    }
    return pieces;
  }

  @SuppressWarnings("unchecked") // A key's kind says what its list holds.
  State toState(List<String> manifests) {
    Map<String, List<Segment>> sets = new LinkedHashMap<>();
    Map<String, byte[]> notes = new LinkedHashMap<>();
    Map<String, List<BlobFile>> blobs = new LinkedHashMap<>();
    lists.forEach(
        (key, list) -> {
          switch (key.kind) {
            case SET -> sets.put(key.name, SegmentList.of((List<Segment>) list));
            case NOTE -> notes.put(key.name, (byte[]) list.get(0));
            case BLOBS -> blobs.put(key.name, List.copyOf((List<BlobFile>) list));
          }
        });
    return new State(
        Collections.unmodifiableMap(sets),
        Collections.unmodifiableMap(blobs),
        Collections.unmodifiableMap(notes),
        manifests);
  }
}
