package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.watch.TaskMonitor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Calls the function of a {@code tryMap} twice for each row, and stops the run if the two disagree.
 *
 * <p>An exception that is collected may leave a static buffer half full for whichever call comes
 * next. That may be in another task, and before anybody has heard of the exception, so no call is
 * above suspicion. A row whose type cannot be saved may hold a stream that a call uses up, and is
 * tried once. For one thread.
 */
public final class CheckedAttempts<S, T> implements BiConsumer<S, Consumer<T>> {
  private static final ClassValue<Boolean> IS_DATA =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            var unused = Codec.of(type);
            return true;
          } catch (IllegalArgumentException cannotBeSaved) {
            return false;
          }
        }
      };

  private final Node.FlatMap<S, T> map;
  private final TaskMonitor monitor = TaskMonitor.current();
  private final SharedArrays arrays = new SharedArrays();
  private long firstSketch;

  private CheckedAttempts(Node.FlatMap<S, T> map) {
    this.map = map;
  }

  /** Returns a map that makes the same {@link Node.Attempt}s, and checks them. */
  public static <S, T> Node.FlatMap<S, T> of(Node.FlatMap<S, T> map) {
    return new Node.FlatMap<>(map.name(), map.from(), new CheckedAttempts<>(map));
  }

  @Override
  public void accept(S row, Consumer<T> out) {
    boolean repeats = row != null && IS_DATA.get(row.getClass());
    if (repeats) {
      rehearse(row);
    }
    map.function()
        .accept(
            row,
            attempt -> {
              if (repeats && sketchOf(attempt) != firstSketch) {
                monitor.noteCutShort();
                throw OperatorFailures.triesDifferently(
                    map.name().substring(Node.Attempt.PREFIX.length()));
              } else if (((Node.Attempt) attempt).threw()) {
                monitor.noteCollected();
              }
              out.accept(attempt);
            });
  }

  /** Keeps none of the results, which may fill much of the heap. */
  private void rehearse(S row) {
    arrays.note(row);
    long start = TaskMonitor.cpuNanos();
    try {
      map.function().accept(row, attempt -> firstSketch = sketchOf(attempt));
      monitor.excuseSince(start);
    } finally {
      arrays.restore();
    }
    monitor.checkWithinFunction();
  }

  private static long sketchOf(Object made) {
    Node.Attempt attempt = (Node.Attempt) made;
    long sum = attempt.threw() ? 1 : 0;
    for (Object result : attempt.results()) {
      sum += RowSketch.of(result);
    }
    return sum;
  }
}
