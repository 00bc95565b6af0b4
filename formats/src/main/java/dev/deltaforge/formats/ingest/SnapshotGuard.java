package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.batch.Stamp;
import dev.deltaforge.engine.input.PendingInput;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.DeletionGuard.Contents;
import dev.deltaforge.formats.ingest.DeletionGuard.Loss;
import dev.deltaforge.formats.parse.ParsedFile;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.store.PendingReader;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.store.model.PendingRollback;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses a snapshot that would delete most of its input, as the wrong folder or half a crawl
 * would, or that would undo {@link NewerRecords}. The input is what is kept plus what is pending at
 * the snapshot's place in the log.
 *
 * <p>Other batches may be accepted while the keys are read. Suppose that the snapshot deletes 10 of
 * 100 records: then no 80 lines can make that over half. So the verdict holds until more lines than
 * that have come, or a snapshot or a rollback.
 */
final class SnapshotGuard implements Precondition {
  private static final long SORT_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** A check of so many keys may well take until the next clean-up. */
  private static final long LINES_THAT_NEED_A_LEASE = 100_000;

  private final Store store;
  private final PendingReader reader;
  private final String input;
  private final Shape.Struct key;
  private final DeletionGuard guard;
  private final Contents snapshot;
  private final boolean isConfirmed;
  private final Optional<NewerRecords> newer;

  /** The verdict is for the place after this many batches. */
  private long judgedUpTo;

  private long linesToSpare = -1;

  SnapshotGuard(
      Store store, Input<?> input, int liveVersion, ParsedFile snapshot, Kind kind, Upload upload) {
    this.isConfirmed = kind.isConfirmed();
    this.store = store;
    this.reader = new PendingReader(store);
    this.input = input.name();
    this.key = input.keyShape();
    this.guard = new DeletionGuard(store, input.name(), input.keyShape());
    this.snapshot = new Contents(State.EMPTY, snapshot.parts());
    this.newer =
        checksOrder(kind, snapshot)
            ? Optional.of(new NewerRecords(store, input, liveVersion, snapshot.parts(), SORT_BYTES))
            : Optional.empty();
    upload.whenClosed(this::close);
  }

  private synchronized void close() {
    reader.close();
    newer.ifPresent(NewerRecords::close);
  }

  /** Returns the value that dates the snapshot's deletes, unless it resets the order. */
  Stamp date() {
    return newer.map(NewerRecords::date).orElse(Stamp.NONE);
  }

  static boolean checksOrder(Kind kind, ParsedFile snapshot) {
    return !kind.resetsOrder() && snapshot.stamps().lines() > 0;
  }

  /**
   * Runs the other checks that {@code --confirm} lifts. If any refuses, the refusal has every
   * objection, this guard's too, so that the consent covers nothing that was not named.
   */
  void refuseTogether(Runnable... checks) {
    List<BatchRefusedException> refusals =
        Stream.of(checks).flatMap(SnapshotGuard::refusalBy).toList();
    if (!refusals.isEmpty()) {
      throw new BatchRefusedException(
          refusals.get(0).code(),
          Stream.concat(refusals.stream(), refusalBy(this::check))
              .map(BatchRefusedException::getMessage)
              .collect(Collectors.joining("\n")));
    }
  }

  private static Stream<BatchRefusedException> refusalBy(Runnable check) {
    try {
      check.run();
      return Stream.empty();
    } catch (BatchRefusedException refusal) {
      return Stream.of(refusal);
    }
  }

  @Override
  public synchronized void check() {
    if (snapshot.lineCount() > LINES_THAT_NEED_A_LEASE) {
      reader.lease();
    }
    Optional<Loss> loss = reader.read(this::measure);
    linesToSpare = loss.map(Loss::linesToSpare).orElse(Long.MAX_VALUE);
    if (loss.filter(Loss::isOverHalf).isPresent()) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          """
          This snapshot would delete %s of '%s'. None of it was accepted.
          If that is what you want, submit it again with --confirm."""
              .formatted(loss.get().description(), input));
    }
  }

  @Override
  public synchronized boolean holdsAfter(long logged, List<Batch> sameEntry) {
    if (logged > judgedUpTo) {
      linesToSpare = spareAfter(store.batches(judgedUpTo, logged));
      judgedUpTo = logged;
    }
    return spareAfter(sameEntry) >= 0;
  }

  /** Returns what the snapshot would delete, unless that is confirmed. */
  private Optional<Loss> measure(Version head, List<Batch> pending) {
    judgedUpTo = head.inputVersion() + pending.size();
    Contents before = new InputKeys(store, input, key).after(head, pending);
    Optional<Loss> loss =
        isConfirmed ? Optional.empty() : Optional.of(guard.measure(before, snapshot));
    if (loss.filter(Loss::isOverHalf).isEmpty() && newer.isPresent()) {
      newer.get().check(before.state(), PendingInput.of(PendingRollback.of(pending).later()));
    }
    return loss;
  }

  private long spareAfter(List<Batch> logged) {
    List<Batch> batches = Batch.byInput(logged);
    long spare = linesToSpare;
    for (Batch batch : batches) {
      if (batch.kind() == Batch.Kind.ROLLBACK || (batch.snapshot() && isOurs(batch))) {
        return -1;
      }
      spare -= isOurs(batch) ? batch.parts().stream().mapToLong(Part::lines).sum() : 0;
    }
    List<Part> parts =
        batches.stream().filter(this::isOurs).flatMap(batch -> batch.parts().stream()).toList();
    return newer.isEmpty() || newer.get().isUnaffectedBy(parts) ? spare : -1;
  }

  private boolean isOurs(Batch batch) {
    return batch.input().equals(input);
  }
}
