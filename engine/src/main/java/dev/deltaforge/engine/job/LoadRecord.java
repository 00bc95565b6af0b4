package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.guard.Declared;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * All that one module has asked of its bundle in this process, including what the bundle lacks.
 * Thread-safe.
 *
 * <p>Every task reports the record, so it holds a 32-bit key in place of each name. Names that
 * share a key count as one dependency, which may cost a rebuild but cannot hide a change.
 */
final class LoadRecord {
  /** A job may look up a resource for each row. Beyond this many keys, it depends on everything. */
  private static final int MOST_KEYS = 20_000;

  /** What a module can ask for. */
  enum Kind {
    /** A class file or a resource, by its path in the jars. */
    ENTRY,
    /** A whole jar, by its name, which the module has opened as a file. */
    JAR,
    /** A parameter or a declared file. The two share their names. */
    PARAMETER,
    VARIABLE,
    PROPERTY,
    /** One of the JVM's {@link TimeZoneRules}. */
    ZONE_RULES,
    /** What every module depends on without asking, such as the time zone. */
    DEFAULT;

    /**
     * Returns the key of a name, or with {@link Declared#ALL} the key of all names of this kind.
     */
    int keyOf(String name) {
      // A jar finds the folder "a/" under the name "a" too.
      String found = name.endsWith("/") ? name.substring(0, name.length() - 1) : name;
      return (int) Hashing.xxh3_64().hashCharsToLong(this + " " + found);
    }
  }

  private final Set<Integer> keys = ConcurrentHashMap.newKeySet();

  LoadRecord() {
    note(Kind.DEFAULT, Declared.ALL);
    note(TimeZoneRules.OF_DEFAULT_ZONE);
  }

  /** Must be called before the module gets the answer. */
  void note(Kind kind, String name) {
    if (keys.size() < MOST_KEYS) {
      keys.add(kind.keyOf(name));
    }
  }

  void note(TimeZoneRules rules) {
    keys.add(rules.key());
  }

  void note(Declared kind, String name) {
    note(
        switch (kind) {
          case FILE -> Kind.PARAMETER;
          case VARIABLE -> Kind.VARIABLE;
          case PROPERTY -> Kind.PROPERTY;
        },
        name);
  }

  int[] keys() {
    return keys.size() < MOST_KEYS
        ? keys.stream().mapToInt(Integer::intValue).toArray()
        : IntStream.concat(
                Arrays.stream(Kind.values()).mapToInt(kind -> kind.keyOf(Declared.ALL)),
                Arrays.stream(TimeZoneRules.values()).mapToInt(TimeZoneRules::key))
            .toArray();
  }
}
