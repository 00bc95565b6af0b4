package dev.deltaforge.api.graph;

import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Compares a row with its copy, which {@code equals} cannot do for a row that holds an array. */
enum RowContents {
  /** Sets and maps must iterate in the same order too. */
  IN_ORDER,

  /** Their order counts only if they are linked. Twins need not have the same hash codes. */
  IN_ANY_HASH_ORDER,

  /** As {@link #IN_ORDER}, but for objects of unknown classes, which the copier has not made. */
  AS_COPIED;

  boolean areSame(Object original, Object copy) {
    if (original == copy || original == null || copy == null) {
      return original == copy;
    } else if (original instanceof Object[] array && copy instanceof Object[] other) {
      boolean same = array.length == other.length;
      for (int i = 0; same && i < array.length; i++) {
        same = areSame(array[i], other[i]);
      }
      return same;
    } else if (original instanceof Number) {
      return original.equals(copy);
    } else if (original instanceof Record) {
      return original.getClass().getName().equals(copy.getClass().getName())
          && areSame(partsOf(original), partsOf(copy));
    } else if (original instanceof Enum<?> constant && copy instanceof Enum<?> other) {
      return constant.name().equals(other.name());
    } else if (original instanceof Optional<?> maybe && copy instanceof Optional<?> other) {
      return areSame(maybe.orElse(null), other.orElse(null));
    } else if (original instanceof Collection<?> all && copy instanceof Collection<?> other) {
      return areSameInOrder(all, other)
          || (ignoresOrderOf(other) && all instanceof Set<?> set && set.equals(other));
    } else if (original instanceof Map<?, ?> map && copy instanceof Map<?, ?> other) {
      return (areSameInOrder(map.keySet(), other.keySet())
              && areSameInOrder(map.values(), other.values()))
          || (ignoresOrderOf(other) && areSameByKey(map, other));
    }
    return Objects.deepEquals(original, copy) || (this == AS_COPIED && isForeign(original));
  }

  private static boolean isForeign(Object value) {
    RowClass.Kind kind = RowClass.of(value.getClass()).kind();
    return kind == RowClass.Kind.UNKNOWN || kind == RowClass.Kind.FINAL;
  }

  private static Object[] partsOf(Object record) {
    return RowClass.of(record.getClass()).partsOf(record);
  }

  private boolean ignoresOrderOf(Object copy) {
    return this == IN_ANY_HASH_ORDER
        && !(copy instanceof LinkedHashSet || copy instanceof LinkedHashMap);
  }

  private boolean areSameByKey(Map<?, ?> map, Map<?, ?> other) {
    return map.keySet().equals(other.keySet())
        && map.entrySet().stream().allMatch(it -> areSame(it.getValue(), other.get(it.getKey())));
  }

  boolean areSameInOrder(Collection<?> originals, Collection<?> copies) {
    if (originals.size() != copies.size()) {
      return false;
    }
    Iterator<?> each = copies.iterator();
    for (Object original : originals) {
      if (!areSame(original, each.next())) {
        return false;
      }
    }
    return true;
  }
}
