package dev.deltaforge.engine.operator;

import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Undoes what a job's function did to the byte arrays, lists, sets and maps of a row that the
 * engine also hands to another. The row itself is not copied, as that would call its constructor
 * again.
 *
 * <p>Many rows may point to one large value, and must not each pay for it. So such a value is noted
 * only for its 1st, 2nd, 4th, 8th row and so on, unless a function has been seen to change
 * anything. For one thread.
 */
public final class SharedArrays {
  private static final int DEEPEST = 64;

  /** Rows that are not saved may have cycles, which are looked for from this depth on. */
  private static final int SHALLOW = 6;

  /** A value is large from this much work on: so many elements, or times 16 bytes. */
  private static final int LARGE = 256;

  private static final int LARGE_VALUES = 1 << 10;

  /** Others may be the job's own code, or a cache that threads share. */
  private static final Set<Class<?>> MODIFIABLE =
      Set.of(
          ArrayList.class,
          LinkedList.class,
          Arrays.asList().getClass(),
          new ArrayList<>().subList(0, 0).getClass(),
          HashSet.class,
          LinkedHashSet.class,
          TreeSet.class,
          HashMap.class,
          LinkedHashMap.class,
          TreeMap.class,
          EnumMap.class);

  /** A large value, and how many rows have had it. */
  private static final class Recurring extends WeakReference<Object> {
    long rows = 1;

    Recurring(Object value) {
      super(value);
    }
  }

  /** The fields of a record class through which something modifiable may be reached. */
  private static final ClassValue<Field[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          return fieldsOf(type, new HashSet<>());
        }
      };

  /** Each array or collection, followed by a copy of its contents. */
  private final List<Object> noted = new ArrayList<>();

  private Set<Object> seen;
  private Recurring[] large;
  private long work;
  private boolean hasSeenChange;

  /** Returns a sink that leaves each row's arrays as it found them. */
  public static <T> Sink<T> restoredAfter(Sink<T> sink) {
    SharedArrays arrays = new SharedArrays();
    return (row, weight) -> {
      arrays.note(row);
      try {
        sink.accept(row, weight);
      } finally {
        arrays.restore();
      }
    };
  }

  /** Remembers what the arrays in a row hold. */
  public void note(Object row) {
    visit(row, 0);
    seen = null;
  }

  /** Puts back what was noted, and forgets it. */
  public void restore() {
    for (int i = 0; i < noted.size(); i += 2) {
      Object value = noted.get(i);
      if (value instanceof byte[] array) {
        byte[] before = (byte[]) noted.get(i + 1);
        if (!Arrays.equals(array, before)) {
          hasSeenChange = true;
          System.arraycopy(before, 0, array, 0, array.length);
        }
      } else if (!areSame(contentsOf(value), (Object[]) noted.get(i + 1))) {
        hasSeenChange = true;
        refill(value, (Object[]) noted.get(i + 1));
      }
    }
    noted.clear();
  }

  private void visit(Object value, int depth) {
    work++;
    if (value == null || value instanceof String || value instanceof Number) {
      return;
    } else if (value instanceof Record && FIELDS.get(value.getClass()).length == 0) {
      return;
    }
    Recurring known = large == null ? null : large[slotOf(value)];
    boolean recurs = known != null && known.refersTo(value);
    if ((recurs && Long.bitCount(++known.rows) > 1 && !hasSeenChange) || !isNew(value, depth)) {
      return;
    }
    long before = work;
    visitParts(value, depth + 1);
    if (!recurs && work - before >= LARGE) {
      large = large == null ? new Recurring[LARGE_VALUES] : large;
      large[slotOf(value)] = new Recurring(value);
      // What holds this value counts as large only by its other parts.
      work = before;
    }
  }

  private void visitParts(Object value, int depth) {
    if (value instanceof Record) {
      for (Field field : FIELDS.get(value.getClass())) {
        visit(read(field, value), depth);
      }
    } else if (value instanceof byte[] array) {
      noted.add(array);
      noted.add(array.clone());
      work += array.length / 16;
    } else if (value instanceof Optional<?> maybe) {
      visit(maybe.orElse(null), depth);
    } else if ((value instanceof List || value instanceof Set || value instanceof Map)
        && isPlain(value)) {
      Object[] contents = contentsOf(value);
      if (MODIFIABLE.contains(value.getClass())) {
        noted.add(value);
        noted.add(contents);
      }
      for (Object part : contents) {
        visit(part, depth);
      }
    }
  }

  private static int slotOf(Object value) {
    return System.identityHashCode(value) & (LARGE_VALUES - 1);
  }

  /** Returns the elements of a collection, or each key of a map followed by its value. */
  private static Object[] contentsOf(Object value) {
    if (value instanceof Map<?, ?> map) {
      List<Object> both = new ArrayList<>(2 * map.size());
      map.forEach((key, each) -> Collections.addAll(both, key, each));
      return both.toArray();
    }
    return ((Collection<?>) value).toArray();
  }

  private static boolean areSame(Object[] now, Object[] before) {
    boolean same = now.length == before.length;
    for (int i = 0; same && i < now.length; i++) {
      same = now[i] == before[i];
    }
    return same;
  }

  @SuppressWarnings("unchecked") // They are its own former contents.
  private static void refill(Object value, Object[] contents) {
    if (value instanceof Map<?, ?> map) {
      map.clear();
      for (int i = 0; i < contents.length; i += 2) {
        ((Map<Object, Object>) map).put(contents[i], contents[i + 1]);
      }
    } else if (value instanceof List<?> list && list.size() == contents.length) {
      var each = Arrays.asList(contents).iterator();
      ((List<Object>) list).replaceAll(changed -> each.next());
    } else {
      ((Collection<?>) value).clear();
      Collections.addAll((Collection<Object>) value, contents);
    }
  }

  private boolean isNew(Object value, int depth) {
    if (depth >= SHALLOW && seen == null) {
      seen = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    return depth < SHALLOW || (depth < DEEPEST && seen.add(value));
  }

  /** Takes the JDK's unmodifiable ones too. To walk one of the job's own would run its code. */
  private static boolean isPlain(Object collection) {
    Class<?> type = collection.getClass();
    return MODIFIABLE.contains(type)
        || (type.getClassLoader() == null && !Modifier.isPublic(type.getModifiers()));
  }

  private static Object read(Field field, Object record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Field[] fieldsOf(Class<?> record, Set<Class<?>> enclosing) {
    return Arrays.stream(record.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .filter(field -> mayChange(field.getGenericType(), enclosing) && field.trySetAccessible())
        .toArray(Field[]::new);
  }

  private static boolean mayChange(Type type, Set<Class<?>> enclosing) {
    if (type instanceof ParameterizedType generic) {
      return generic.getRawType() == Optional.class
          ? mayChange(generic.getActualTypeArguments()[0], enclosing)
          : mayChange(generic.getRawType(), enclosing);
    } else if (!(type instanceof Class<?> plain)) {
      return true;
    } else if (!plain.isRecord()) {
      return plain == byte[].class
          || plain == List.class
          || plain == Set.class
          || plain == Map.class
          || (plain.isSealed() && plain.isInterface());
    } else if (!enclosing.add(plain)) {
      return false;
    } else {
      boolean holds = fieldsOf(plain, enclosing).length > 0;
      enclosing.remove(plain);
      return holds;
    }
  }
}
