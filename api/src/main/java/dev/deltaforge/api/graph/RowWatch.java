package dev.deltaforge.api.graph;

import java.lang.reflect.Array;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Notices a change to rows that cannot be copied, and are held or shared as they are. It notes the
 * state of each object that they reach, once, however many rows reach it. Not thread-safe.
 *
 * <p>Most of the JDK's classes hide their fields. Those are known by their elements, or else by
 * their text and hash code. A {@linkplain #bounded bounded} watch gives up instead of guessing.
 */
public final class RowWatch {
  /** How many values it compares again for each further row, and how many it can save up for. */
  private static final long LOOKS_A_ROW = 1 << 10;

  private static final long MOST_LOOKS = 1 << 20;

  /** So many primitives are compared in the time of one value. */
  private static final int PRIMITIVES_A_LOOK = 128;

  /** How many values a bounded watch notes. */
  private static final long MOST_NOTES = 1 << 17;

  /** To note an object takes the time of so many values. */
  private static final int NOTES_AN_OBJECT = 32;

  /** Their text is all of their state. */
  private static final Set<Class<?>> SHOWN_BY_TEXT =
      Set.of(StringBuilder.class, StringBuffer.class, AtomicInteger.class, AtomicLong.class);

  private final IdentityHashMap<Object, Noted> noted = new IdentityHashMap<>();
  private long looksLeft = MOST_LOOKS;
  private long rows;
  private Object changed;
  private final boolean isBounded;
  private long notesLeft = MOST_NOTES;
  private boolean hasGivenUp;

  private RowWatch(boolean isBounded) {
    this.isBounded = isBounded;
  }

  /** Returns a watch for rows that cannot be made again. It walks all that they reach. */
  public static RowWatch unbounded() {
    return new RowWatch(false);
  }

  /** Returns a watch that gives up on rows that reach too much, or an object with hidden state. */
  public static RowWatch bounded() {
    return new RowWatch(true);
  }

  private static final class Noted {
    final Object state;
    final int looks;
    long lastRow;

    Noted(Object state, int looks) {
      this.state = state;
      this.looks = looks;
    }
  }

  /**
   * Watches a row from now on. What earlier rows have reached is compared again, since a change may
   * be undone before the end.
   */
  public void add(Object row) {
    if (hasDoubts()) {
      return;
    }
    rows++;
    looksLeft = Math.min(MOST_LOOKS, looksLeft + LOOKS_A_ROW);
    Queue<Object> reached = new ArrayDeque<>();
    addMutable(new Object[] {row}, reached);
    for (Object value; !hasDoubts() && (value = reached.poll()) != null; ) {
      Noted known = noted.get(value);
      if (known == null) {
        notesLeft -= NOTES_AN_OBJECT + sizeOf(value);
        if (isBounded && notesLeft < 0) {
          hasGivenUp = true;
          return;
        }
        known = note(value);
        noted.put(value, known);
      } else if (known.lastRow == rows) {
        continue;
      } else if (known.looks > looksLeft) {
        hasGivenUp = true;
        return;
      } else {
        looksLeft -= known.looks;
        compare(value, known);
      }
      known.lastRow = rows;
      if (known.state instanceof Object[] parts) {
        addMutable(parts, reached);
      }
    }
  }

  /** Returns the name of the class of an object that has changed since its row was added. */
  public Optional<String> changed() {
    noted.forEach(this::compare);
    return Optional.ofNullable(changed).map(value -> value.getClass().getTypeName());
  }

  /** Returns whether it has seen a change so far, or has given up. */
  public boolean hasDoubts() {
    return hasGivenUp || changed != null;
  }

  /** Returns whether each row is still as it was when it was added. */
  public boolean vouchesForAll() {
    return !hasDoubts() && changed().isEmpty();
  }

  private static long sizeOf(Object value) {
    try {
      if (value.getClass().isArray()) {
        return Array.getLength(value) / (isArrayOfPrimitives(value) ? PRIMITIVES_A_LOOK : 1);
      } else if (!RowClass.of(value.getClass()).hidesFields()) {
        return 0;
      } else if (value instanceof Collection<?> all) {
        return all.size();
      } else if (value instanceof Map<?, ?> map) {
        return 2L * map.size();
      }
      return value instanceof CharSequence text ? text.length() / PRIMITIVES_A_LOOK : 0;
    } catch (RuntimeException ofStaleView) {
      return 0;
    }
  }

  private static void addMutable(Object[] parts, Queue<Object> reached) {
    for (Object part : parts) {
      if (part != null && !isImmutable(part)) {
        reached.add(part);
      }
    }
  }

  private Noted note(Object value) {
    if (!isArrayOfPrimitives(value)) {
      Object[] parts = partsOf(value);
      int text = value instanceof CharSequence chars ? chars.length() / PRIMITIVES_A_LOOK : 0;
      return new Noted(parts, 1 + parts.length + text);
    }
    int length = Array.getLength(value);
    Object copy = Array.newInstance(value.getClass().getComponentType(), length);
    System.arraycopy(value, 0, copy, 0, length);
    return new Noted(copy, 1 + length / PRIMITIVES_A_LOOK);
  }

  private void compare(Object value, Noted known) {
    if (changed == null
        && !(known.state instanceof Object[] before
            ? areSame(before, partsOf(value))
            : Objects.deepEquals(known.state, value))) {
      changed = value;
    }
  }

  private static boolean areSame(Object[] before, Object[] now) {
    boolean same = before.length == now.length;
    for (int i = 0; same && i < before.length; i++) {
      same =
          before[i] == now[i]
              || (before[i] != null && isImmutable(before[i]) && before[i].equals(now[i]));
    }
    return same;
  }

  private Object[] partsOf(Object value) {
    RowClass type = RowClass.of(value.getClass());
    if (value instanceof Object[] array) {
      return array.clone();
    } else if (value instanceof ClassLoader || value instanceof Thread) {
      // These lead to all that the process holds.
      return new Object[0];
    } else if (!type.hidesFields()) {
      return type.partsOf(value);
    }
    List<Object> parts = new ArrayList<>(Arrays.asList(type.partsOf(value)));
    try {
      addShown(value, parts);
    } catch (RuntimeException e) {
      // As from the view of a list that has since grown. It must not pass for the function's.
      parts.add(e.getClass().getName());
    }
    return parts.toArray();
  }

  private void addShown(Object value, List<Object> parts) {
    if (value instanceof Collection<?> all) {
      all.forEach(element -> addElement(element, parts));
    } else if (value instanceof Map<?, ?> map) {
      map.entrySet().forEach(entry -> addElement(entry, parts));
    } else if (value instanceof Map.Entry) {
      addElement(value, parts);
    } else if (value instanceof Optional<?> maybe) {
      parts.add(maybe.orElse(null));
    } else if (value instanceof AtomicReference<?> reference) {
      parts.add(reference.get());
    } else if (isBounded && !SHOWN_BY_TEXT.contains(value.getClass())) {
      hasGivenUp = true;
    } else {
      parts.add(value.toString());
      parts.add(value.hashCode());
    }
  }

  /** A map may make its entries anew each time that it is asked. */
  private static void addElement(Object element, List<Object> parts) {
    if (element instanceof Map.Entry<?, ?> entry) {
      parts.add(entry.getKey());
      parts.add(entry.getValue());
    } else {
      parts.add(element);
    }
  }

  private static boolean isArrayOfPrimitives(Object value) {
    return value.getClass().isArray() && !(value instanceof Object[]);
  }

  private static boolean isImmutable(Object value) {
    return RowClass.of(value.getClass()).kind() == RowClass.Kind.IMMUTABLE;
  }
}
