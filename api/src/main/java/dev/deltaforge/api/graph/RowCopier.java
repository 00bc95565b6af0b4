package dev.deltaforge.api.graph;

import dev.deltaforge.api.graph.RowClass.Kind;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Copies rows, for several readers or into another module's classes. What both sides can share is
 * returned as it is.
 *
 * <p>It copies records, arrays, {@link Optional} and the JDK's usual collections, and only as many
 * bytes as it was {@linkplain #allow allowed}. Unless the copy would behave as the original does,
 * it throws {@link CannotCopy}. The caller then has the row made again, or refuses it by name. Not
 * thread-safe.
 */
public final class RowCopier {
  /** Counted for each element of a list, and so also the weight of copying one. */
  private static final int ELEMENT_BYTES = 16;

  /** The same for a set or a map, whose entries must be hashed or compared. */
  private static final int ENTRY_BYTES = 64;

  /** Deeper rows are taken to have a cycle. */
  private static final int DEEPEST = 64;

  private final boolean isForHolding;

  /** Null unless the copies are for another module. */
  private final Twins twins;

  /** Null unless it copies what a module's {@code define} has returned. */
  private final UnaryOperator<Object> others;

  private long allowedBytes;
  private long mutableCopies;

  /** What is reached twice in a row is one object in the copy too. */
  private Map<Object, Object> copies;

  /** A row has a part that cannot be copied exactly, or is larger than the copier's allowance. */
  public static final class CannotCopy extends Exception {
    private static final long serialVersionUID = 1;

    private final String reason;

    CannotCopy(Object part, String reason) {
      super(part.getClass().getTypeName(), null, false, false);
      this.reason = reason;
    }

    /** Returns a clause that says why. The message is the name of the part's class. */
    public String reason() {
      return reason;
    }
  }

  private RowCopier(boolean isForHolding, Twins twins, UnaryOperator<Object> others) {
    this.isForHolding = isForHolding;
    this.twins = twins;
    this.others = others;
  }

  /** Returns a copier for rows that several consumers get while the producer waits. */
  public static RowCopier forConsumers() {
    return new RowCopier(false, null, null);
  }

  /**
   * Returns a copier for rows that are held while their producer goes on. It copies read-only views
   * too, since the producer can change the collection behind a view.
   */
  public static RowCopier forHolding() {
    return new RowCopier(true, null, null);
  }

  /** Returns a copier into another module's classes, whose collections are all read-only. */
  static RowCopier forModule(Twins twins, UnaryOperator<Object> others) {
    return new RowCopier(false, twins, others).allow(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Returns whether consumers can share a row. */
  public static boolean isImmutable(Object row) {
    try {
      return forConsumers().allow(Long.MAX_VALUE, Long.MAX_VALUE).copy(row) == row;
    } catch (CannotCopy e) {
      return false;
    }
  }

  /** Returns whether a thread with this stack copies a row. Allocates nothing. */
  public static boolean isAtWorkIn(StackTraceElement[] stack) {
    for (StackTraceElement frame : stack) {
      if (frame.getClassName().equals(RowCopier.class.getName())) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code bytes} to the allowance, up to {@code mostBytes}. */
  public RowCopier allow(long bytes, long mostBytes) {
    allowedBytes += Math.min(bytes, mostBytes - allowedBytes);
    return this;
  }

  @SuppressWarnings("unchecked") // A copy has its original's class, a subclass or its twin.
  public <T> T copy(T row) throws CannotCopy {
    try {
      return (T) copy(row, false, 0);
    } catch (RuntimeException e) {
      if (others != null) {
        // It explains a mistake in the job's definition.
        throw e;
      }
      throw new CannotCopy(row, "to copy it threw " + e);
    } finally {
      copies = null;
    }
  }

  /** {@code isFlat} says that the value is declared as a container of what needs no copy. */
  private Object copy(Object value, boolean isFlat, int depth) throws CannotCopy {
    if (value == null || value instanceof String || value instanceof Long) {
      return value;
    }
    RowClass type = RowClass.of(value.getClass());
    if (type.kind() == Kind.IMMUTABLE) {
      return twins == null ? value : twinOfImmutable(value, type, depth + 1);
    } else if (isFlat && isFrozen(type)) {
      return value;
    } else if (isFlat && twins != null) {
      return CollectionCopies.readOnly(value);
    }
    Object copy = copies == null ? null : copies.get(value);
    if (copy == null) {
      copy = copyParts(value, type, isFlat, depth + 1);
      if (copy != value && depth > 0) {
        copies = copies == null ? new IdentityHashMap<>(4) : copies;
        copies.put(value, copy);
      }
    } else {
      mutableCopies++;
    }
    return copy;
  }

  private Object twinOfImmutable(Object value, RowClass type, int depth) throws CannotCopy {
    if (value instanceof Enum<?> constant) {
      return twins.of(constant);
    } else if (value instanceof Record) {
      Object twin = twins.tryToCopyFlat(value);
      return twin != null ? twin : copyParts(value, type, false, depth);
    }
    return value;
  }

  private boolean isFrozen(RowClass type) {
    return type.kind() == Kind.FROZEN || (type.kind() == Kind.VIEW && !isForHolding);
  }

  private Object copyParts(Object value, RowClass type, boolean isFlat, int depth)
      throws CannotCopy {
    if (depth > DEEPEST) {
      throw new CannotCopy(value, "it is nested too deeply");
    } else if (type.kind() == Kind.FINAL && twins == null) {
      Object[] parts = type.partsOf(value);
      spend(value, (long) ELEMENT_BYTES * parts.length);
      return hasMutable(parts) || copyEach(parts, depth) ? copyOther(value) : value;
    } else if ((type.kind() == Kind.UNKNOWN || type.kind() == Kind.FINAL) && !hasStandIn(value)) {
      return copyOther(value);
    } else if (value instanceof Record) {
      return copyRecord(value, type, depth);
    } else if (value instanceof Optional<?> maybe) {
      Object[] content = {maybe.orElse(null)};
      return copyEach(content, depth) ? Optional.of(content[0]) : value;
    } else if (value instanceof Collection<?> collection) {
      return copyCollection(collection, type, isFlat, depth);
    } else if (value instanceof Map<?, ?> map) {
      return copyMap(map, type, isFlat, depth);
    } else if (isForHolding && value.getClass().isArray() && Array.getLength(value) == 0) {
      // It cannot change, and a later step may know it by its identity.
      return value;
    }
    mutableCopies++;
    if (value instanceof BitSet bits) {
      spend(bits, bits.length() / Byte.SIZE);
      return bits.clone();
    }
    return copyArray(value, depth);
  }

  /** Spares the copy of a large part of an object that cannot be copied anyway. */
  private static boolean hasMutable(Object[] parts) {
    for (Object part : parts) {
      if (part != null && RowClass.of(part.getClass()).kind() == Kind.MUTABLE) {
        return true;
      }
    }
    return false;
  }

  /** Types that cross modules declare their collections by these interfaces. */
  private boolean hasStandIn(Object value) {
    return twins != null && (value instanceof List || value instanceof Set || value instanceof Map);
  }

  private Object copyOther(Object value) throws CannotCopy {
    if (others == null) {
      throw new CannotCopy(value, "it is neither a record nor another type that can be saved");
    }
    return others.apply(value);
  }

  /** Only its constructor can make a record, and that may change what it has changed before. */
  private Object copyRecord(Object record, RowClass type, int depth) throws CannotCopy {
    Object[] originals = type.partsOf(record);
    Object[] parts = new Object[originals.length];
    RowClass target = twins == null ? type : RowClass.of(twins.of(record.getClass()));
    boolean differs = target != type;
    long mutableBefore = mutableCopies;
    for (int i = 0; i < parts.length; i++) {
      parts[i] = copy(originals[i], twins == null ? type.isFlat(i) : type.isOfJdk(i), depth);
      differs |= parts[i] != originals[i];
    }
    if (!differs) {
      return record;
    }
    Object copy = target.construct(parts).orElse(null);
    RowContents contents = twins == null ? RowContents.IN_ORDER : RowContents.IN_ANY_HASH_ORDER;
    if (copy == null
        || !contents.areSame(parts, target.partsOf(copy))
        || (mutableCopies != mutableBefore && !RowContents.AS_COPIED.areSame(originals, parts))) {
      throw new CannotCopy(record, "its constructor changes or refuses the fields that it has set");
    }
    return copy;
  }

  private Object copyCollection(Collection<?> all, RowClass type, boolean isFlat, int depth)
      throws CannotCopy {
    spend(all, (long) (all instanceof Set ? ENTRY_BYTES : ELEMENT_BYTES) * all.size());
    Object[] elements = all.toArray(new Object[0]);
    boolean differs = !isFlat && copyEach(elements, depth);
    if (!differs && isFrozen(type)) {
      return all;
    } else if (twins != null) {
      return CollectionCopies.forModule(all, Arrays.asList(elements), twins);
    }
    mutableCopies++;
    return CollectionCopies.like(all, Arrays.asList(elements));
  }

  private Object copyMap(Map<?, ?> map, RowClass type, boolean isFlat, int depth)
      throws CannotCopy {
    spend(map, (long) ENTRY_BYTES * map.size());
    Object[] keys = map.keySet().toArray(new Object[0]);
    Object[] values = map.values().toArray(new Object[0]);
    if (others != null) {
      meetInOrderOfKeys(keys, values, depth);
    }
    boolean keysDiffer = !isFlat && copyEach(keys, depth);
    boolean valuesDiffer = !isFlat && copyEach(values, depth);
    if (!keysDiffer && !valuesDiffer && isFrozen(type)) {
      return map;
    } else if (twins != null) {
      return CollectionCopies.forModule(map, keys, values, twins);
    }
    mutableCopies++;
    return CollectionCopies.like(map, keys, values);
  }

  /** The order of a {@code Map.of} differs between processes, and {@link #others} must not. */
  private void meetInOrderOfKeys(Object[] keys, Object[] values, int depth) throws CannotCopy {
    Comparator<Integer> byKey = Comparator.comparing(i -> String.valueOf(keys[i]));
    for (int i : IntStream.range(0, keys.length).boxed().sorted(byKey).toList()) {
      var unused = copy(values[i], false, depth);
    }
  }

  private Object copyArray(Object array, int depth) throws CannotCopy {
    int length = Array.getLength(array);
    spend(array, (long) (array instanceof byte[] ? Byte.BYTES : Long.BYTES) * length);
    Class<?> element = array.getClass().getComponentType();
    Object copy = Array.newInstance(twins == null ? element : twins.of(element), length);
    Object contents = array;
    if (array instanceof Object[] originals) {
      Object[] elements = Arrays.copyOf(originals, length, Object[].class);
      copyEach(elements, depth);
      contents = elements;
    }
    System.arraycopy(contents, 0, copy, 0, length);
    return copy;
  }

  /** Replaces each element by its copy, and returns whether any needed one. */
  private boolean copyEach(Object[] elements, int depth) throws CannotCopy {
    boolean differs = false;
    for (int i = 0; i < elements.length; i++) {
      Object element = elements[i];
      elements[i] = copy(element, false, depth);
      differs |= elements[i] != element;
    }
    return differs;
  }

  private void spend(Object value, long bytes) throws CannotCopy {
    if (bytes > allowedBytes) {
      throw new CannotCopy(value, "it is too large");
    }
    allowedBytes -= bytes;
  }
}
