package dev.deltaforge.engine.operator;

import dev.deltaforge.engine.watch.TaskMonitor;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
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
 * <p>Many rows may point to one large value, and each pays for it as long as that comes to 64 KB a
 * row on average. Beyond that the step takes a <em>short cut</em>: it keeps one copy, and compares
 * with it once the rows since have paid for it. A difference may be a function's change or a sound
 * refill, so the task is repeated with every row of that stretch noted. For one thread.
 */
public final class SharedArrays {
  private static final int DEEPEST = 64;

  /** Rows that are not saved may have cycles, which are looked for from this depth on. */
  private static final int SHALLOW = 6;

  /** A value is large from this much work on: so many elements, or times 16 bytes. */
  private static final int LARGE = 256;

  private static final int LARGE_VALUES = 1 << 10;

  /** How many slots a value may take. With one, the arrays of a row would evict each other. */
  private static final int WAYS = 16;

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

  /** How much work the copies of large values may stand for, unless one row needs them all. */
  private static final long MOST_WATCHED = 1 << 19;

  /** How much work on recurring values each row pays for: 64 KB. */
  private static final long CREDIT_A_ROW = 1 << 12;

  /** The credit with which a step starts, and the most that it saves up: 512 MB. */
  private static final long MOST_CREDIT = 1 << 25;

  /** A large value that a row has had. */
  private static final class Recurring extends WeakReference<Object> {
    /** What was noted of it for an earlier row, or null. */
    List<Object> copy;

    long work;
    long lastRow;
    boolean wasSkipped;

    Recurring(Object value, long row) {
      super(value);
      this.lastRow = row;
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

  /** The values that have a copy, the oldest first. */
  private final Deque<Recurring> watched = new ArrayDeque<>();

  private final TaskMonitor monitor = TaskMonitor.current();
  private Set<Object> seen;
  private Recurring[] large;
  private long work;
  private long watchedWork;
  private long rows;
  private boolean hasSeenChange;
  private boolean hasNotedRecurring;
  private boolean isCopying;
  private long credit = MOST_CREDIT;

  /** The number of the short cut that is under way, or of the last one. */
  private int shortCut;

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
    long start = hasNotedRecurring ? TaskMonitor.cpuNanos() : 0;
    for (int i = 0; i < noted.size(); i += 2) {
      if (!isUnchanged(noted, i)) {
        hasSeenChange = true;
        if (noted.get(i) instanceof byte[] array) {
          System.arraycopy(noted.get(i + 1), 0, array, 0, array.length);
        } else {
          refill(noted.get(i), (Object[]) noted.get(i + 1));
        }
      }
    }
    noted.clear();
    if (hasNotedRecurring) {
      hasNotedRecurring = false;
      monitor.excuseSince(start);
    }
    for (int left = watched.size(); left > 0 && watchedWork > MOST_WATCHED; left--) {
      Recurring oldest = watched.remove();
      if (oldest.lastRow == rows) {
        watched.add(oldest);
      } else {
        settle(oldest);
      }
    }
    rows++;
    credit = Math.min(MOST_CREDIT, credit + CREDIT_A_ROW);
    if (credit >= 0) {
      settleAll();
    }
  }

  private static boolean isUnchanged(List<Object> pairs, int at) {
    return pairs.get(at) instanceof byte[] array
        ? Arrays.equals(array, (byte[]) pairs.get(at + 1))
        : areSame(contentsOf(pairs.get(at)), (Object[]) pairs.get(at + 1));
  }

  private static boolean isUnchanged(Recurring value) {
    for (int i = 0; i < value.copy.size(); i += 2) {
      if (!isUnchanged(value.copy, i)) {
        return false;
      }
    }
    return true;
  }

  private void settle(Recurring value) {
    if (value.wasSkipped) {
      long start = TaskMonitor.cpuNanos();
      if (!isUnchanged(value)) {
        monitor.shortCuts().noteWrong(shortCut);
      }
      monitor.excuseSince(start);
    }
    watchedWork -= value.work;
    value.copy = null;
    value.wasSkipped = false;
  }

  private void settleAll() {
    while (!watched.isEmpty()) {
      settle(watched.remove());
    }
  }

  /** Keeps the same accounts whether it skips or not, so that a repeat meets the same stretches. */
  private void visitAgain(Object value, Recurring known, int depth) {
    known.lastRow = rows;
    if (isCopying) {
      // The copy of what holds this value must be whole.
      visitParts(value, depth);
      return;
    } else if (known.copy != null
        && credit < 0
        && !hasSeenChange
        && monitor.shortCuts().mayTake(shortCut)) {
      known.wasSkipped = true;
      return;
    }
    long start = TaskMonitor.cpuNanos();
    long before = work;
    int first = noted.size();
    isCopying = true;
    visitParts(value, depth);
    isCopying = false;
    if (known.copy == null) {
      known.copy = List.copyOf(noted.subList(first, noted.size()));
      known.work = work - before;
      watchedWork += known.work;
      watched.add(known);
      if (credit >= 0 && credit < known.work) {
        shortCut = monitor.shortCuts().next();
      }
      credit -= known.work;
    }
    work = before;
    hasNotedRecurring = true;
    monitor.excuseSince(start);
  }

  private void visit(Object value, int depth) {
    work++;
    if (value == null || value instanceof String || value instanceof Number) {
      return;
    } else if (value instanceof Record && FIELDS.get(value.getClass()).length == 0) {
      return;
    }
    if (!isNew(value, depth)) {
      return;
    }
    Recurring known = large == null ? null : large[slotOf(value)];
    if (known != null && known.refersTo(value)) {
      visitAgain(value, known, depth + 1);
      return;
    }
    long before = work;
    visitParts(value, depth + 1);
    if (!isCopying && work - before >= LARGE) {
      if (large == null) {
        large = new Recurring[LARGE_VALUES];
        monitor.shortCuts().checkAtEnd(this::settleAll);
      }
      large[slotOf(value)] = new Recurring(value, rows);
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

  /** Returns the slot that has this value, or else a free one, or the one longest out of use. */
  private int slotOf(Object value) {
    int home = System.identityHashCode(value) & (LARGE_VALUES - 1);
    int idlest = home;
    for (int way = 0; way < WAYS; way++) {
      int slot = (home + way) & (LARGE_VALUES - 1);
      if (large[slot] == null || large[slot].refersTo(value)) {
        return slot;
      }
      idlest = large[slot].lastRow < large[idlest].lastRow ? slot : idlest;
    }
    return idlest;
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
