package dev.deltaforge.engine.watch;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;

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

  static {
    OF_A_WALK.addAll(NAMES);
  }

  private VariableCopies() {}

  /**
   * Returns whether the map has a variable of this name, or is a copy of all and so would have it
   * once it is set. A map of the job's own may do anything when asked, and so is not.
   */
  static boolean mayPick(Map<?, ?> map, String name) {
    Class<?> type = map.getClass();
    if (SAMPLE == null || (type.getClassLoader() != null && !isOfGuava(type))) {
      return false;
    }
    try {
      return NAMES.contains(name)
          ? !OF_A_WALK.contains(name) && (map.containsKey(name) || hasSample(map))
          : hasSample(map);
    } catch (RuntimeException comparatorRefusesIt) {
      return false;
    }
  }

  private static boolean hasSample(Map<?, ?> map) {
    return map.containsKey(SAMPLE) && VALUE_OF_SAMPLE.equals(map.get(SAMPLE));
  }

  private static boolean isOfGuava(Class<?> type) {
    return type.getName().contains("Immutable");
  }
}
