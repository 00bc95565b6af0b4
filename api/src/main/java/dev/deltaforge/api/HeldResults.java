package dev.deltaforge.api;

import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.api.graph.RowWatch;
import dev.deltaforge.api.graph.SecondCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The results of one call of a {@link Tried} function. Later steps get each as it was emitted, and
 * never while the function is under way, since they may share a scratch buffer with it.
 *
 * <p>A result is copied if it can be. Otherwise it is held as it is, and watched. Unless the watch
 * vouches for them, all results are made again by a {@link SecondCall}.
 */
final class HeldResults<U> implements Consumer<U> {
  private static final long MOST_COPIED_BYTES = 16 << 20;

  private final Thread own = Thread.currentThread();
  private final List<U> rows = new ArrayList<>();
  private final Consumer<Consumer<U>> call;
  private final RowCopier copier;
  private volatile boolean strayed;

  /** Null for as long as all results could be copied. */
  private RowWatch watch;

  private long count;

  private HeldResults(Consumer<Consumer<U>> call, RowCopier copier) {
    this.call = call;
    this.copier = copier;
  }

  /** For a function that has ended by the time of its result. */
  static <U> HeldResults<U> returned() {
    return new HeldResults<>(null, null);
  }

  /** For a function that goes on after a result, and that {@code call} calls again. */
  static <U> HeldResults<U> emittedBy(Consumer<Consumer<U>> call) {
    return new HeldResults<>(
        call, RowCopier.forHolding().allow(MOST_COPIED_BYTES, MOST_COPIED_BYTES));
  }

  @Override
  public void accept(U result) {
    if (Thread.currentThread() != own) {
      strayed = true;
      return;
    }
    count++;
    if (watch == null) {
      try {
        rows.add(copier == null ? result : copier.copy(result));
        return;
      } catch (RowCopier.CannotCopy e) {
        watch = RowWatch.bounded();
      }
    }
    watch.add(result);
    if (!watch.hasDoubts()) {
      rows.add(result);
    }
  }

  boolean hasStrayed() {
    return strayed;
  }

  /** Returns what passes the results on. Call it as soon as the function has ended. */
  Consumer<Consumer<U>> close() {
    if (watch == null || watch.vouchesForAll()) {
      return rows::forEach;
    }
    rows.clear();
    return this::makeAgain;
  }

  private void makeAgain(Consumer<U> out) {
    long again = SecondCall.passOn(call, out);
    if (again != count) {
      throw new IllegalStateException(
          "a second call gave %d rows and not %d. A function must not change or use up its argument"
              .formatted(again, count));
    }
  }
}
