package dev.deltaforge.engine.job;

public final class CostlyVersions {
  public static String of(dev.deltaforge.api.costly.CostlyMap<?, ?> map) {
    return map.version().orElse("x");
  }
}
