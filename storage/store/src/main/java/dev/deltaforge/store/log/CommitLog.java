package dev.deltaforge.store.log;

import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;

/**
 * Entries numbered from 0, which any number of processes read and append to. An append is the
 * atomic step that accepts a batch or publishes a version: files are written first, and count only
 * once an entry names them. Thread-safe.
 *
 * <p>An implementation guarantees two things. Each number is taken at most once, even after its
 * entry has been dropped. And it returns a number only once that entry is <em>confirmed</em>, that
 * is, known to be durable, so no process acts on an entry that a loss of power or a failover could
 * undo.
 */
public interface CommitLog {
  /** How a commit ended. */
  enum Outcome {
    WON,
    LOST,
    /** The number was taken and its entry has been dropped since, so nobody can tell by whom. */
    FORGOTTEN
  }

  /** Writes entry 0 of a log that no other process knows yet. */
  void create(byte[] summary, byte[] body);

  /**
   * Returns the last entry's number: at least any that was confirmed, anywhere, before the call.
   * Concurrent callers may wait for each other, to share the cost.
   */
  long head();

  /** As {@link #head}, but starts at once, beside any other call, as another process would. */
  long headUnshared();

  /**
   * Returns a confirmed number. It is cheap to poll, but during a failover of the storage it may
   * miss the newest entries.
   */
  long peek();

  /** Returns the last number that this process has confirmed, or -1. Costs nothing. */
  long knownHead();

  /**
   * Throws if another log has taken this one's place. Confirming the head does so too, so this is
   * for a writer that confirmed it long ago.
   */
  void checkSameLog();

  /** Returns the number of the oldest entry that has not been dropped. */
  long first();

  /** Returns when an entry was written, by the storage's clock, unless it has been dropped. */
  Optional<Instant> writtenAt(long number);

  /** Reads a confirmed entry, unless it has been dropped. */
  <T> Optional<T> read(long number, Function<EntryFile, T> reader);

  /**
   * Tries to add the entry after a confirmed one. If this throws, the outcome is unknown: the entry
   * may yet appear, so nothing that it names may be deleted.
   */
  Outcome append(long number, byte[] summary, byte[] body);

  /** Hints that this process will soon append an entry. This neither waits nor fails. */
  default void expectAppend() {}

  /**
   * Leaves a second trace of a confirmed entry. Otherwise only a later entry would show its loss.
   */
  void leaveWitness(long number);

  boolean hasWitness(long number);

  /**
   * Throws if witnesses show that an entry with a number from {@code first} to {@code last} was
   * lost. Call it before an append that could take such an entry's place.
   */
  void checkWitnesses(long first, long last);

  /** Deletes the entries before {@code firstSpared(number)}. The number must be confirmed. */
  void dropBefore(long number);

  /**
   * Returns the first entry that {@code dropBefore(number)} keeps. It may be less than {@code
   * number}, since a log may drop entries only in groups. All processes get the same answer.
   */
  long firstSpared(long number);
}
