package dev.deltaforge.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.Upload.Accepted;
import dev.deltaforge.store.faults.Disk;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.metadata.SpentUploads;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Operation;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Segment;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import dev.deltaforge.zset.io.FileIO;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/**
 * The smallest writers and engine that use a store in earnest. A batch is one word, its id. A
 * version keeps the words of all its batches in order, and their count as derived state. A rollback
 * is a word too, but its run must be able to read the version that it names. A store whose first
 * version came from {@link #runWithTable} also publishes a {@link WordTable}.
 */
public final class Fixtures {
  private static final AtomicInteger PARTS = new AtomicInteger();

  static final String INPUT = "pages";
  static final String WORDS = "words";
  static final String COUNT = "count";

  /** Begins the id of a rollback that was not confirmed. */
  static final String UNCONFIRMED = "unconfirmed";

  /** A version compacts the kept words once they are in so many files. */
  private static final int MERGE_AT = 4;

  private Fixtures() {}

  public static Accepted submit(Store store, String id) {
    try (Upload upload = store.upload()) {
      return upload.accept(batch(id, part(store, upload, id)));
    }
  }

  /** Publishes all pending batches, and leaves a failed attempt's file in its folder. */
  public static Version run(Store store) {
    return run(store, false);
  }

  /** As {@link #run}, and this version and all later ones have a table. */
  public static Version runWithTable(Store store) {
    return run(store, true);
  }

  private static Version run(Store store, boolean startsTable) {
    Version base = store.head();
    long accepted = store.accepted();
    try (Draft draft = store.draft(base)) {
      List<Batch> batches;
      State state;
      List<Segment> written = List.of();
      try {
        batches = store.batches(base.inputVersion(), accepted);
        state = compute(store, draft, batches);
        State before = store.state(base.number());
        if (startsTable || hasTable(before)) {
          WordTable table =
              WordTable.write(
                  store,
                  draft,
                  read(store, before.segments(WORDS)),
                  read(store, state.segments(WORDS)));
          Map<String, List<Segment>> sets = new HashMap<>(state.sets());
          sets.put(WordTable.SET, table.segments());
          state = new State(sets, Map.of(), Map.of());
          written = table.written();
        }
      } catch (DeltaForgeException e) {
        draft.checkNotOvertaken();
        throw e;
      }
      Version next =
          numbered(
              store.numberAfter(base.number()), base, batches.stream().map(Batch::id).toList());
      draft.commit(next, state, written);
      Assertions.assertThat(next.batchIds().stream().skip(1))
          .as("rollbacks that undid a pending batch")
          .noneMatch(id -> id.startsWith(UNCONFIRMED));
      return next;
    }
  }

  /**
   * Returns the words that a version keeps, once it has checked them against their table, or else
   * their count.
   */
  public static List<String> wordsOf(Store store, long version) {
    State state = store.state(version);
    return store
        .kept()
        .reading(
            version,
            () -> {
              List<String> words = read(store, state.segments(WORDS));
              if (hasTable(state)) {
                Assertions.assertThat(WordTable.read(store, version))
                    .isEqualTo(WordTable.rowsOf(words));
                return words;
              }
              for (String count : read(store, state.segments(COUNT))) {
                Assertions.assertThat(words).hasSize(Integer.parseInt(count));
              }
              return words;
            });
  }

  public static void assertFails(ErrorCode code, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            DeltaForgeException.class,
            e -> Assertions.assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
  }

  /** Submits and publishes so many batches, one to a version, and returns their ids. */
  public static List<String> advance(Store store, String prefix, int versions) {
    List<String> ids = IntStream.range(0, versions).mapToObj(i -> prefix + i).toList();
    for (String id : ids) {
      submit(store, id);
      run(store);
    }
    return ids;
  }

  /** Opens the store with a clock so far ahead that all uploads and pins look abandoned. */
  static Store openLater(Disk disk) {
    return Store.open(disk.connect(), Clock.offset(Clock.systemUTC(), Duration.ofDays(2)));
  }

  /** Checks that the data files are exactly those that the kept versions need. */
  static void assertNoGarbage(Store store, Disk disk) {
    Set<String> named = new HashSet<>();
    for (long version = store.kept().oldest();
        version <= store.head().number();
        version = store.numberAfter(version)) {
      Set<String> files = store.state(version).files();
      if (store.kept().baseOf(version) != version) {
        String ownDelta =
            version == store.kept().oldest() ? "" : "state/" + version + "-.*" + WordTable.DELTA;
        files.removeIf(file -> Folders.isDerived(file) && !file.matches(ownDelta));
      }
      named.addAll(files);
    }
    long fence = StoreLogs.open(store.storage()).batches().head().uploadFence();
    new SpentUploads(store.storage())
        .tombstones().stream().filter(it -> Folders.numberIn(it) >= fence).forEach(named::add);
    Assertions.assertThat(disk.files().keySet())
        .filteredOn(file -> !file.startsWith(Folders.LOGS) && !file.startsWith(Folders.IDS))
        .containsExactlyInAnyOrderElementsOf(named);
  }

  public static Version after(Version base, List<String> ids) {
    return numbered(base.number() + 1, base, ids);
  }

  private static Version numbered(long number, Version base, List<String> ids) {
    return new Version(
        number,
        base.inputVersion() + ids.size(),
        Instant.EPOCH,
        ids,
        "job",
        List.of(),
        JsonNodeFactory.instance.objectNode());
  }

  static Batch batch(String id, Part... parts) {
    return new Batch(id, INPUT, "content of " + id, false, Instant.EPOCH, List.of(parts));
  }

  static Batch snapshot(String id, Part... parts) {
    return new Batch(id, INPUT, "content of " + id, true, Instant.EPOCH, List.of(parts));
  }

  static Part part(Store store, Upload upload, String word) {
    Segment segment =
        write(store.storage(), upload.folder() + "/" + PARTS.incrementAndGet() + ".seg", word);
    return new Part(segment, segment, word.length(), null, null, null);
  }

  static List<String> read(Store store, Batch batch) {
    return read(store, batch.parts().stream().map(Part::bodies).toList());
  }

  static Segment write(FileIO files, String path, String text) {
    try (SegmentFile file = new SegmentFile(files, path)) {
      SegmentWriter writer = file.segment(Layout.PROBED);
      byte[] row = ("\0\0" + text).getBytes(UTF_8);
      writer.add(row, row.length, 1);
      Segment segment = writer.finish().orElseThrow();
      file.finish();
      return segment;
    }
  }

  private static boolean hasTable(State state) {
    return state.sets().containsKey(WordTable.SET);
  }

  private static State compute(Store store, Draft draft, List<Batch> batches) {
    List<Segment> kept = new ArrayList<>(store.state(draft.base().number()).segments(WORDS));
    List<String> words = new ArrayList<>();
    if (kept.size() >= MERGE_AT) {
      words.addAll(read(store, kept));
      kept.clear();
    }
    for (Batch batch : batches) {
      words.addAll(read(store, batch));
      if (batch.operation() instanceof Operation.Rollback rollback) {
        readHeldVersion(store, draft, rollback.toVersion());
        words.add(batch.id());
      }
    }
    kept.add(write(store.storage(), draft.inputFolder() + "/words", String.join(" ", words)));
    write(store.storage(), draft.stateFolder() + "/failed", "never named");
    String total = Integer.toString(read(store, kept).size());
    Segment count = write(store.storage(), draft.stateFolder() + "/count", total);
    return new State(Map.of(WORDS, kept, COUNT, List.of(count)), Map.of(), Map.of());
  }

  private static void readHeldVersion(Store store, Draft draft, long version) {
    try {
      wordsOf(store, version);
    } catch (DeltaForgeException e) {
      draft.checkNotOvertaken();
      Assertions.assertThat(e.code()).as(e.getMessage()).isEqualTo(ErrorCode.UNAVAILABLE);
      throw e;
    }
  }

  private static List<String> read(Store store, List<Segment> segments) {
    List<String> words = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Segment segment : segments) {
        for (Cursor rows = reader.cursor(segment); rows.next(); ) {
          words.addAll(List.of(new String(rows.row(), 2, rows.length() - 2, UTF_8).split(" ")));
        }
      }
    }
    words.removeIf(String::isEmpty);
    return words;
  }
}
