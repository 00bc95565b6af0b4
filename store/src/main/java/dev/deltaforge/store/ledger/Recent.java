package dev.deltaforge.store.ledger;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;

/** The most recently used values, by number. Threads that miss the same one load it once. */
final class Recent<V> {
  private final int capacity;
  private final LongFunction<Optional<V>> loader;
  private final Map<Long, Cell> cells = new LinkedHashMap<>(16, 0.75f, true);

  Recent(int capacity, LongFunction<Optional<V>> loader) {
    this.capacity = capacity;
    this.loader = loader;
  }

  Optional<V> get(long number) {
    Cell cell = cell(number);
    synchronized (cell) {
      if (cell.value.isEmpty()) {
        cell.value = loader.apply(number);
      }
      return cell.value;
    }
  }

  void put(long number, V value) {
    Cell cell = cell(number);
    synchronized (cell) {
      cell.value = Optional.of(value);
    }
  }

  private synchronized Cell cell(long number) {
    Cell cell = cells.computeIfAbsent(number, absent -> new Cell());
    if (cells.size() > capacity) {
      cells.remove(cells.keySet().iterator().next());
    }
    return cell;
  }

  private final class Cell {
    Optional<V> value = Optional.empty();
  }
}
