package dev.deltaforge.api;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedList;
import java.util.List;
import java.util.Optional;

/**
 * Notices that one call of a function refills a list or an array which its held-back results share.
 * They would all get its last contents.
 *
 * <p>A function may still complete what it has passed on, so only a loss counts: something is gone
 * when the same value is passed on again, or a list is empty in the end. Many results may point to
 * one large value, so only a few of its places are looked at. For one thread.
 */
final class RefillCheck {
  private static final int MOST_WATCHED = 16;
  private static final int MOST_RECORDS_A_RESULT = 16;

  /** After so many places, only every power of two and the last are sampled. */
  private static final int DENSE_PLACES = 16;

  private static final Class<?> FIXED_SIZE_LIST = Arrays.asList().getClass();

  /** The fields of a record class through which a list or an array may be reached. */
  private static final ClassValue<Field[]> FIELDS =
      new ClassValue<>() {
        @Override
        protected Field[] computeValue(Class<?> type) {
          return Arrays.stream(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !field.getType().isPrimitive() && field.getType() != String.class)
              .filter(Field::trySetAccessible)
              .toArray(Field[]::new);
        }
      };

  /** The function may use this up, though its results point to it. */
  private final Object argument;

  private Sample[] watched;
  private int oldest;
  private int recordsLeft;
  private boolean hasSeenLoss;

  RefillCheck(Object argument) {
    this.argument = argument;
  }

  /** Looks at a result as it is passed on. */
  void note(Object result) {
    recordsLeft = MOST_RECORDS_A_RESULT;
    visit(result);
  }

  /** Returns the verdict, once the function has returned. */
  boolean hasSeenRefill() {
    for (int i = 0; watched != null && i < MOST_WATCHED && watched[i] != null; i++) {
      hasSeenLoss |= watched[i].wasEmptied();
    }
    return hasSeenLoss;
  }

  private void visit(Object value) {
    if (value == null || value == argument || hasSeenLoss) {
      return;
    }
    if (value instanceof Record && recordsLeft-- > 0) {
      for (Field field : FIELDS.get(value.getClass())) {
        visit(read(field, value));
      }
    } else if (value instanceof Optional<?> maybe) {
      visit(maybe.orElse(null));
    } else if (value instanceof byte[] || value instanceof Object[] || isPlainList(value)) {
      watch(value);
    }
  }

  /** To look into another kind of list might run the job's code, or take long. */
  private static boolean isPlainList(Object value) {
    Class<?> type = value.getClass();
    return type == ArrayList.class
        || type == FIXED_SIZE_LIST
        || (type == LinkedList.class && ((List<?>) value).size() <= 4 * DENSE_PLACES);
  }

  private void watch(Object value) {
    if (watched == null) {
      watched = new Sample[MOST_WATCHED];
    }
    for (int i = 0; i < MOST_WATCHED && watched[i] != null; i++) {
      if (watched[i].holder == value) {
        hasSeenLoss = watched[i].hasLostAny();
        watched[i].take();
        return;
      }
    }
    watched[oldest] = new Sample(value);
    oldest = (oldest + 1) % MOST_WATCHED;
  }

  private static Object read(Field field, Object record) {
    try {
      return field.get(record);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException(e);
    }
  }

  /** What some places of a list or an array held when it was last passed on. */
  private static final class Sample {
    final Object holder;
    private int size;
    private Object[] elements;

    Sample(Object holder) {
      this.holder = holder;
      take();
    }

    void take() {
      if (elements == null || size != sizeNow()) {
        size = sizeNow();
        int count = 0;
        for (int place = 0; place < size; place = after(place)) {
          count++;
        }
        elements = new Object[count];
      }
      for (int i = 0, place = 0; place < size; i++, place = after(place)) {
        elements[i] = at(place);
      }
    }

    boolean wasEmptied() {
      return size > 0 && sizeNow() == 0;
    }

    boolean hasLostAny() {
      for (int i = 0, place = 0; place < size; i++, place = after(place)) {
        if (!stillHas(elements[i], place)) {
          return true;
        }
      }
      return false;
    }

    /** A null or a zero bit may be filled in, and an element may move. */
    private boolean stillHas(Object element, int place) {
      if (holder instanceof byte[] bytes) {
        return ((Byte) element & ~bytes[place]) == 0;
      }
      for (int i = 0, count = sizeNow(); element != null && i < count; i++) {
        Object now = at((int) (((long) place + i) % count));
        if (element == now || (element instanceof String && element.equals(now))) {
          return true;
        }
      }
      return element == null;
    }

    private int after(int place) {
      long next = place < DENSE_PLACES ? place + 1 : 2L * place;
      return place == size - 1 ? size : (int) Math.min(next, size - 1);
    }

    private int sizeNow() {
      if (holder instanceof byte[] bytes) {
        return bytes.length;
      }
      return holder instanceof Object[] array ? array.length : ((List<?>) holder).size();
    }

    private Object at(int place) {
      if (holder instanceof byte[] bytes) {
        return bytes[place];
      }
      return holder instanceof Object[] array ? array[place] : ((List<?>) holder).get(place);
    }
  }
}
