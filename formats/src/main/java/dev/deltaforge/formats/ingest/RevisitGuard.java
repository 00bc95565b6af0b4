package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.FINGERPRINT;
import static dev.deltaforge.engine.batch.PartLayout.HEADER;

import dev.deltaforge.api.codec.RowReader;
import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.engine.operator.KeyText;
import dev.deltaforge.engine.operator.OperatorContext;
import dev.deltaforge.engine.state.SetNames;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.json.Payload;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.formats.parse.ParsedFile.Revisits;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.Cursor;
import dev.deltaforge.zset.Partitions;
import dev.deltaforge.zset.SegmentReader;
import dev.deltaforge.zset.ZSetCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * Refuses a batch with a revisit record that names another payload than its page was made from.
 *
 * <p>Suppose that a page goes from A to B and back to A, and the crawler writes a revisit of the
 * first fetch. The store has B, and {@linkplain SetNames#captures knows} that payload A gave
 * another record. It cannot bring that back, and to skip the revisit would leave B.
 *
 * <p>A payload may also be unknown, as one that was fetched before an upgrade, or was unusable. It
 * passes if the page's own is unknown too, or if it was fetched after that: a failed fetch leaves a
 * page as it is.
 *
 * <p>{@link FreshRevisits} makes the check hold until the commit.
 */
record RevisitGuard(Store store, String input, Shape.Struct key, ParsedFile batch) {
  /** Revisits are checked in rounds of about this much memory, and so many rounds at a time. */
  private static final long ROUND_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private static final Semaphore TURNS = new Semaphore(4, true);
  private static final int BYTES_BESIDE_A_KEY = 300;

  /** The last revisit of a key, which comes after so many of the batch's lines. */
  private record Revisit(Payload payload, long linesBefore) {}

  void check() {
    TURNS.acquireUninterruptibly();
    try {
      Map<ByteBuffer, Revisit> round = new HashMap<>();
      long bytes = 0;
      for (Revisits some : batch.revisits()) {
        bytes += readInto(round, some);
        if (bytes >= ROUND_BYTES) {
          check(round);
          round.clear();
          bytes = 0;
        }
      }
      check(round);
    } finally {
      TURNS.release();
    }
  }

  private void check(Map<ByteBuffer, Revisit> round) {
    if (!round.isEmpty()) {
      // This runs again if it failed while a run and clean-up took the files away.
      SkippedRecords.checkNoneStale(store.atHead(head -> staleAmong(round, head)));
    }
  }

  /** Keeps only hashes of the parts' keys, so it may wrongly say yes, but hardly ever. */
  boolean revisitsAKeyOf(List<Part> parts) {
    Set<Long> hashes = new HashSet<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Part part : parts) {
        for (Cursor line = reader.cursor(part.index()); line.next(); ) {
          hashes.add(hashOfKey(line, HEADER));
        }
      }
      for (Revisits some : batch.revisits()) {
        for (Cursor rows = reader.cursor(some.rows()); rows.next(); ) {
          if (hashes.contains(hashOfKey(rows, HEADER + Integer.BYTES))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** FNV-1a. */
  private long hashOfKey(Cursor row, int keyStart) {
    long hash = 0xcbf29ce484222325L;
    for (int i = keyStart, end = keyEnd(row, keyStart); i < end; i++) {
      hash = (hash ^ (row.row()[i] & 0xff)) * 0x100000001b3L;
    }
    return hash;
  }

  /** Returns about how much memory they take. */
  private long readInto(Map<ByteBuffer, Revisit> round, Revisits some) {
    long bytes = 0;
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Cursor rows = reader.cursor(some.rows()); rows.next(); ) {
        long lines = some.linesBefore() + ByteBuffer.wrap(rows.row()).getInt(HEADER);
        int keyStart = HEADER + Integer.BYTES;
        round.put(
            copyOf(rows, keyStart, keyEnd(rows, keyStart)),
            new Revisit(Payload.endOf(rows.row(), rows.length()), lines));
        bytes += BYTES_BESIDE_A_KEY + 2L * rows.length();
      }
    } catch (DamagedFileException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "A staged file is gone or not whole. None of the batch was accepted. Upload it again.",
          e);
    }
    return bytes;
  }

  /** Returns the keys, as a person would write them. */
  private List<String> staleAmong(Map<ByteBuffer, Revisit> round, Version head) {
    Map<ByteBuffer, Page> pages = new HashMap<>();
    round.forEach((bytes, revisit) -> pages.put(bytes, new Page(routed(bytes), revisit)));
    List<Batch> batches = store.batches(head.inputVersion(), store.accepted());
    PendingRollback rollback = PendingRollback.of(batches);
    PendingInput pending = PendingInput.of(rollback.later(), rollback.undoneAmong(batches));
    for (Map<String, List<Part>> undone : List.of(pending.rolledBack(), pending.superseded())) {
      undone.getOrDefault(input, List.of()).stream()
          .filter(Part::mayHaveCaptures)
          .forEach(part -> readUndone(part, pages, head));
    }
    for (Part part : pending.parts().getOrDefault(input, List.of())) {
      replay(part, -part.lines(), pages);
    }
    long line = 0;
    for (Part part : batch.parts()) {
      replay(part, line, pages);
      line += part.lines();
    }
    State kept =
        pending.replaced().contains(input)
            ? State.EMPTY
            : store.state(rollback.toVersion().orElse(head.number()));
    List<Page> inOrder = new ArrayList<>(pages.values());
    inOrder.sort((one, other) -> Arrays.compareUnsigned(one.routedKey, other.routedKey));
    List<String> stale = new ArrayList<>();
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      // Not the fingerprints: those are derived, so they may be lost or damaged until the next run.
      ZSetCursor live = reader.set(kept.segments(SetNames.records(input)));
      ZSetCursor quarantined = reader.set(kept.segments(SetNames.quarantined(input)));
      ZSetCursor captures =
          reader.set(store.state(head.number()).segments(SetNames.captures(input)));
      for (Page page : inOrder) {
        if (page.isStale(live, quarantined, captures)) {
          stale.add(KeyText.of(key, new RowReader().reset(page.routedKey, Partitions.PREFIX)));
        }
      }
    }
    return stale;
  }

  /** Lines are numbered from the batch's first, so those of pending batches are below 0. */
  private void replay(Part part, long firstLine, Map<ByteBuffer, Page> pages) {
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      long number = firstLine;
      for (Cursor line = reader.cursor(part.index()); line.next(); number++) {
        int keyEnd = keyEnd(line, HEADER);
        Page page = pages.get(ByteBuffer.wrap(line.row(), HEADER, keyEnd - HEADER));
        if (page != null) {
          page.take(line, keyEnd, number);
        }
      }
    }
  }

  /** Its pages are gone, but the crawler knows their payloads. A run passes over damage too. */
  private void readUndone(Part part, Map<ByteBuffer, Page> pages, Version head) {
    try (SegmentReader reader = new SegmentReader(store.storage())) {
      for (Cursor line = reader.cursor(part.index()); line.next(); ) {
        int keyEnd = keyEnd(line, HEADER);
        Page page = pages.get(ByteBuffer.wrap(line.row(), HEADER, keyEnd - HEADER));
        if (page != null && line.length() > keyEnd + FINGERPRINT) {
          page.undone.add(Capture.of(line, keyEnd));
        }
      }
    } catch (DamagedFileException e) {
      if (store.head().number() != head.number()) {
        // A run and clean-up may have taken it away.
        throw e;
      }
    }
  }

  private int keyEnd(Cursor row, int keyStart) {
    RowReader in = new RowReader().reset(row.row(), keyStart);
    key.skip(in);
    return in.position();
  }

  private byte[] routed(ByteBuffer bytes) {
    RowWriter row = OperatorContext.begin(new RowWriter());
    row.writeBytes(bytes.array(), 0, bytes.limit());
    Partitions.route(row.bytes(), row.length(), store.partitions());
    return row.toArray();
  }

  private static ByteBuffer copyOf(Cursor row, int from, int to) {
    return ByteBuffer.wrap(Arrays.copyOfRange(row.row(), from, to));
  }

  /** A payload, and the fingerprint of the record that it gave. */
  private record Capture(ByteBuffer given, Payload payload) {
    /** Takes a row that has both after its key. */
    static Capture of(Cursor row, int keyEnd) {
      return new Capture(
          copyOf(row, keyEnd, keyEnd + FINGERPRINT), Payload.endOf(row.row(), row.length()));
    }
  }

  /** What is found out about the key of one revisit. */
  private static final class Page {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private final byte[] routedKey;
    private final Revisit revisit;

    /** The fingerprints of the records that the revisit's payload has given. */
    private final Set<ByteBuffer> named = new HashSet<>(2);

    /** Those of pending lines that a snapshot or a rollback has undone. */
    private final List<Capture> undone = new ArrayList<>(0);

    private boolean hasLine;
    private boolean isReplacedLater;

    /** That of the key's record, or null if it has none. */
    private ByteBuffer fingerprint;

    /** The first known fetch of that record, among those whose payload can be compared. */
    private long firstFetchedSecond = UNKNOWN;

    Page(byte[] routedKey, Revisit revisit) {
      this.routedKey = routedKey;
      this.revisit = revisit;
    }

    void take(Cursor line, int keyEnd, long number) {
      ByteBuffer next = keyEnd < line.length() ? copyOf(line, keyEnd, keyEnd + FINGERPRINT) : null;
      if (next == null || !next.equals(fingerprint)) {
        firstFetchedSecond = UNKNOWN;
      }
      fingerprint = next;
      hasLine = true;
      isReplacedLater = number >= revisit.linesBefore();
      if (line.length() > keyEnd + FINGERPRINT) {
        note(Capture.of(line, keyEnd));
      }
    }

    boolean isStale(ZSetCursor live, ZSetCursor quarantined, ZSetCursor captures) {
      int keyEnd = routedKey.length;
      Cursor capture = captures.select(routedKey, keyEnd);
      boolean isCaptured = capture.next();
      if (isReplacedLater || (!isCaptured && !hasLine && undone.isEmpty())) {
        return false;
      }
      for (ZSetCursor kept : List.of(live, quarantined)) {
        if (!hasLine && fingerprint == null && kept.select(routedKey, keyEnd).next()) {
          fingerprint = copyOf(kept, keyEnd, keyEnd + FINGERPRINT);
        }
      }
      for (; isCaptured; isCaptured = capture.next()) {
        note(Capture.of(capture, keyEnd));
      }
      undone.forEach(this::note);
      return named.isEmpty()
          ? firstFetchedSecond != UNKNOWN && revisit.payload().fetchedSecond() < firstFetchedSecond
          : !named.contains(fingerprint);
    }

    private void note(Capture capture) {
      ByteBuffer given = capture.given();
      Payload payload = capture.payload();
      if (payload.hash() == revisit.payload().hash()) {
        named.add(given);
      } else if (given.equals(fingerprint)
          && Payload.areComparable(payload.hash(), revisit.payload().hash())) {
        firstFetchedSecond = Math.min(firstFetchedSecond, payload.fetchedSecond());
      }
    }
  }
}
