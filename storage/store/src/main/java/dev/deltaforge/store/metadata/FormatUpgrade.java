package dev.deltaforge.store.metadata;

import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Raises a store's format before the first commit to any of its logs. Thread-safe.
 *
 * <p>A process of an earlier release stops only at a log that it reads. So the batch log, the
 * retention log and the deployment log each get an entry that changes nothing. The deployment log
 * comes last, and so tells whether the upgrade is complete.
 */
final class FormatUpgrade {
  /**
   * For the three entries, a new epoch, and the two commits that clean-up makes before it frees
   * any.
   */
  private static final List<String> PROBES =
      IntStream.range(0, 6).mapToObj(i -> Folders.LOGS + "/.room-" + i).toList();

  private final Storage storage;
  private final Supplier<StoreLogs> unguarded;
  private volatile StoreLogs own;

  /** The upgrade writes through {@code unguarded}, a second view of the same logs. */
  FormatUpgrade(Storage storage, Supplier<StoreLogs> unguarded) {
    this.storage = storage;
    this.unguarded = unguarded;
  }

  /** Takes the format from these logs, which usually have read it already, and returns them. */
  StoreLogs of(StoreLogs logs) {
    own = logs;
    return logs;
  }

  /** Returns a log that upgrades first. An append may lose its race to the upgrade's own entry. */
  CommitLog before(CommitLog log) {
    return new Guarded(log);
  }

  private void run() {
    if (own.deployment().hasEarlierFormat()) {
      requireRoom();
      Privacy.narrow(storage);
      StoreLogs logs = unguarded.get();
      try (BatchLog batches = logs.batches()) {
        if (own.batches().readsPastLostEntries()) {
          batches.readPastLostEntries(logs.versions()::readableInputVersion);
        }
        batches.raiseFormat();
      }
      logs.retentionState().raiseFormat();
      logs.deployment().raiseFormat();
    }
  }

  /** Half an upgrade would shut the earlier release out, and leave this one no room to clean up. */
  private void requireRoom() {
    if (storage.folders().isEmpty()) {
      return;
    }
    try {
      PROBES.forEach(path -> storage.putIfAbsent(path, new byte[0]));
    } catch (DiskFullException e) {
      throw new DiskFullException(
          """
          Cannot upgrade the store: its disk must have room for %d more files. Delete any others, \
          or run the earlier release's `clean`."""
              .formatted(PROBES.size()),
          e);
    } finally {
      storage.delete(PROBES);
    }
  }

  private final class Guarded implements CommitLog {
    private final CommitLog log;

    /**
     * A writer reads the last entry before it appends, so the usual commit needs no further look.
     */
    private volatile boolean isRaised;

    Guarded(CommitLog log) {
      this.log = log;
    }

    @Override
    public Outcome append(long number, byte[] summary, byte[] body) {
      if (!isRaised) {
        run();
        isRaised = true;
      }
      return log.append(number, summary, body);
    }

    @Override
    public void expectAppend() {
      log.expectAppend();
    }

    @Override
    public void create(byte[] summary, byte[] body) {
      log.create(summary, body);
    }

    @Override
    public long first() {
      return log.first();
    }

    @Override
    public long head() {
      return log.head();
    }

    @Override
    public long headUnshared() {
      return log.headUnshared();
    }

    @Override
    public long peek() {
      return log.peek();
    }

    @Override
    public void checkSameLog() {
      log.checkSameLog();
    }

    @Override
    public void leaveWitness(long number) {
      log.leaveWitness(number);
    }

    @Override
    public boolean hasWitness(long number) {
      return log.hasWitness(number);
    }

    @Override
    public void checkWitnesses(long first, long last) {
      log.checkWitnesses(first, last);
    }

    @Override
    public long knownHead() {
      return log.knownHead();
    }

    @Override
    public Optional<Instant> writtenAt(long number) {
      return log.writtenAt(number);
    }

    @Override
    public <T> Optional<T> read(long number, Function<EntryFile, T> reader) {
      return log.read(
          number,
          entry -> {
            if (!entry.hasEarlierFormat()) {
              isRaised = true;
            }
            return reader.apply(entry);
          });
    }

    @Override
    public void dropBefore(long number) {
      log.dropBefore(number);
    }

    @Override
    public long firstSpared(long number) {
      return log.firstSpared(number);
    }
  }
}
