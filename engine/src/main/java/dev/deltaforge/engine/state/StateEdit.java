package dev.deltaforge.engine.state;

import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.model.SegmentList;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Makes one state from another, by adding and removing segments. */
public final class StateEdit {
  private final Map<String, SetEdit> sets = new HashMap<>();
  private Map<String, byte[]> notes;
  private Map<String, List<BlobFile>> blobs;

  public StateEdit(State state) {
    state.sets().forEach((set, segments) -> sets.put(set, new SetEdit(segments)));
    blobs = state.blobs();
    notes = state.notes();
  }

  /** Returns the state's kept input and lasting notes: what a full run starts from. */
  public static State inputOf(State state) {
    Map<String, List<Segment>> sets = new HashMap<>(state.sets());
    sets.keySet().removeIf(set -> !SetNames.isSourceOfTruth(set));
    Map<String, byte[]> notes = new HashMap<>(state.notes());
    notes.keySet().removeIf(name -> !Note.isLasting(name));
    return new State(sets, state.blobs(), notes);
  }

  public void add(String set, List<Segment> segments) {
    sets.computeIfAbsent(set, name -> new SetEdit(List.of())).added.addAll(segments);
  }

  public StateEdit addAll(List<Addition> additions) {
    additions.forEach(added -> add(added.set(), List.of(added.segment())));
    return this;
  }

  public void remove(String set, List<Segment> segments) {
    SetEdit edit = sets.get(set);
    segments.forEach(edit.added::remove);
    edit.removed.addAll(segments);
  }

  /** Replaces the blob files, by set, with what the change makes of them. */
  public void changeBlobs(UnaryOperator<Map<String, List<BlobFile>>> change) {
    blobs = change.apply(blobs);
  }

  /** Has the bodies of some files be read from copies, which are given by the files' paths. */
  public void moveBlobs(Map<String, String> copies) {
    if (!copies.isEmpty()) {
      blobs = new TreeMap<>(blobs);
      blobs.replaceAll(
          (set, files) ->
              files.stream()
                  .map(it -> it.inFile(copies.getOrDefault(it.file(), it.file())))
                  .toList());
    }
  }

  public <T> Optional<T> read(Note<T> note) {
    return note.readFrom(notes);
  }

  public <T> void save(Note<T> note, T value) {
    notes = note.savedIn(notes, value);
  }

  public State finish() {
    Map<String, List<Segment>> done = new TreeMap<>();
    sets.forEach((set, edit) -> done.put(set, edit.finish()));
    done.values().removeIf(List::isEmpty);
    return new State(done, blobs, notes);
  }

  /** The changes to one set, which has each segment once. */
  private static final class SetEdit {
    /** So many bits of the ids tell most segments from the changed ones, without hashing them. */
    private static final int ID_MASK = (1 << 16) - 1;

    private final List<Segment> base;
    private final Set<Segment> added = new LinkedHashSet<>();
    private final Set<Segment> removed = new HashSet<>();

    SetEdit(List<Segment> base) {
      this.base = base;
    }

    SegmentList finish() {
      if (added.isEmpty() && removed.isEmpty()) {
        return SegmentList.of(base);
      }
      BitSet changedIds = new BitSet(ID_MASK + 1);
      added.forEach(segment -> changedIds.set(segment.id() & ID_MASK));
      removed.forEach(segment -> changedIds.set(segment.id() & ID_MASK));
      Set<Segment> fresh = new LinkedHashSet<>(added);
      List<Segment> all = new ArrayList<>(base.size() + added.size());
      for (Segment segment : base) {
        if (!changedIds.get(segment.id() & ID_MASK)) {
          all.add(segment);
        } else if (!removed.contains(segment)) {
          all.add(segment);
          fresh.remove(segment);
        }
      }
      all.addAll(fresh);
      return SegmentList.of(all);
    }
  }

  /** A segment that a run adds to a set. */
  public record Addition(String set, Segment segment) implements Serializable {}
}
