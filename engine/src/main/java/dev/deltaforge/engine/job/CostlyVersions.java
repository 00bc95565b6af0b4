package dev.deltaforge.engine.job;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.Node;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.errors.Usage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says which saved answers belong to a costly map. A version is a hash of the map's two types and
 * its label, unless the job's {@link JobBinding} names another, as it does for a label that has
 * adopted answers.
 *
 * <p>Versions are part of the store's format: to compute them otherwise makes every store ask for
 * all its answers again.
 */
public final class CostlyVersions {
  private CostlyVersions() {}

  /** Must be called under the job's context class loader. */
  public static String of(CostlyMap<?, ?> map) {
    return Thread.currentThread().getContextClassLoader() instanceof JobLoader job
        ? job.boundVersions().getOrDefault(map, declaredBy(map))
        : declaredBy(map);
  }

  /** Returns each of a job's costly maps once, in the order of the tables that need them. */
  public static List<CostlyMap<?, ?>> mapsOf(Graph graph) {
    return usesIn(graph).stream().distinct().toList();
  }

  /** Throws unless each costly map has a label. */
  public static void requireLabels(Graph graph) {
    for (CostlyMap<?, ?> map : mapsOf(graph)) {
      if (map.version().isEmpty()) {
        throw new UnfitJobException(
            """
            The costly map '%s' has no version label, which says when its saved answers stop being \
            right. Add one, such as the model's name: .version("small-3"). If the live job has \
            this map without a label, deploy with --keep-answers '%<s' to keep them."""
                .formatted(map.name()));
      }
    }
  }

  /** Throws unless each costly map has a label, and shares its answers with no other function. */
  public static void checkLabels(Graph graph) {
    requireLabels(graph);
    Map<String, Object> functions = new HashMap<>();
    for (CostlyMap<?, ?> map : mapsOf(graph)) {
      String answers = AnswerSets.of(map.name(), of(map));
      Usage.require(
          functions.computeIfAbsent(answers, first -> map.function()).equals(map.function()),
          """
            Two costly maps have the name '%s', the same types and the same label, so each would \
            get the other's answers. Nothing was deployed. Give each a label of its own or, if \
            they are the same function, use one CostlyMap object in both places, within one module."""
              .formatted(map.name()));
    }
  }

  /** Returns the map of each costly step, in the order in which the steps are planned. */
  private static List<CostlyMap<?, ?>> usesIn(Graph graph) {
    Set<Node<?>> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    List<CostlyMap<?, ?>> maps = new ArrayList<>();
    graph.tables().forEach(table -> collect(table.rows(), seen, maps));
    return maps;
  }

  /** Returns the versions that a binding gives to the maps of a graph. */
  static Map<CostlyMap<?, ?>, String> boundBy(JobBinding binding, Graph graph) {
    Map<CostlyMap<?, ?>, String> versions = new IdentityHashMap<>();
    for (CostlyMap<?, ?> map : mapsOf(graph)) {
      versions.put(map, binding.answers().getOrDefault(keyOf(map), declaredBy(map)));
    }
    return versions;
  }

  /** A label has the same key in every job. */
  public static String keyOf(CostlyMap<?, ?> map) {
    return map.name() + "-" + declaredBy(map);
  }

  public static String declaredBy(CostlyMap<?, ?> map) {
    HashStream64 hash = Hashing.xxh3_64().hashStream();
    hash.putString(map.values().shape().toString()).putString(map.answers().shape().toString());
    map.version().ifPresent(hash::putString);
    return HexFormat.of().toHexDigits(hash.getAsLong());
  }

  private static void collect(Node<?> node, Set<Node<?>> seen, List<CostlyMap<?, ?>> maps) {
    if (seen.add(node)) {
      node.sources().forEach(source -> collect(source, seen, maps));
      if (node instanceof Node.Costly<?, ?, ?> costly) {
        maps.add(costly.map());
      }
    }
  }
}
