package dev.deltaforge.sql.runtime;

import java.math.BigDecimal;
import java.util.function.Supplier;

/** SQL's comparisons and its logic of three values. Nothing here fails. */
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

  /** Returns the greatest value that is not null, or with a sign of -1 the least. */
  public static Object extreme(int sign, Object... values) {
    Object best = null;
    for (Object value : values) {
      best =
          value != null && (best == null || sign * Integer.signum(compare(value, best)) > 0)
              ? value
              : best;
    }
    return best;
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
