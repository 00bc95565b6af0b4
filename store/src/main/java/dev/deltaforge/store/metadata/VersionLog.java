package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The published versions. An entry's summary is the version, and its body the state. */
public final class VersionLog {
  private static final int CACHED_VERSIONS = 256;
  private static final int CACHED_STATES = 8;
  private static final int CACHED_DELTAS = 2 * FullVersions.MOST_DELTAS;

  private final CommitLog log;
  private final Runnable beforeAppend;
  private final Cache<Long, Version> versions;
  private final Cache<Long, State> states;
  private final Cache<Long, Optional<TableDelta>> deltas;
  private final String lineage;

  private volatile VersionNumbers numbers;

  /** Whether an entry has shown the last jump to be right. */
  private volatile boolean isSettled;

  VersionLog(CommitLog log, VersionNumbers numbers, Runnable beforeAppend) {
    this.beforeAppend = beforeAppend;
    this.log = log;
    this.numbers = numbers;
    lineage = new String(SavedJson.write(numbers), StandardCharsets.UTF_8);
    isSettled = numbers.jumps().isEmpty();
    versions = Caffeine.newBuilder().maximumSize(CACHED_VERSIONS).build();
    states = Caffeine.newBuilder().maximumSize(CACHED_STATES).build();
    deltas = Caffeine.newBuilder().maximumSize(CACHED_DELTAS).build();
  }

  static void create(CommitLog log, Instant now) {
    Version empty =
        new Version(0, 0, now, List.of(), "", List.of(), JsonNodeFactory.instance.objectNode());
    log.create(SavedJson.write(empty), StateCodec.encode(State.EMPTY));
  }

  /** Returns text that never changes, and that differs between a store and each backup of it. */
  public String lineage() {
    return lineage;
  }

  /** Returns the confirmed last version. */
  public Version head() {
    return last(log::head);
  }

  /** As {@link #head}. See {@link CommitLog#headUnshared}. */
  public Version headUnshared() {
    return last(log::headUnshared);
  }

  private Version last(LongSupplier slot) {
    Optional<Version> head;
    do {
      head = version(numberIn(slot.getAsLong()));
    } while (head.isEmpty());
    return head.get();
  }

  /**
   * Returns the number of a confirmed version, almost always the last. See {@link CommitLog#peek}.
   */
  public long peek() {
    return numberIn(log.peek());
  }

  /**
   * Returns whether this version or a later one has been published. Costs nothing if it is known to
   * be.
   */
  public boolean has(long number) {
    return number >= 0 && (number <= numberIn(log.knownHead()) || number <= numberIn(log.head()));
  }

  /** Returns whether this process knows of a later version. Costs nothing. */
  public boolean isSuperseded(long number) {
    return number < numberIn(log.knownHead());
  }

  /** Returns the number of the version after this one. Only a restored store skips any. */
  public long after(long number) {
    return step(number, 1);
  }

  /** Returns the number of the version before this one, which is negative for version 0. */
  public long before(long number) {
    return step(number, -1);
  }

  /** Returns the number that is so many versions later, or earlier if that is negative. */
  public long step(long number, long versions) {
    return numberIn(slotOf(number) + versions);
  }

  /** Returns how many versions there are after one, up to and with another. */
  public long countBetween(long after, long upTo) {
    return slotOf(upTo) - slotOf(after);
  }

  /** Returns whether a restore skipped this number, so that no version here has it. */
  public boolean isSkipped(long number) {
    return step(number, 0) != number;
  }

  /** Returns the numbers of a copy of this log, whose next version is to be {@code next}. */
  VersionNumbers numbersGoingOnAt(long next) {
    long slot = log.head() + 1;
    return numbers().jumpingAt(slot, next);
  }

  /** Returns a published version, unless its entry is gone. */
  public Optional<Version> version(long number) {
    return cached(versions, number, VersionLog::versionIn);
  }

  /** Returns a published version's state, unless its entry is gone. */
  public Optional<State> state(long number) {
    return cached(states, number, entry -> StateCodec.decode(entry.body()));
  }

  /** Returns what a published version added to the tables, unless it has no delta or no entry. */
  public Optional<TableDelta> delta(long number) {
    return deltas.get(number, absent -> state(number).flatMap(it -> TableDelta.of(number, it)));
  }

  /** Tries to publish a version. If this throws, the outcome is unknown. */
  public CommitLog.Outcome append(Version version, State state) {
    beforeAppend.run();
    byte[] summary = SavedJson.write(version);
    byte[] body = StateCodec.encode(state);
    CommitLog.Outcome outcome = log.append(slotOf(version.number()), summary, body);
    if (outcome == CommitLog.Outcome.WON) {
      // Copies, which the caller cannot change, and which equal what any other process reads.
      versions.put(version.number(), SavedJson.read(summary, Version.class));
      states.put(version.number(), StateCodec.decode(body));
    }
    return outcome;
  }

  /** Deletes old entries, but none from {@code number} on. */
  public void dropBefore(long number) {
    log.dropBefore(slotOf(number));
  }

  private <T> Optional<T> cached(Cache<Long, T> cache, long number, Function<EntryFile, T> reader) {
    if (isSkipped(number)) {
      return Optional.empty();
    }
    long slot = slotOf(number);
    return Optional.ofNullable(cache.get(number, absent -> log.read(slot, reader).orElse(null)));
  }

  private long numberIn(long slot) {
    return numbers().numberIn(slot);
  }

  private long slotOf(long number) {
    return numbers().slotAtOrBefore(number);
  }

  /**
   * An earlier release can open a backup, and publishes there without the jump. So once there is an
   * entry at or after the last jump, that entry decides.
   */
  private VersionNumbers numbers() {
    if (isSettled) {
      return numbers;
    }
    long jump = numbers.lastJumpSlot();
    long slot = log.knownHead() < 0 ? log.head() : log.knownHead();
    while (slot >= jump && !isSettled) {
      Optional<Version> found = log.read(slot, VersionLog::versionIn);
      if (found.isPresent()) {
        numbers = numbers.jumpingAt(jump, found.get().number() - (slot - jump));
        isSettled = true;
      } else {
        slot = log.head();
      }
    }
    return numbers;
  }

  private static Version versionIn(EntryFile entry) {
    return SavedJson.read(entry.summary(), Version.class);
  }
}
