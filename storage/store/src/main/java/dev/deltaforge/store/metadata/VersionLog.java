package dev.deltaforge.store.metadata;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.log.CommitLog;
import dev.deltaforge.store.log.EntryFile;
import dev.deltaforge.store.log.IdentityGuard;
import dev.deltaforge.store.log.SavedJson;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.StoreIdentity;
import dev.deltaforge.store.model.Version;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The published versions. An entry's summary is the version, and its body the state. */
public final class VersionLog {

  private static final int CACHED_VERSIONS = 256;
  private static final int CACHED_STATES = 8;
  private static final int CACHED_DELTAS = 2 * FullVersions.MOST_DELTAS;

  /** Matters only if the clock has gone back since an earlier restore. */
  private static final long LEAST_JUMP = 1_000_000;

  private static final long WIDEST_SPREAD = 10_000_000_000L;

  private final CommitLog log;

  private final Cache<Long, Version> versions;
  private final Cache<Long, SavedState> states;
  private final Manifests manifests;
  private final Cache<Long, Optional<TableDelta>> deltas;
  private final StoreIdentity identity;
  private final IdentityGuard identityGuard;
  private final CopyOrigin.Place place;
  private final VersionHighWaterMark highWaterMark;
  private final LongSupplier oldestKept;
  private final AtomicReference<Checked> checked;
  private final AtomicLong knownInputVersion = new AtomicLong();
  private volatile boolean isReadyToPublish;

  /** Numbers that the entry in {@code slot} has shown to be right up to there. */
  private record Checked(VersionNumbers numbers, long slot) {}

  VersionLog(
      CommitLog log,
      Manifests manifests,
      CopyOrigin.Place place,
      CopyOrigin.Charter charter,
      IdentityGuard identityGuard,
      VersionHighWaterMark highWaterMark,
      LongSupplier oldestKept) {
    this.oldestKept = oldestKept;
    this.log = log;
    this.manifests = manifests;
    this.place = place;
    this.identityGuard = identityGuard;
    this.highWaterMark = highWaterMark;
    checked = new AtomicReference<>(new Checked(charter.origin().numbers(), 0));
    identity = charter.identity();
    versions = Caffeine.newBuilder().maximumSize(CACHED_VERSIONS).build();
    states = Caffeine.newBuilder().maximumSize(CACHED_STATES).build();
    deltas = Caffeine.newBuilder().maximumSize(CACHED_DELTAS).build();
  }

  static void create(CommitLog log, Instant now) {
    Version empty = Version.empty(now);
    log.create(SavedJson.write(empty), StateCodec.encode(State.EMPTY));
  }

  StoreIdentity identity() {
    return identity;
  }

  IdentityGuard identityGuard() {
    return identityGuard;
  }

  /** Returns the confirmed last version. */
  public Version head() {
    return last(log::head);
  }

  /** Returns when the last version was written, by the storage's clock. */
  public Optional<Instant> lastWrittenAt() {
    return log.writtenAt(log.peek());
  }

  /** Returns when a version was written, by the storage's clock. */
  Optional<Instant> writtenAt(long number) {
    return log.writtenAt(slotOf(number));
  }

  /** Returns the later of a version's times, by its publisher's clock and by the storage's. */
  public Optional<Instant> publishedByEitherClock(long number) {
    return version(number)
        .map(Version::published)
        .map(own -> writtenAt(number).filter(own::isBefore).orElse(own));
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
    knownInputVersion.accumulateAndGet(head.get().inputVersion(), Math::max);
    return head.get();
  }

  /** Returns the input version of the newest head that this process has asked for. */
  public long knownInputVersion() {
    return knownInputVersion.get();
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
    return number >= 0 && (isIn(number, log.knownHead()) || isIn(number, log.head()));
  }

  /** Returns whether this process knows of a later version. Costs nothing. */
  public boolean isSuperseded(long number) {
    long head = log.knownHead();
    return number < numbersUpTo(number).numberIn(head);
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
    VersionNumbers numbers = numbersUpTo(number);
    return numbers.numberIn(numbers.slotAtOrBefore(number)) != number;
  }

  /**
   * Must come before a process asks which number it is to publish. A plain copy of a store, or one
   * whose disk was rolled back, skips numbers here, as a backup does when it is made.
   */
  public void prepareToPublish(Instant now) {
    if (isReadyToPublish) {
      return;
    }
    synchronized (this) {
      if (isReadyToPublish) {
        return;
      }
      identityGuard.check();
      long used = highestUsed();
      if (mustJump(used)) {
        VersionNumbers ofCopy = numbersOfCopy(now, used);
        // A rival marks the store before it publishes, so this never jumps after its version.
        if (mustJump(used)) {
          place.save(ofCopy, identity);
        }
      }
      place.markAsOriginal();
      checked.set(new Checked(place.numbers(), 0));
      isReadyToPublish = true;
    }
  }

  /** The numbers of another copy that stood here count only if this one would soon reach them. */
  private long highestUsed() {
    // Read before the log, which in a sound store can then only be further on.
    long used = highWaterMark.highest();
    for (long number : highWaterMark.numbersOfPlace()) {
      if (number > used && number < numberIn(log.headUnshared() + 1) + LEAST_JUMP) {
        used = number;
      }
    }
    return used;
  }

  private boolean mustJump(long used) {
    return place.mayBePlainCopy() || (used > 0 && numberIn(log.headUnshared() + 1) <= used);
  }

  /**
   * Returns numbers that go on with one that neither the original nor an earlier copy will reach.
   * It is the time in microseconds, which outruns any store, and which a JSON number holds exactly.
   */
  VersionNumbers numbersOfCopy(Instant now) {
    return numbersOfCopy(now, 0);
  }

  private VersionNumbers numbersOfCopy(Instant now, long used) {
    long head = log.head();
    VersionNumbers numbers = numbers();
    // The original may have a jump that it has not used yet.
    long highest = Math.max(numbers.numberIn(head + 1) - 1, used);
    long time = now.toEpochMilli() * 1000;
    long lag = highest + LEAST_JUMP - time;
    if (lag <= 0) {
      return numbers.jumpingAt(head + 1, time);
    }
    // A clock that lags behind the numbers does not keep two copies apart, so chance does.
    long spread = ThreadLocalRandom.current().nextLong(Math.min(lag, WIDEST_SPREAD));
    return numbers.jumpingAt(head + 1, highest + LEAST_JUMP + spread);
  }

  /** Returns a published version, unless its entry is gone. */
  public Optional<Version> version(long number) {
    return cached(versions, number, slot -> log.read(slot, VersionLog::versionIn));
  }

  /**
   * Returns whether this version's release recorded neither a rule for clean-up nor a backup's
   * jump.
   */
  public boolean predatesFormatFour(long number) {
    return log.read(slotOf(number), entry -> entry.format() < 4).orElse(false);
  }

  /** Returns a published version's state, unless clean-up has taken it. */
  public Optional<State> state(long number) {
    return saved(number).map(SavedState::state);
  }

  /** As {@link #state}, with its layout. */
  public Optional<SavedState> saved(long number) {
    try {
      return cached(states, number, slot -> log.read(slot, EntryFile::body).map(manifests::read));
    } catch (DamagedFileException e) {
      // An expired version's manifests go before its entry does.
      if (number >= oldestKept.getAsLong()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Reads a version's entry to its end, but no manifest. Returns false if the entry is gone. */
  public boolean hasWholeEntry(long number) {
    return log.read(slotOf(number), EntryFile::body).map(StateCodec::decodeRoot).isPresent();
  }

  /** What an entry itself holds: its version, and the part of its state that is in no manifest. */
  public record Inline(Version version, State state) {}

  /**
   * Returns the readable entries before a version's that clean-up drops only with it, oldest first.
   */
  public List<Inline> entriesBeside(long number) {
    long slot = slotOf(number);
    return LongStream.range(log.firstSpared(slot), slot)
        .mapToObj(it -> Damage.unlessDamaged(() -> log.read(it, VersionLog::inlineIn)))
        .flatMap(it -> it.flatMap(entry -> entry).stream())
        .toList();
  }

  /**
   * Returns the versions, also expired ones, whose entries can be read, newest first and without 0.
   * It goes by slots, so unlike {@link #before} it does not need the newest entry.
   */
  public Stream<Version> stillReadable() {
    return Stream.iterate(log.head(), slot -> slot > 0, slot -> slot - 1)
        .flatMap(slot -> Damage.unlessDamaged(() -> log.read(slot, VersionLog::versionIn)).stream())
        .takeWhile(Optional::isPresent)
        .map(Optional::get);
  }

  /** Returns the input version of the newest version that is not damaged, or else 0. */
  public long readableInputVersion() {
    return Damage.unlessDamaged(this::head)
        .or(() -> stillReadable().findFirst())
        .map(Version::inputVersion)
        .orElse(0L);
  }

  /** Returns how many versions have been published, and reads none. */
  public long count() {
    return log.head();
  }

  private static Inline inlineIn(EntryFile entry) {
    return new Inline(versionIn(entry), StateCodec.decode(entry.body()));
  }

  /** Returns whether clean-up drops the entries of two versions only together. */
  public boolean shareAnEpoch(long one, long other) {
    return log.firstSpared(slotOf(one)) == log.firstSpared(slotOf(other));
  }

  public Manifests manifests() {
    return manifests;
  }

  /** Returns what a published version added to the tables, unless it has no delta or no entry. */
  public Optional<TableDelta> delta(long number) {
    return deltas.get(number, absent -> state(number).flatMap(it -> TableDelta.of(number, it)));
  }

  /** See {@link CommitLog#expectAppend}. */
  public void expectAppend() {
    log.expectAppend();
  }

  /** Tries to publish a version. If this throws, the outcome is unknown. */
  public CommitLog.Outcome append(Version version, SavedState state) {

    byte[] summary = SavedJson.write(version);
    byte[] body = state.encode();
    log.checkSameLog();
    CommitLog.Outcome outcome = log.append(slotOf(version.number()), summary, body);
    if (outcome == CommitLog.Outcome.WON) {
      // A copy, which the caller cannot change, and which equals what any other process reads.
      versions.put(version.number(), SavedJson.read(summary, Version.class));
      states.put(version.number(), state);
      highWaterMark.note(version.number());
      place.markAsOriginal();
    }
    return outcome;
  }

  /** Deletes old entries, but none from {@code number} on. */
  public void dropBefore(long number) {
    log.dropBefore(slotOf(number));
  }

  private <T> Optional<T> cached(
      Cache<Long, T> cache, long number, LongFunction<Optional<T>> readSlot) {
    if (isSkipped(number)) {
      return Optional.empty();
    }
    long slot = slotOf(number);
    // The newest entry vouches only for the last jump.
    if (!checked.get().numbers.jumps().isEmpty()
        && numberFoundIn(slot, number).filter(found -> found != number).isPresent()) {
      throw VersionNumbers.unknown(number);
    }
    T found = cache.get(number, absent -> readSlot.apply(slot).orElse(null));
    // Clean-up deletes by what is gone, so a folder that is away for a moment must not pass for
    // that.
    if (found == null && number >= oldestKept.getAsLong()) {
      throw new DamagedFileException(Folders.LOGS, "it lacks version " + number);
    }
    return Optional.ofNullable(found);
  }

  private long numberIn(long slot) {
    return numbers().numberIn(slot);
  }

  private long slotOf(long number) {
    return numbersUpTo(number).slotAtOrBefore(number);
  }

  private boolean isIn(long number, long lastSlot) {
    return number <= numbersUpTo(number).numberIn(lastSlot);
  }

  /** As {@link #numbers}, but for a published version it reads that one's entry, if any. */
  private VersionNumbers numbersUpTo(long number) {
    Checked last = checked.get();
    long slot = last.numbers.slotAtOrBefore(number);
    boolean isRight =
        last.numbers.numberIn(slot) == number
            && slot <= log.knownHead()
            && (slot <= last.slot || numberFoundIn(slot, number).equals(Optional.of(number)));
    return isRight ? last.numbers : numbers();
  }

  private Optional<Long> numberFoundIn(long slot) {
    return log.read(slot, entry -> versionIn(entry).number());
  }

  /** Returns nothing if the entry is gone. */
  private Optional<Long> numberFoundIn(long slot, long expected) {
    if (versions.getIfPresent(expected) != null) {
      return Optional.of(expected);
    }
    Optional<Version> found = log.read(slot, VersionLog::versionIn);
    found.filter(it -> it.number() == expected).ifPresent(it -> versions.put(expected, it));
    return found.map(Version::number);
  }

  /**
   * Another process may have added a jump since this one read them, or may have published without
   * knowing of one, as an earlier release does. So the newest entry decides.
   */
  private VersionNumbers numbers() {
    while (true) {
      Checked last = checked.get();
      boolean mustLook = log.knownHead() < 0 && !last.numbers.jumps().isEmpty();
      long slot = mustLook ? log.head() : log.knownHead();
      if (slot <= last.slot) {
        return last.numbers;
      }
      long expected = last.numbers.numberIn(slot);
      Optional<Long> found = numberFoundIn(slot, expected);
      if (found.isEmpty()) {
        log.head();
        continue;
      }
      VersionNumbers right =
          found.get() == expected
              ? last.numbers
              : place.numbers().having(slot, found.get(), this::numberFoundIn);
      checked.compareAndSet(last, new Checked(right, slot));
    }
  }

  private static Version versionIn(EntryFile entry) {
    Version version = SavedJson.read(entry.summary(), Version.class);
    // Before format 6 a version had no id. Its entry's writer is as random, and backups keep it.
    return version.id() == null ? version.withId(entry.writer()) : version;
  }
}
