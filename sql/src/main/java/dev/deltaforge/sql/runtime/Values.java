package dev.deltaforge.sql.runtime;

import java.math.BigDecimal;
import java.util.function.BiPredicate;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;

/** SQL's comparisons and its logic of three values. */
public final class Values {
  private Values() {}

  public static boolean equal(Object a, Object b) {
    return a instanceof BigDecimal number ? number.compareTo((BigDecimal) b) == 0 : a.equals(b);
  }

  public static boolean same(Object a, Object b) {
    return a == null || b == null ? a == null && b == null : equal(a, b);
  }

  /** Orders two values of one type as saved rows are ordered, and so texts by code point. */
  @SuppressWarnings("unchecked")
  public static int compare(Object a, Object b) {
    if (a instanceof String first && b instanceof String second) {
      for (int i = 0; i < Math.min(first.length(), second.length()); i++) {
        if (first.charAt(i) != second.charAt(i)) {
          return Integer.compare(first.codePointAt(i), second.codePointAt(i));
        }
      }
      return first.length() - second.length();
    }
    return ((Comparable<Object>) a).compareTo(b);
  }

  /** Throws if a subquery that stands for a value has several rows. */
  public static boolean isSingle(long rows) {
    if (rows > 1) {
      throw new IllegalStateException("a subquery that stands for one value has " + rows + " rows");
    }
    return true;
  }

  /** Gives sorted rows their ranks, up to a limit. Peers share one. */
  public static <T> void rank(
      Iterable<T> rows,
      BiPredicate<T, T> peers,
      boolean isDense,
      long limit,
      ObjLongConsumer<T> out) {
    long number = 0;
    long rank = 0;
    T last = null;
    for (T row : rows) {
      number++;
      rank = last != null && peers.test(last, row) ? rank : isDense ? rank + 1 : number;
      last = row;
      if (rank <= limit) {
        out.accept(row, rank);
      }
    }
  }

  /** Returns OR if true decides, and AND if false does. */
  public static Boolean logic(boolean decides, Boolean first, Supplier<Boolean> second) {
    if (first != null && first == decides) {
      return first;
    }
    Boolean other = second.get();
    return first != null || (other != null && other == decides) ? other : null;
  }
}
