package dev.deltaforge.engine.operator;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.watch.TaskMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Calls the function of a {@code tryMap} twice for each row, and stops the run if the two disagree.
 *
 * <p>An exception that is collected may leave a static buffer half full for whichever call comes
 * next. That may be in another task, and before anybody has heard of the exception, so no call is
 * above suspicion. The first call also tells whether the function throws, so the second can pass
 * each result on at once, as {@code flatMap} does.
 *
 * <p>A row whose type cannot be saved may hold a stream that a call uses up. It is tried once, and
 * its results are held back until the function has returned. For one thread.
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

  private CheckedAttempts(Node.FlatMap<S, T> map) {
    this.map = map;
  }

  /** Returns a map that makes the same {@link Node.Attempt}s, and checks them. */
  public static <S, T> Node.FlatMap<S, T> of(Node.FlatMap<S, T> map) {
    return new Node.FlatMap<>(map.name(), map.from(), new CheckedAttempts<>(map));
  }

  @Override
  public void accept(S row, Consumer<T> out) {
    Call call = row != null && IS_DATA.get(row.getClass()) ? twice(row, out) : once(row, out);
    if (call.threw()) {
      monitor.noteCollected();
      out.accept(call.end);
    }
  }

  private Call twice(S row, Consumer<T> out) {
    Call first;
    arrays.note(row);
    long start = TaskMonitor.cpuNanos();
    try {
      first = call(row, result -> {});
      monitor.excuseSince(start);
    } finally {
      arrays.restore();
    }
    monitor.checkWithinFunction();
    Call second = call(row, first.threw() ? result -> {} : out);
    if (first.threw() != second.threw() || (!first.threw() && first.sketch != second.sketch)) {
      monitor.noteCutShort();
      throw OperatorFailures.triesDifferently(resultName());
    }
    return second;
  }

  private Call once(S row, Consumer<T> out) {
    List<T> held = new ArrayList<>();
    Call only = call(row, held::add);
    if (!only.threw()) {
      if (held.stream().mapToLong(CheckedAttempts::sketchOf).sum() != only.sketch) {
        throw OperatorFailures.changesHeldResult(resultName());
      }
      held.forEach(out);
    }
    return only;
  }

  private Call call(S row, Consumer<T> results) {
    Call call = new Call(results);
    map.function().accept(row, call);
    return call;
  }

  private String resultName() {
    return map.name().substring(Node.Attempt.PREFIX.length());
  }

  private static long sketchOf(Object result) {
    return RowSketch.of(((Node.Attempt) result).results().get(0));
  }

  /** One call of the function. */
  private final class Call implements Node.Attempt.Eager<T> {
    private final Consumer<T> results;
    private long sketch;
    private T end;

    Call(Consumer<T> results) {
      this.results = results;
    }

    @Override
    public void acceptResult(T result) {
      monitor.checkWithinFunction();
      sketch += sketchOf(result);
      results.accept(result);
    }

    @Override
    public void accept(T last) {
      end = last;
    }

    boolean threw() {
      return ((Node.Attempt) end).threw();
    }
  }
}
