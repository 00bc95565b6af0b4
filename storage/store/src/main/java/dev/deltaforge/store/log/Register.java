package dev.deltaforge.store.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.Damage;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;

/** A small record that processes change one at a time: a log whose last entry is its value. */
public final class Register<T> {
  private static final byte[] NO_BODY = {};

  private final CommitLog log;
  private final Class<T> type;
  private final CoalescedCall<Void, T> peeks = new CoalescedCall<>(waiting -> peek());
  private final AtomicReference<Held<T>> held = new AtomicReference<>();

  private record Held<T>(long number, int format, T value) {}

  /** A confirmed value, as one process tells it to another. */
  public record Entry(long number, int format, String json) {}

  public Register(CommitLog log, Class<T> type) {
    this.log = log;
    this.type = type;
  }

  /** Makes a register in a log that no other process knows yet. */
  public static void create(CommitLog log, Object value) {
    log.create(SavedJson.write(value), NO_BODY);
  }

  /** Returns the confirmed value. */
  public T get() {
    return current(log::head).value;
  }

  /** Returns a confirmed value that is almost always the newest. See {@link CommitLog#peek}. */
  public T peek() {
    return current(log::peek).value;
  }

  /** As {@link #peek}, but concurrent callers share one look at the storage. */
  public T peekShared() {
    return peeks.join(null);
  }

  /** Returns the newest value that this process has confirmed. Only the first call costs a read. */
  public T known() {
    Held<T> last = held.get();
    return last != null && last.number >= log.knownHead() ? last.value : get();
  }

  /** Returns the confirmed number of the entry that holds the value, and reads that. */
  public long number() {
    return current(log::head).number;
  }

  /** As {@link #number}, but free: it is the last that this process has read, or -1. */
  public long knownNumber() {
    Held<T> last = held.get();
    return last == null ? -1 : last.number;
  }

  /** Returns the newest entry that this process has confirmed. Only the first call costs a read. */
  public Entry knownEntry() {
    var unused = known();
    Held<T> last = held.get();
    return new Entry(last.number, last.format, new String(SavedJson.write(last.value), UTF_8));
  }

  /** Takes another process's {@link #knownEntry}, which spares this one the read. */
  public void learn(Entry entry) {
    hold(new Held<>(entry.number, entry.format, SavedJson.read(entry.json.getBytes(UTF_8), type)));
  }

  /**
   * Commits a change, and returns the value after it. The change is applied anew after each lost
   * race, perhaps to a value that has it already.
   */
  public T update(UnaryOperator<T> change) {
    return commit(change, (before, after) -> after.equals(before.value));
  }

  /**
   * Returns when the newest value that this process has seen was written, by the storage's clock.
   */
  public Optional<Instant> writtenAt() {
    return log.writtenAt(log.knownHead());
  }

  /** Returns whether an earlier release wrote its value. Only the first call costs a read. */
  public boolean hasEarlierFormat() {
    return predates(EntryFile.FORMAT);
  }

  /** Returns whether its value has a format below this one. */
  public boolean predates(int format) {
    Held<T> last = held.get();
    return (last == null || last.format < format) && current(log::head).format < format;
  }

  /** Commits the same value in this release's format, unless it is in that. */
  public void raiseFormat() {
    commit(same -> same, (before, after) -> before.format == EntryFile.FORMAT);
  }

  /**
   * Drops the entries before the newest if any has such a value, or cannot be read. That takes up
   * to an epoch of commits that change nothing.
   */
  public void dropEarlierIf(Predicate<T> isUnwanted) {
    long newest = number();
    if (LongStream.range(log.first(), newest).anyMatch(it -> mayHave(it, isUnwanted))) {
      while (log.firstSpared(number()) < newest) {
        commit(same -> same, (before, after) -> log.firstSpared(before.number) >= newest);
      }
      log.dropBefore(number());
    }
  }

  private boolean mayHave(long number, Predicate<T> isUnwanted) {
    return Damage.unlessDamaged(
            () ->
                log.read(number, entry -> isUnwanted.test(SavedJson.read(entry.summary(), type)))
                    .orElse(false))
        .orElse(true);
  }

  private synchronized T commit(UnaryOperator<T> change, BiPredicate<Held<T>, T> isNoChange) {
    while (true) {
      Held<T> before = current(log::head);
      Held<T> after = new Held<>(before.number + 1, EntryFile.FORMAT, change.apply(before.value));
      if (isNoChange.test(before, after.value)) {
        return before.value;
      }
      byte[] json = SavedJson.write(after.value);
      if (log.append(after.number, json, NO_BODY) == CommitLog.Outcome.WON) {
        hold(after);
        if (log.firstSpared(after.number) == after.number) {
          log.dropBefore(after.number);
        }
        return after.value;
      }
    }
  }

  private void hold(Held<T> found) {
    held.updateAndGet(last -> last != null && last.number > found.number ? last : found);
  }

  private Held<T> current(LongSupplier newest) {
    while (true) {
      long number = newest.getAsLong();
      Held<T> last = held.get();
      if (last != null && last.number >= number) {
        return last;
      }
      Optional<Held<T>> read =
          log.read(
              number,
              entry -> new Held<>(number, entry.format(), SavedJson.read(entry.summary(), type)));
      if (read.isPresent()) {
        hold(read.get());
        return read.get();
      }
    }
  }
}
