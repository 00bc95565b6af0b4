package dev.deltaforge.api.graph;

import dev.deltaforge.api.codec.KnownViews;
import dev.deltaforge.api.graph.RowClass.Kind;
import dev.deltaforge.api.graph.RowCopier.CannotCopy;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Puts the {@link RowCopier}'s copies of elements into a collection that iterates in the order of
 * the original, and finds what the original finds.
 */
final class CollectionCopies {
  private static final Set<Class<?>> HASHED =
      Set.of(HashSet.class, LinkedHashSet.class, HashMap.class, LinkedHashMap.class);

  private CollectionCopies() {}

  @SuppressWarnings("unchecked") // The elements are copies of the original's.
  static Object like(Collection<?> original, List<Object> elements) throws CannotCopy {
    if (kindOf(original) != Kind.MUTABLE) {
      if (original instanceof Set) {
        checkFindsByEquals(original);
        return readOnlySet(elements);
      }
      return readOnly(elements);
    } else if (original instanceof TreeSet) {
      Set<Object> sorted = new TreeSet<>(((TreeSet<Object>) original).comparator());
      sorted.addAll(elements);
      return sorted;
    } else if (original instanceof LinkedHashSet) {
      return new LinkedHashSet<>(elements);
    } else if (original instanceof Set) {
      // A table that has grown as the original did also puts further elements where that would.
      Set<Object> grown = new HashSet<>();
      grown.addAll(elements);
      return RowContents.IN_ORDER.areSameInOrder(elements, grown)
          ? grown
          : new LinkedHashSet<>(elements);
    }
    return original instanceof LinkedList ? new LinkedList<>(elements) : new ArrayList<>(elements);
  }

  @SuppressWarnings("unchecked") // The keys are copies of the original's.
  static Object like(Map<?, ?> original, Object[] keys, Object[] values) throws CannotCopy {
    if (kindOf(original) != Kind.MUTABLE) {
      checkFindsByEquals(original);
      return readOnly(fill(KnownViews.newMap(), keys, values));
    } else if (original instanceof TreeMap) {
      return fill(new TreeMap<>(((TreeMap<Object, ?>) original).comparator()), keys, values);
    } else if (original instanceof LinkedHashMap<?, ?> linked) {
      // Only a clone knows whether the map is ordered by access.
      Map<Object, Object> clone = (Map<Object, Object>) linked.clone();
      clone.clear();
      return fill(clone, keys, values);
    }
    Map<Object, Object> grown = fill(new HashMap<>(), keys, values);
    return RowContents.IN_ORDER.areSameInOrder(Arrays.asList(keys), grown.keySet())
        ? grown
        : fill(new LinkedHashMap<>(), keys, values);
  }

  static Object forModule(Collection<?> original, List<Object> elements, Twins twins) {
    if (original instanceof Set<?> set) {
      return findsByEquals(set)
          ? readOnlySet(elements)
          : readOnly(new AskingSet(elements, set, twins));
    }
    return readOnly(elements);
  }

  static Object forModule(Map<?, ?> original, Object[] keys, Object[] values, Twins twins) {
    return readOnly(
        findsByEquals(original)
            ? fill(KnownViews.newMap(), keys, values)
            : new AskingMap(keys, values, original, twins));
  }

  /** Returns a view of a list, a set or a map. */
  static Object readOnly(Object all) {
    if (all instanceof List<?> list) {
      return Collections.unmodifiableList(list);
    }
    return all instanceof Set<?> set
        ? Collections.unmodifiableSet(set)
        : Collections.unmodifiableMap((Map<?, ?>) all);
  }

  private static Object readOnlySet(List<Object> elements) {
    Set<Object> set = KnownViews.newSet();
    set.addAll(elements);
    return readOnly(set);
  }

  private static Map<Object, Object> fill(Map<Object, Object> map, Object[] keys, Object[] values) {
    for (int i = 0; i < keys.length; i++) {
      map.put(keys[i], values[i]);
    }
    return map;
  }

  /** Any other set or map may ignore the case of its keys, also behind a view. */
  private static boolean findsByEquals(Object all) {
    return HASHED.contains(all.getClass())
        || kindOf(all) == Kind.FROZEN
        || (kindOf(all) == Kind.VIEW && KnownViews.includes(all));
  }

  private static void checkFindsByEquals(Object all) throws CannotCopy {
    if (!findsByEquals(all)) {
      throw new CannotCopy(all, "it hides how it compares its keys");
    }
  }

  private static Kind kindOf(Object all) {
    return RowClass.of(all.getClass()).kind();
  }

  /** Holds twins, and leaves look-ups to the original. A plan's hash skips transient fields. */
  private static final class AskingSet extends AbstractSet<Object> {
    private final List<Object> elements;
    private final transient Set<?> original;
    private final transient Twins twins;

    AskingSet(List<Object> elements, Set<?> original, Twins twins) {
      this.elements = elements;
      this.original = original;
      this.twins = twins;
    }

    @Override
    public boolean contains(Object element) {
      return original.contains(twins.back().copy(element));
    }

    @Override
    public Iterator<Object> iterator() {
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  /** The same for a map. */
  private static final class AskingMap extends AbstractMap<Object, Object> {
    private final Set<Entry<Object, Object>> entries = new LinkedHashSet<>();
    private final transient IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
    private final transient Set<Object> keys;
    private final transient Map<?, ?> original;
    private final transient Twins twins;

    AskingMap(Object[] keys, Object[] values, Map<?, ?> original, Twins twins) {
      this.keys = new AskingSet(Arrays.asList(keys), original.keySet(), twins);
      this.original = original;
      this.twins = twins;
      Iterator<?> originals = original.values().iterator();
      for (int i = 0; i < keys.length; i++) {
        entries.add(new SimpleImmutableEntry<>(keys[i], values[i]));
        copies.put(originals.next(), values[i]);
      }
    }

    @Override
    public Object get(Object key) {
      Object found = original.get(twins.back().copy(key));
      return copies.containsKey(found) ? copies.get(found) : twins.copy(found);
    }

    @Override
    public boolean containsKey(Object key) {
      return original.containsKey(twins.back().copy(key));
    }

    @Override
    public Set<Object> keySet() {
      return keys;
    }

    @Override
    public Set<Entry<Object, Object>> entrySet() {
      return entries;
    }
  }
}
