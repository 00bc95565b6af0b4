package dev.deltaforge.store.metadata;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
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

  VersionLog(CommitLog log) {
    this(log, () -> {});
  }

  VersionLog(CommitLog log, Runnable beforeAppend) {
    this.log = log;
    this.beforeAppend = beforeAppend;
    versions = Caffeine.newBuilder().maximumSize(CACHED_VERSIONS).build();
    states = Caffeine.newBuilder().maximumSize(CACHED_STATES).build();
    deltas = Caffeine.newBuilder().maximumSize(CACHED_DELTAS).build();
  }

  static void create(CommitLog log, Instant now) {
    Version empty =
        new Version(0, 0, now, List.of(), "", List.of(), JsonNodeFactory.instance.objectNode());
    log.create(SavedJson.write(empty), StateCodec.encode(State.EMPTY));
  }

  /** Returns the confirmed last version. */
  public Version head() {
    return last(log::head);
  }

  /** As {@link #head}. See {@link CommitLog#headUnshared}. */
  public Version headUnshared() {
    return last(log::headUnshared);
  }

  private Version last(LongSupplier number) {
    Optional<Version> head;
    do {
      head = version(number.getAsLong());
    } while (head.isEmpty());
    return head.get();
  }

  /**
   * Returns the number of a confirmed version, almost always the last. See {@link CommitLog#peek}.
   */
  public long peek() {
    return log.peek();
  }

  /** Returns whether the version has been published. Costs nothing if it is known to be. */
  public boolean has(long number) {
    return number >= 0 && (number <= log.knownHead() || number <= log.head());
  }

  /** Returns whether this process knows of a later version. Costs nothing. */
  public boolean isSuperseded(long number) {
    return number < log.knownHead();
  }

  /** Returns a published version, unless its entry is gone. */
  public Optional<Version> version(long number) {
    return cached(versions, number, entry -> SavedJson.read(entry.summary(), Version.class));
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
    CommitLog.Outcome outcome = log.append(version.number(), summary, body);
    if (outcome == CommitLog.Outcome.WON) {
      // Copies, which the caller cannot change, and which equal what any other process reads.
      versions.put(version.number(), SavedJson.read(summary, Version.class));
      states.put(version.number(), StateCodec.decode(body));
    }
    return outcome;
  }

  /** Deletes old entries, but none from {@code number} on. */
  public void dropBefore(long number) {
    log.dropBefore(number);
  }

  private <T> Optional<T> cached(Cache<Long, T> cache, long number, Function<EntryFile, T> reader) {
    return Optional.ofNullable(cache.get(number, absent -> log.read(number, reader).orElse(null)));
  }
}
