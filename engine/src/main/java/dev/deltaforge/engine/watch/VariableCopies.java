package dev.deltaforge.engine.watch;

import java.lang.invoke.MethodHandle;
import java.util.AbstractMap;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;

/**
 * Tells a look-up in a copy of the environment variables from one in any other map. A copy can be
 * made in too many ways to follow them, so it is known by what it holds.
 */
final class VariableCopies {
  private static final Set<String> NAMES = new HashSet<>(System.getenv().keySet());

  /** A walk through the variables yields these very objects, and no record or literal does. */
  private static final Set<String> OF_A_WALK = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Null if the process has no variables. */
  private static final String SAMPLE =
      NAMES.contains("PATH") ? "PATH" : NAMES.stream().min(Comparator.naturalOrder()).orElse(null);

  private static final String VALUE_OF_SAMPLE = SAMPLE == null ? null : System.getenv(SAMPLE);

  private static final ThreadLocal<Boolean> ASKING = ThreadLocal.withInitial(() -> false);

  /** Reads the map that an unmodifiable, synchronized or checked view shows. */
  private static final ClassValue<Optional<MethodHandle>> BEHIND_VIEWS =
      new ClassValue<>() {
        @Override
        protected Optional<MethodHandle> computeValue(Class<?> type) {
          return type.getSuperclass() == Object.class
              ? JdkInternals.getterOf(type, "m")
              : get(type.getSuperclass());
        }
      };

  static {
    OF_A_WALK.addAll(NAMES);
  }

  private VariableCopies() {}

  static boolean isSet(String name) {
    return NAMES.contains(name);
  }

  /**
   * Returns whether the map has a variable of this name, or is a copy of all and so would have it
   * once it is set. No code of the job's may run to find that out.
   */
  static boolean mayPick(Map<?, ?> map, String name) {
    Class<?> type = map.getClass();
    if (SAMPLE == null || OF_A_WALK.contains(name)) {
      return false;
    } else if (type.getClassLoader() != null && !isOfGuava(type)) {
      // The look-up in the map behind it is seen.
      return false;
    }
    try {
      if (type.getClassLoader() == null && isView(type)) {
        Optional<Map<?, ?>> behind = BEHIND_VIEWS.get(type).map(getter -> behind(map, getter));
        return behind.isPresent() ? mayPick(behind.get(), name) : NAMES.contains(name);
      } else if (map instanceof SortedMap<?, ?> sorted && !isPlain(sorted.comparator())) {
        return NAMES.contains(name);
      }
      return type.getClassLoader() == null ? ask(map, name) : askGuava(map, name);
    } catch (RuntimeException hasOtherKeys) {
      return false;
    }
  }

  private static boolean ask(Map<?, ?> map, String name) {
    return (NAMES.contains(name) && map.containsKey(name))
        || (map.containsKey(SAMPLE) && VALUE_OF_SAMPLE.equals(map.get(SAMPLE)));
  }

  /** One look-up of Guava's calls another, which is watched and so comes here again. */
  private static boolean askGuava(Map<?, ?> map, String name) {
    if (ASKING.get()) {
      return false;
    }
    ASKING.set(true);
    try {
      return ask(map, name);
    } finally {
      ASKING.set(false);
    }
  }

  private static boolean isPlain(Comparator<?> order) {
    return order == null
        || String.CASE_INSENSITIVE_ORDER.equals(order)
        || Comparator.naturalOrder().equals(order)
        || order.getClass().getName().endsWith(".collect.NaturalOrdering");
  }

  private static boolean isView(Class<?> type) {
    return type.getName().startsWith("java.util.Collections$")
        && type.getSuperclass() != AbstractMap.class;
  }

  private static Map<?, ?> behind(Map<?, ?> view, MethodHandle getter) {
    try {
      return (Map<?, ?>) getter.invoke(view);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot look behind a " + view.getClass() + ".", e);
    }
  }

  private static boolean isOfGuava(Class<?> type) {
    String name = type.getName();
    return name.contains("Immutable") && name.contains(".common.collect.");
  }
}
