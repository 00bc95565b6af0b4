package dev.deltaforge.api;

import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.api.graph.RowRefusedException;
import dev.deltaforge.api.graph.RowWatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The results of one call of a {@link Tried} function. Later steps get each as it was emitted, and
 * never while the function is under way, since they may share a scratch buffer with it.
 *
 * <p>A result is copied if it can be. Otherwise it is held as it is, and watched. If the function
 * goes on to change it, the result is made again, by a call that is stopped right after it.
 */
final class HeldResults<U> implements Consumer<U> {
  private static final long MOST_COPIED_BYTES = 16 << 20;

  /** The time to make results again grows with the square of their number. */
  private static final int MOST_MADE_AGAIN = 10_000;

  private final Thread own = Thread.currentThread();
  private final List<U> rows = new ArrayList<>();
  private final Consumer<Consumer<U>> call;
  private final RowCopier copier;
  private volatile boolean strayed;

  /** Null for as long as all results could be copied. */
  private RowWatch watch;

  private int copied;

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
    } else if (watch == null) {
      try {
        rows.add(copier == null ? result : copier.copy(result));
        copied++;
        return;
      } catch (RowCopier.CannotCopy e) {
        watch = new RowWatch();
      }
    }
    watch.add(result);
    rows.add(result);
  }

  boolean hasStrayed() {
    return strayed;
  }

  /** Returns what passes the results on. Call it as soon as the function has ended. */
  Consumer<Consumer<U>> close() {
    Optional<String> changed = watch == null ? Optional.empty() : watch.changed();
    if (changed.isEmpty()) {
      return rows::forEach;
    } else if (rows.size() - copied > MOST_MADE_AGAIN) {
      throw refusal(changed.get());
    }
    return out -> {
      rows.subList(0, copied).forEach(out);
      checkRepeatable();
      for (int i = copied; i < rows.size(); i++) {
        out.accept(new Repeat(i).result());
      }
    };
  }

  private void checkRepeatable() {
    long[] count = {0};
    call.accept(result -> count[0]++);
    if (count[0] != rows.size()) {
      throw notRepeatable(count[0]);
    }
  }

  private RuntimeException notRepeatable(long count) {
    return new IllegalStateException(
        "a second call gave %d rows and not %d. A function must not change or use up its argument"
            .formatted(count, rows.size()));
  }

  private static RowRefusedException refusal(String type) {
    return new RowRefusedException(
        "A function under tryFlatMap changes a %s that it has emitted, and that cannot be copied. Emit a new object each time, or an immutable record."
            .formatted(type));
  }

  /** A call that ends at one result. */
  private final class Repeat implements Consumer<U> {
    private final RowWatch unwinding = new RowWatch();
    private final int index;
    private int seen;
    private U result;

    Repeat(int index) {
      this.index = index;
    }

    U result() {
      try {
        call.accept(this);
      } catch (Stop expected) {
        // The result is in hand.
      }
      if (seen <= index) {
        throw notRepeatable(seen);
      }
      Optional<String> changed = unwinding.changed();
      if (changed.isPresent()) {
        throw refusal(changed.get());
      }
      return result;
    }

    @Override
    public void accept(U next) {
      if (seen++ == index) {
        result = next;
        unwinding.add(next);
        throw new Stop();
      }
    }
  }

  /** An error, so that it passes a function's {@code catch (Exception e)}. */
  private static final class Stop extends Error {
    private static final long serialVersionUID = 1;

    Stop() {
      super("The result has been made again.", null, false, false);
    }
  }
}
