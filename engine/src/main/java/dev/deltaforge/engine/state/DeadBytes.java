package dev.deltaforge.engine.state;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.store.blob.BlobFile;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.ListEdit;
import dev.deltaforge.store.model.State;
import dev.deltaforge.zset.Segment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * How much of each of a state's files is no longer used. A file is deleted only with its last
 * segment, so a small one can keep a big file on disk. This is committed with the state that it
 * describes, in many small notes, so that a change rewrites only those of the files concerned.
 */
public final class DeadBytes {
  private static final Codec<List<Entry>> ENTRIES = Codec.of(Entry.class).list();

  /** Formats before 6 had one note for all files. */
  private static final Note<List<Entry>> OF_ALL_FILES = Note.lasting("dead bytes", ENTRIES);

  private static final Note<Long> TOTAL = Note.lasting("dead bytes in all", Codec.of(Long.class));
  private static final int NOTES_A_FOLDER = 16;

  /** At most this many bytes are copied to free one. */
  private static final int MOST_COST = 3;

  private final State origin;

  /** The notes that have been read, each as the dead bytes by a file's name within its folder. */
  private final Map<Group, Map<String, Long>> groups = new HashMap<>();

  private final Set<String> changedFiles = new HashSet<>();
  private long total;

  /** The files that share a note. */
  private record Group(String folder, int number) {
    static Group of(String file) {
      return new Group(Folders.parentOf(file), Math.floorMod(file.hashCode(), NOTES_A_FOLDER));
    }

    Note<List<Entry>> note() {
      return Note.lasting("dead bytes/" + folder + "/" + number, ENTRIES);
    }
  }

  record Entry(String file, long bytes) {}

  public DeadBytes(State state) {
    origin = state;
    total = TOTAL.readFrom(state).orElse(0L);
    OF_ALL_FILES.readFrom(state).orElse(List.of()).forEach(e -> add(e.file(), e.bytes()));
  }

  /**
   * Returns {@code after}, having counted all that a run made obsolete: the blob files whose last
   * body it released, and the segments of the sets that it dropped.
   */
  public static State noted(State before, State after) {
    DeadBytes dead = new DeadBytes(after);
    for (String set : before.sets().keySet()) {
      ListEdit<Segment> edit = ListEdit.between(before.segments(set), after.segments(set));
      edit.removed().removeAll(new HashSet<>(edit.added()));
      dead.add(edit.removed());
    }
    for (String set : before.blobs().keySet()) {
      ListEdit<BlobFile> edit = ListEdit.between(before.blobFiles(set), after.blobFiles(set));
      Set<Long> staying = edit.added().stream().map(BlobFile::id).collect(Collectors.toSet());
      edit.removed().removeIf(file -> staying.contains(file.id()));
      dead.addBlobs(edit.removed());
    }
    return dead.notedIn(after);
  }

  public long in(String file) {
    return entriesOf(Group.of(file)).getOrDefault(Folders.nameOf(file), 0L);
  }

  public void add(List<Segment> obsolete) {
    obsolete.forEach(segment -> add(segment.file(), segment.bytes()));
  }

  /** Counts the bodies of obsolete blob files, whose files may still hold segments. */
  public void addBlobs(List<BlobFile> emptied) {
    emptied.forEach(blobs -> add(blobs.file(), blobs.bytes()));
  }

  /**
   * Returns files to empty, those with the largest dead share first, until the dead bytes are down
   * to a share of the live.
   */
  public Set<String> worthEmptying(State state, double toleratedShare) {
    long tolerated = (long) (toleratedShare * state.bytes());
    if (total <= tolerated) {
      return Set.of();
    }
    Map<String, Long> live = new HashMap<>();
    state.sets().values().stream()
        .flatMap(List::stream)
        .forEach(segment -> live.merge(segment.file(), segment.bytes(), Long::sum));
    // To move the segments out of a file that holds live bodies would free nothing.
    state.blobs().values().forEach(ofSet -> ofSet.forEach(blobs -> live.remove(blobs.file())));
    long excess = live.keySet().stream().mapToLong(this::in).sum() - tolerated;
    if (excess <= 0) {
      return Set.of();
    }
    List<String> candidates =
        live.keySet().stream()
            .filter(file -> in(file) > 0 && live.get(file) <= MOST_COST * in(file))
            .sorted(Comparator.comparingDouble(file -> (double) live.get(file) / in(file)))
            .toList();
    Set<String> chosen = new HashSet<>();
    for (int i = 0; i < candidates.size() && excess > 0; i++) {
      chosen.add(candidates.get(i));
      excess -= in(candidates.get(i));
    }
    return chosen;
  }

  /** Returns the state with these counts, for those files that it still refers to. */
  public State notedIn(State state) {
    if (changedFiles.isEmpty()) {
      return state;
    }
    for (String gone : state.unusedAmong(changedFiles)) {
      total -= in(gone);
      entriesOf(Group.of(gone)).remove(Folders.nameOf(gone));
    }
    Map<String, byte[]> notes = new HashMap<>(state.notes());
    TOTAL.putIn(notes, total);
    notes.remove(OF_ALL_FILES.name());
    for (Group group : changedFiles.stream().map(Group::of).collect(Collectors.toSet())) {
      List<Entry> entries =
          entriesOf(group).entrySet().stream()
              .map(e -> new Entry(e.getKey(), e.getValue()))
              .toList();
      if (entries.isEmpty()) {
        notes.remove(group.note().name());
      } else {
        group.note().putIn(notes, entries);
      }
    }
    return new State(state.sets(), state.blobs(), notes);
  }

  private void add(String file, long bytes) {
    entriesOf(Group.of(file)).merge(Folders.nameOf(file), bytes, Long::sum);
    changedFiles.add(file);
    total += bytes;
  }

  private Map<String, Long> entriesOf(Group group) {
    return groups.computeIfAbsent(
        group,
        unread -> {
          Map<String, Long> entries = new HashMap<>();
          group
              .note()
              .readFrom(origin)
              .orElse(List.of())
              .forEach(e -> entries.put(e.file(), e.bytes()));
          return entries;
        });
  }
}
