package dev.deltaforge.engine.plan;

import dev.deltaforge.api.graph.RowCopier;
import dev.deltaforge.api.graph.RowRefusedException;
import dev.deltaforge.engine.operator.OperatorFailures;
import dev.deltaforge.engine.operator.Sink;
import dev.deltaforge.engine.watch.TaskMonitor;
import java.util.List;

/**
 * Passes each row to several consumers, none of which can see what another does to the row.
 *
 * <p>All consumers but the last get a copy of the row's mutable parts. If a row cannot be copied,
 * or many rows point to one large collection, the task starts again with the fork {@linkplain
 * #divided divided}. The row is then made once for each consumer.
 */
final class Fork<T> implements Sink<T> {
  /** Branches that are united and divided again multiply their lanes. No wider fork is divided. */
  static final int MOST_LANES = 4096;

  // Copy at most this much for each input record or key, and for each of its further rows. Beyond
  // that, computing the rows again is cheaper.
  private static final long BYTES_A_KEY = 256 << 10;
  private static final long BYTES_A_ROW = 16 << 10;

  private static final long LARGEST_COPY_BYTES = 16 << 20;

  private final TaskMonitor monitor = TaskMonitor.current();
  private final RowCopier copier =
      RowCopier.forConsumers().allow(LARGEST_COPY_BYTES, LARGEST_COPY_BYTES);
  private final List<Sink<T>> consumers;
  private final Runnable divide;
  private long key;

  private Fork(List<Sink<T>> consumers, Runnable divide) {
    this.consumers = consumers;
    this.divide = divide;
  }

  /** Returns a fork that calls {@code divide} for a row that it cannot copy, and drops that row. */
  static <T> Sink<T> copying(List<Sink<T>> consumers, Runnable divide) {
    return new Fork<>(consumers, divide);
  }

  /** Returns a sink whose consumers are its {@linkplain Sink#lanes lanes}. */
  static <T> Sink<T> divided(List<Sink<T>> consumers) {
    return consumers.size() == 1 ? consumers.get(0) : new Divided<>(consumers);
  }

  private record Divided<T>(List<Sink<T>> lanes) implements Sink<T> {
    @Override
    public void accept(T row, long weight) {
      throw new AssertionError("Each lane needs a row of its own.");
    }
  }

  @Override
  public void accept(T row, long weight) {
    boolean canDivide = consumers.size() <= MOST_LANES;
    long bytes = key == monitor.keyMark() ? BYTES_A_ROW : BYTES_A_KEY;
    key = monitor.keyMark();
    int last = consumers.size() - 1;
    try {
      T copy = null;
      for (int served = 0; served < last; served++) {
        if (copy != row) {
          copy =
              canDivide
                  ? copier.allow(bytes, LARGEST_COPY_BYTES).copy(row)
                  : copier.allow(Long.MAX_VALUE, Long.MAX_VALUE).copy(row);
        }
        consumers.get(served).accept(copy, weight);
      }
      consumers.get(last).accept(row, weight);
    } catch (RowCopier.CannotCopy e) {
      if (!canDivide) {
        throw OperatorFailures.refused(
            new RowRefusedException(
                "A row takes over %d paths through the job, and its %s cannot be copied, because %s. Map the row to an immutable record before it branches."
                    .formatted(MOST_LANES, e.getMessage(), e.reason())));
      }
      divide.run();
    }
  }
}
