package dev.deltaforge.api;

import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.api.graph.RowRefusedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The results of one call of a {@link Tried} function. Later steps get each as it was emitted, and
 * never while the function is under way, since they may share a scratch buffer with it. So a
 * result's mutable parts are copied, and a result that cannot be copied exactly is refused.
 */
final class HeldResults<U> implements Consumer<U> {
  /** Many results that point to one mutable list must not fill the heap with its copies. */
  private static final long MOST_COPIED_BYTES = 256 << 20;

  private final Thread own = Thread.currentThread();
  private final List<U> rows = new ArrayList<>();
  private final RowCopier copier;
  private volatile boolean strayed;

  /** Is thrown only at the end, where the function cannot catch it. */
  private RowCopier.CannotCopy refusal;

  private HeldResults(RowCopier copier) {
    this.copier = copier;
  }

  /** For a function that has ended by the time of its result. */
  static <U> HeldResults<U> returned() {
    return new HeldResults<>(null);
  }

  /** For a function that goes on after a result. */
  static <U> HeldResults<U> emitted() {
    return new HeldResults<>(RowCopier.forHolding().allow(MOST_COPIED_BYTES, MOST_COPIED_BYTES));
  }

  @Override
  public void accept(U result) {
    if (Thread.currentThread() != own) {
      strayed = true;
    } else if (refusal == null) {
      try {
        rows.add(copier == null ? result : copier.copy(result));
      } catch (RowCopier.CannotCopy e) {
        refusal = e;
        rows.clear();
      }
    }
  }

  boolean hasStrayed() {
    return strayed;
  }

  /** Returns the results, once the function has ended without an exception. */
  List<U> all() {
    if (refusal != null) {
      throw new RowRefusedException(
          """
          tryFlatMap cannot hold a result with %s, because %s. Emit records whose collections are \
          made once by List.copyOf, Set.copyOf or Map.copyOf. Or return all results from tryMap, \
          and divide them by flatMap."""
              .formatted(refusal.getMessage(), refusal.reason()));
    }
    return rows;
  }
}
