package dev.deltaforge.sql.runtime;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * Gives each row of a sorted partition a value.
 *
 * @param peers whether the ORDER BY leaves two rows equal
 */
public record Windows<T>(Iterable<T> rows, BiPredicate<T, T> peers, BiConsumer<T, Object> out) {
  public void rowNumber() {
    running(false, "COUNT", row -> row);
  }

  public void rank() {
    ranks(false);
  }

  public void denseRank() {
    ranks(true);
  }

  public void lag(long offset, Function<T, Object> value, Function<T, Object> absent) {
    Deque<T> recent = new ArrayDeque<>();
    for (T row : rows) {
      recent.add(row);
      out.accept(row, recent.size() > offset ? value.apply(recent.remove()) : absent.apply(row));
    }
  }

  public void lead(long offset, Function<T, Object> value, Function<T, Object> absent) {
    Deque<T> waiting = new ArrayDeque<>();
    for (T row : rows) {
      waiting.add(row);
      if (waiting.size() > offset) {
        out.accept(waiting.remove(), value.apply(row));
      }
    }
    waiting.forEach(row -> out.accept(row, absent.apply(row)));
  }

  /** Folds all rows up to each, or up to its last peer. */
  public void running(boolean withPeers, String fold, Function<T, Object> value) {
    List<T> waiting = new ArrayList<>();
    Object total = null;
    for (T row : rows) {
      if (!waiting.isEmpty() && !(withPeers && peers.test(waiting.get(0), row))) {
        give(waiting, total);
      }
      total = add(fold, total, value.apply(row));
      waiting.add(row);
    }
    give(waiting, total);
  }

  /** Folds each row and so many before it. */
  public void sliding(long before, String fold, Function<T, Object> value) {
    Deque<T> frame = new ArrayDeque<>();
    for (T row : rows) {
      frame.add(row);
      Object total = null;
      for (T each : frame) {
        total = add(fold, total, value.apply(each));
      }
      out.accept(row, total);
      if (frame.size() > before) {
        frame.remove();
      }
    }
  }

  private void give(List<T> waiting, Object total) {
    waiting.forEach(row -> out.accept(row, total));
    waiting.clear();
  }

  private void ranks(boolean isDense) {
    long number = 0;
    long rank = 0;
    T last = null;
    for (T row : rows) {
      number++;
      if (last == null || !peers.test(last, row)) {
        rank = isDense ? rank + 1 : number;
      }
      last = row;
      out.accept(row, rank);
    }
  }

  /** The total of no values is null, even for a count. */
  private static Object add(String fold, Object total, Object value) {
    if (value == null) {
      return total;
    }
    return switch (fold) {
      case "COUNT" -> total == null ? 1L : (Long) total + 1;
      case "SUM" -> total == null ? value : ((BigDecimal) total).add((BigDecimal) value);
      default -> Values.extreme(fold.equals("MAX") ? 1 : -1, total, value);
    };
  }
}
