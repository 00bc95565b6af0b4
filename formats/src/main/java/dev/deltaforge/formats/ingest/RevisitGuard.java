package dev.deltaforge.formats.ingest;

import static dev.deltaforge.engine.batch.PartLayout.HEADER;
import static java.util.stream.Collectors.joining;

import dev.deltaforge.api.codec.RowWriter;
import dev.deltaforge.engine.batch.PartLayout;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FilesGoneException;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.protocol.Submitted.Refetch;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.zset.SegmentFile;
import dev.deltaforge.zset.SegmentWriter;
import dev.deltaforge.zset.SegmentWriter.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells the sender of a batch which URLs to fetch again, because their revisit records or 304s do
 * not match the kept pages. As a precondition, it refuses the batch if there is any such URL.
 *
 * <p>Suppose that a page goes from A to B and back to A, and the crawler writes a revisit of the
 * first fetch. The store has B and cannot bring A back, so only the crawler can mend that page.
 */
final class RevisitGuard implements Precondition {
  /** Revisits are checked in rounds of at most this much memory. */
  private static final int ROUND_KIB = (int) (Runtime.getRuntime().maxMemory() / 64 >> 10);

  private static final Semaphore MEMORY_KIB = new Semaphore(4 * ROUND_KIB, true);

  /** A guard needs one to read or compute, and not while it waits for the keys' owners. */
  private static final Semaphore TURNS = new Semaphore(4, true);

  /** Beyond this, to compare keys would hold up other batches, and the guard is asked again. */
  private static final long MOST_LATE_LINES = 100_000;

  private static final int MOST_URLS_IN_A_MESSAGE = 10;

  /** Later batches are decoded so many at a time. */
  private static final int LATE_BATCHES = 1000;

  private final Store store;
  private final PendingReader reader;
  private final InputKeys keys;
  private final KeptKeys.Owners owners;
  private List<Part> parts = List.of();
  private Optional<UnmatchedRevisits> found = Optional.empty();
  private long judgedUpTo;
  private int judgements;
  private Consumer<List<String>> overflow = urls -> {};

  /** Finds the parts that share a key with the batch, unless the batch is large. */
  private Optional<KeyFilter> ownKeys = Optional.empty();

  RevisitGuard(InputKeys keys, KeptKeys.Owners owners) {
    this.owners = owners;
    this.keys = keys;
    store = keys.store();
    reader = new PendingReader(store);
  }

  /**
   * Judges a batch, and returns the parts to accept. A revisit may come in an earlier file than the
   * fetch that it repeats. A run would find no match there, so a last part has such revisits again.
   */
  synchronized List<Part> judge(List<Part> batch, Upload upload, RefetchLists lists) {
    parts = batch;
    overflow = lists::addOverflow;
    upload.whenClosed(reader::close);
    if (linesOf(parts) > MOST_LATE_LINES) {
      reader.lease();
    }
    Optional<Part> repeated =
        reader.read(
            (head, pending) -> {
              try (LastPart last = new LastPart(upload)) {
                judgeAt(head, pending, last::add);
                return last.finish();
              }
            });
    parts = Stream.concat(batch.stream(), repeated.stream()).toList();
    return parts;
  }

  /** Judges a batch that is in the log, whose sender may never have got the first answer. */
  synchronized void judgeRepeat(List<Part> batch) {
    parts = batch;
    try (reader) {
      reader.read((head, pending) -> judgeAt(head, pending, early -> true));
    } catch (DeltaForgeException e) {
      // Files that were staged for the first try are deleted once they are published.
      if (!(e.getCause() instanceof DamagedFileException)) {
        throw e;
      }
    }
  }

  /**
   * Returns a precondition that keeps {@link #refetch} true up to the commit, and refuses nothing.
   */
  Precondition listingOnly() {
    return Precondition.of(this::catchUp, this::holdsAfter);
  }

  synchronized boolean hasJudged() {
    return found.isPresent();
  }

  private synchronized void catchUp() {
    if (!stillHoldsAfter(store.accepted())) {
      reader.read((head, pending) -> judgeAt(head, pending, early -> false));
    }
  }

  /** Returns how many URLs are known to have another page than the store. */
  synchronized long stale() {
    return found.map(it -> it.stale.count).orElse(0L);
  }

  synchronized Refetch refetch() {
    return found
        .map(
            it ->
                new Refetch(
                    it.count(),
                    Stream.concat(it.stale.first.stream(), it.unconfirmed.first.stream()).toList()))
        .orElse(Refetch.NONE);
  }

  @Override
  public synchronized void check() {
    catchUp();
    Refetch open = refetch();
    if (open.count() > 0) {
      throw new BatchRefusedException(
          ErrorCode.BAD_INPUT,
          """
          This batch would leave pages missing or out of date, because their revisit records or \
          304s repeat a fetch whose page the store does not have, or cannot recognize. None of it \
          was accepted. \
          It has %,d such, among them:
          %s
          %s"""
              .formatted(
                  open.count(),
                  open.urls().stream()
                      .limit(MOST_URLS_IN_A_MESSAGE)
                      .map(url -> "  " + SkippedRecords.printable(url))
                      .collect(joining("\n")),
                  RevisitAdvice.FOR_A_PRODUCER));
    }
  }

  @Override
  public synchronized boolean holdsAfter(long logged, List<Batch> sameEntry) {
    return holdsUpTo(logged, MOST_LATE_LINES) && isUnaffectedBy(sameEntry, MOST_LATE_LINES);
  }

  /** Nobody waits for this, and to judge again would read the keys of the later batches too. */
  private boolean stillHoldsAfter(long logged) {
    try {
      return holdsUpTo(logged, Long.MAX_VALUE);
    } catch (DeltaForgeException e) {
      // Clean-up may have taken those batches. The next judgement reports any lasting failure.
      return false;
    }
  }

  private boolean holdsUpTo(long logged, long mostLinesToFilter) {
    while (logged > judgedUpTo) {
      long end = Math.min(logged, judgedUpTo + LATE_BATCHES);
      if (!isUnaffectedBy(store.batches(judgedUpTo, end), mostLinesToFilter)) {
        return false;
      }
      judgedUpTo = end;
    }
    return true;
  }

  private byte[][] askOwners(KeptKeys question) {
    TURNS.release();
    try {
      return owners.ask(question);
    } finally {
      TURNS.acquireUninterruptibly();
    }
  }

  private UnmatchedRevisits judgeAt(
      Version head, List<Batch> pending, Predicate<byte[]> repeatAtEnd) {
    // A KiB holds a usual line. Longer ones take more rounds.
    int roundKib = (int) Math.min(ROUND_KIB, linesOf(parts) + 1);
    MEMORY_KIB.acquireUninterruptibly(roundKib);
    TURNS.acquireUninterruptibly();
    try {
      if (linesOf(parts) <= MOST_LATE_LINES) {
        ownKeys = Optional.of(KeyFilter.ofKeysIn(keys, parts));
      }

      found =
          Optional.of(
              new UnmatchedRevisits(
                  keys,
                  this::askOwners,
                  keys.after(head, pending),
                  parts,
                  (long) roundKib << 10,
                  repeatAtEnd,
                  overflow));
      judgedUpTo = head.inputVersion() + pending.size();
      judgements++;
      return found.get();
    } catch (DamagedFileException e) {
      if (parts.stream().noneMatch(part -> part.index().file().equals(e.path()))) {
        throw e;
      }
      throw new FilesGoneException(e);
    } finally {
      TURNS.release();
      MEMORY_KIB.release(roundKib);
    }
  }

  private static long linesOf(List<Part> parts) {
    return parts.stream().mapToLong(Part::lines).sum();
  }

  private boolean isUnaffectedBy(List<Batch> batches, long mostLinesToFilter) {
    List<Part> late = new ArrayList<>();
    for (Batch batch : Batch.byInput(batches)) {
      boolean isOurs = batch.input().equals(keys.input());
      if (batch.kind() == Batch.Kind.ROLLBACK || (isOurs && batch.snapshot())) {
        return false;
      } else if (isOurs && batch.kind() == Batch.Kind.CHANGES) {
        late.addAll(batch.parts());
      }
    }
    if (ownKeys.isPresent() && linesOf(late) <= mostLinesToFilter) {
      late = ownKeys.get().select(late);
    }
    // A later fetch may take a URL off the list. That is worth one more judgement, but no third.
    boolean mayShrink = judgements < 2 && found.orElseThrow().count() > 0;
    return linesOf(late) <= mostLinesToFilter
        && !new LateLines(keys, parts, mayShrink).affectRevisits(late);
  }

  /** A part of touches, which has no file until it gets one. */
  private final class LastPart implements AutoCloseable {
    private final Upload upload;
    private final RowWriter row = new RowWriter();
    private SegmentFile file;
    private SegmentWriter index;
    private SegmentWriter bodies;
    private int lines;

    LastPart(Upload upload) {
      this.upload = upload;
    }

    boolean add(byte[] touch) {
      if (file == null) {
        file = new SegmentFile(store.storage(), upload.folder() + "/" + UUID.randomUUID() + ".seg");
        index = file.segment(Layout.PASSING);
        bodies = file.segment(Layout.PASSING);
      }
      PartLayout.start(row, lines++);
      row.writeBytes(touch, HEADER, touch.length);
      index.add(row.bytes(), row.length(), 1);
      bodies.add(row.bytes(), HEADER, 1);
      return true;
    }

    Optional<Part> finish() {
      if (file == null) {
        return Optional.empty();
      }
      Part part =
          new Part(
              index.finish().orElseThrow(),
              bodies.finish().orElseThrow(),
              0,
              null,
              null,
              null,
              true);
      file.finish();
      return Optional.of(part);
    }

    @Override
    public void close() {
      if (file != null) {
        file.close();
      }
    }
  }
}
