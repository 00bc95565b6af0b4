package dev.deltaforge.engine.job;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.errors.UnfitJobException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each costly map of a loaded job a class loader of its own, which alone may use the network
 * and the secrets. The job is defined again in that loader, and the copy of the map is called. So
 * the function shares no object and no static field with a step, and only saved answers get out.
 */
public final class CostlyCopies {
  private final JobLoader job;
  private final List<CostlyMap<?, ?>> declared;
  private final Map<CostlyMap<?, ?>, CostlyMap<?, ?>> copies = new HashMap<>();

  CostlyCopies(JobLoader job, Graph graph) {
    this.job = job;
    declared = CostlyVersions.mapsOf(graph);
  }

  /** Returns the map to call. Must be called under the job's context class loader. */
  public static CostlyMap<?, ?> toCall(CostlyMap<?, ?> map) {
    return Thread.currentThread().getContextClassLoader() instanceof JobLoader job
        ? job.costlyCopies().copyOf(map)
        : map;
  }

  private synchronized CostlyMap<?, ?> copyOf(CostlyMap<?, ?> map) {
    return copies.computeIfAbsent(map, this::define);
  }

  private CostlyMap<?, ?> define(CostlyMap<?, ?> map) {
    List<CostlyMap<?, ?>> again =
        CostlyVersions.mapsOf(JobName.definedAgain(job::defineForCostlyMap));
    if (!keysOf(again).equals(keysOf(declared))) {
      throw new UnfitJobException(
          """
          The job declares other costly maps each time that it is defined. Nothing was published. \
          Let their names and labels depend on nothing but the job's bundle.""");
    }
    return again.get(declared.indexOf(map));
  }

  private static List<String> keysOf(List<CostlyMap<?, ?>> maps) {
    return maps.stream().map(CostlyVersions::keyOf).toList();
  }
}
