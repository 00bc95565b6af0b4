package dev.deltaforge.store;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.metadata.BatchEntry;
import dev.deltaforge.store.metadata.BatchGate;
import dev.deltaforge.store.metadata.Refusal;
import dev.deltaforge.store.metadata.StoreLogs;
import dev.deltaforge.store.model.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/** The pending batches: whether one more may join them, and which a run takes. Thread-safe. */
public final class Backlog {
  private static final int BATCHES_A_READ = 16_384;

  /** Starts the id of a batch that may use the reserve. Only its sender knows what it corrects. */
  private static final String CORRECTION = "correction-";

  /** How many batches beyond the limit corrections may be. */
  private static final int RESERVE = 1000;

  /** An entry's body is one array, with about 500 bytes for each part. */
  private static final long MOST_PARTS_OF_A_BATCH = 3_000_000;

  /** A run writes its batches' records again, and their state, before their uploads can go. */
  private static final int ROOM_FOR_A_PENDING_BYTE = 2;

  /** The free room is asked for anew once batches have taken this fraction of it. */
  private static final int LOOKS_AT_THE_ROOM = 64;

  /** A refusal takes up to half the heap that a pending batch may. */
  private static final int PARTS_FOR_A_REFUSAL = 4;

  private final Storage storage;
  private final StoreLogs logs;
  private final Limits limits;
  private volatile Room room = new Room(0, 0);

  /** The storage's free bytes, and {@code knownBytesSoFar} at that time. */
  private record Room(long free, long seenAt) {}

  Backlog(Storage storage, StoreLogs logs, Limits limits) {
    this.storage = storage;
    this.logs = logs;
    this.limits = limits;
  }

  /**
   * Throws {@code OVERLOADED} if too many batches, parts or bytes are pending, unless the id has
   * been accepted or is a correction's. Batches that pass at the same time may exceed the limit.
   * Well below it, this seldom reads anything.
   */
  public void admit(String id) {
    BatchGate gate = logs.batches().gate();
    // The commit checks this too, but only after the upload has been written.
    if (!gate.seemsOpen(logs.batches().known()) && logs.batches().receipt(id).isEmpty()) {
      gate.requireUnsealed(logs.batches().known());
      gate.requireNotFollowing();
    }
    long known = logs.versions().knownInputVersion();
    if ((logs.batches().knownAccepted() - known < limits.backlog()
            && weightAfter(known) < limits.parts()
            && hasRoomAfter(known))
        || logs.batches().receipt(id).isPresent()) {
      return;
    }
    long published = logs.versions().head().inputVersion();
    long pending = logs.batches().knownAccepted() - published;
    long parts = weightAfter(published);
    if (pending - (id.startsWith(CORRECTION) ? RESERVE : 0) >= limits.backlog()) {
      throw full(id, pending, "batches", limits.backlog(), "");
    } else if (parts >= limits.parts() && !id.startsWith(CORRECTION)) {
      throw full(id, parts, "files and parts of files", limits.parts(), "");
    } else if (!id.startsWith(CORRECTION) && !hasRoomAfter(published)) {
      long bytes = logs.batches().knownBytesAfter(published);
      throw full(id, bytes, "bytes", room.free / ROOM_FOR_A_PENDING_BYTE, " for a disk so full");
    }
  }

  /** If pending batches filled the storage, no run could publish them, and nothing could go. */
  private boolean hasRoomAfter(long inputVersion) {
    long needed = ROOM_FOR_A_PENDING_BYTE * logs.batches().knownBytesAfter(inputVersion);
    long soFar = logs.batches().knownBytesSoFar();
    Room last = room;
    if (needed > 0 && (needed > last.free || soFar - last.seenAt > last.free / LOOKS_AT_THE_ROOM)) {
      OptionalLong free = storage.freeBytes();
      if (free.isEmpty()) {
        return true;
      }
      last = new Room(free.getAsLong(), soFar);
      room = last;
    }
    return needed <= last.free;
  }

  /**
   * Throws {@code OVERLOADED} if the request's refusal would be one too many. Refusals stay in
   * memory until the batches before them are published and cleaned up.
   */
  void admit(Refusal refusal) {
    if (logs.batches().holdsRefusals(limits.parts() / PARTS_FOR_A_REFUSAL)) {
      throw new DeltaForgeException(
          ErrorCode.OVERLOADED,
          """
          Cannot judge batch '%s' now: too many requests have been refused since the last run and \
          clean-up. Sound batches are still accepted. Send it again later, under the same id."""
              .formatted(refusal.id()));
    }
  }

  /**
   * Throws if one batch has more files than this process can hold. To find that out by trying would
   * take minutes of collecting garbage. Another process may have more heap, so it is no verdict.
   */
  public void checkFilesOf(String id, int files) {
    checkSize(id, files, mostFiles());
  }

  /** Returns the most files that {@link #checkFilesOf} lets pass. */
  public long mostFiles() {
    long fitting = Math.min(limits.parts(), MOST_PARTS_OF_A_BATCH);
    // The limit of the backlog leaves some heap for other work.
    return Math.min(fitting + fitting / 4, MOST_PARTS_OF_A_BATCH);
  }

  /** Throws if no entry of the log could hold the batch. */
  static void checkPartsOf(Batch batch) {
    checkSize(batch.id(), batch.parts().size(), MOST_PARTS_OF_A_BATCH);
  }

  private static void checkSize(String id, long parts, long most) {
    if (parts > most) {
      throw new SendAgainException(
          ErrorCode.BAD_USAGE,
          String.format(
              Locale.ROOT,
              """
              Cannot accept batch '%s': it has at least %,d files or parts of files, and %s takes at most \
              %,d in one batch. None of it was accepted. Join small files, or send it as several \
              batches.""",
              id,
              parts,
              most < MOST_PARTS_OF_A_BATCH ? "a process with this heap" : "a store",
              most));
    }
  }

  /** Returns about the {@link Batch#weight} of the batches after an input version. */
  long weightAfter(long inputVersion) {
    return logs.batches().knownWeightAfter(inputVersion);
  }

  private static DeltaForgeException full(
      String id, long pending, String what, long limit, String why) {
    return new DeltaForgeException(
        ErrorCode.OVERLOADED,
        String.format(
            Locale.ROOT,
            """
              Cannot accept batch '%s' now: %,d %s are pending, and the limit is %,d%s. Send it \
              again under the same id, once a run has published some. `status` says if runs fail. \
              If this batch is to correct such a run, give it an id that starts with '%s'.""",
            id,
            pending,
            what,
            limit,
            why,
            CORRECTION));
  }

  /**
   * Returns the first of the batches after one input version, up to another: as many as fit in a
   * run, and at least one. They reach the last rollback, so that no version shows what it undoes.
   *
   * @param fits says whether a run can take so many bytes of records
   */
  public List<Batch> firstRun(long after, long upTo, LongPredicate fits) {
    long most = Math.min(upTo - after, limits.runBatches());
    List<Batch> taken = new ArrayList<>();
    long bytes = 0;
    long parts = 0;
    while (taken.size() < most) {
      long from = after + taken.size();
      for (Batch batch : logs.batches().forRun(from, endOfRead(from, after + most))) {
        bytes += batch.recordBytes();
        parts += batch.weight();
        boolean isFull =
            (!batch.parts().isEmpty() && parts > limits.parts() / 2)
                || (batch.recordBytes() > 0 && !fits.test(bytes));
        if (!taken.isEmpty() && isFull) {
          most = taken.size();
          break;
        }
        taken.add(batch);
      }
    }
    long end = after + taken.size();
    if (end < upTo) {
      taken.addAll(logs.batches().between(end, lastRollbackOr(end, upTo)));
    }
    if (!taken.isEmpty()) {
      logs.batches().checkWitnesses(after, after + taken.size());
    }
    return taken;
  }

  /** A process with a larger heap may have accepted more than this one can read at once. */
  private long endOfRead(long from, long upTo) {
    long count = Math.min(upTo - from, BATCHES_A_READ);
    while (count > 1 && weightAfter(from) - weightAfter(from + count) > limits.parts() / 2) {
      count /= 2;
    }
    return from + count;
  }

  private long lastRollbackOr(long least, long upTo) {
    return logs.batches().entries().values().stream()
        .filter(entry -> entry.accepted() > least)
        .flatMap(entry -> entry.receipts().stream())
        .filter(receipt -> receipt.number() <= upTo && receipt.input().isEmpty())
        .filter(receipt -> BatchLogComparison.kindOf(receipt) == Batch.Kind.ROLLBACK)
        .mapToLong(BatchEntry.Receipt::number)
        .reduce(least, Math::max);
  }
}
