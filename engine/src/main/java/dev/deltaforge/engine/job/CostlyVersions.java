package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.costly.CostlyMap;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.stream.Stream;

/**
 * Says which saved answers belong to a costly map. A version is a hash of the map's two types, and
 * of its label if it has one, or else of its function's code and captured values.
 *
 * <p>Versions are part of the store's format: to compute them otherwise makes every store ask for
 * all its answers again.
 */
public final class CostlyVersions {
  /** A map is hashed once, before it runs, since its function may fill a cache that it captured. */
  private static final Map<CostlyMap<?, ?>, String> KNOWN =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** What these hold has no say in what the answer is. */
  private static final Set<String> HARMLESS =
      Set.of(
          "java.net.http.HttpClient",
          "java.util.concurrent.AbstractExecutorService",
          "java.util.concurrent.Semaphore",
          "java.util.concurrent.locks.ReentrantLock");

  private CostlyVersions() {}

  /**
   * Must be called under the job's context class loader. A job that was not loaded from jars, as in
   * a test, has no code to go by.
   */
  public static String of(CostlyMap<?, ?> map) {
    return KNOWN.computeIfAbsent(map, CostlyVersions::compute);
  }

  private static String compute(CostlyMap<?, ?> map) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    hash.putString(map.values().shape().toString()).putString(map.answers().shape().toString());
    if (map.version().isPresent()) {
      hash.putString(map.version().get());
    } else if (Thread.currentThread().getContextClassLoader() instanceof JobLoader jars) {
      CalledCode code = new CalledCode(jars);
      ValueHasher captured = new ValueHasher(jars.jobClass(), step -> 0, code::include);
      hash.putLong(captured.hashFields(map.function())).putLong(code.hash());
      if (captured.unopened().stream().anyMatch(CostlyVersions::mayHoldASetting)
          || code.classesOfVariables().stream().anyMatch(captured::isOwn)) {
        // A parameter may have gone where the hash cannot see it, so all of them count.
        new TreeMap<>(jars.parameters())
            .forEach((name, value) -> hash.putString(name).putString(value));
      }
    }
    return HexFormat.of().toHexDigits(hash.getAsLong());
  }

  private static boolean mayHoldASetting(Class<?> type) {
    return type != Object.class
        && Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
            .noneMatch(it -> HARMLESS.contains(it.getName()));
  }
}
