package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReadFunction;
import dev.deltaforge.engine.job.Bundle;
import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.ModuleReach;
import dev.deltaforge.engine.job.PlanFingerprint;
import dev.deltaforge.engine.run.NoiseReport;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.lifecycle.backfill.ModuleChanges;
import dev.deltaforge.lifecycle.costly.FunctionHasher;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The functions by which a candidate job reads its inputs. A store keeps the earlier of two fetches
 * that one function cannot tell apart, so another function needs the operator's consent.
 */
final class InputFunctions {
  /** By input, the hash of its function, or 0 without one. */
  private final Map<String, Long> hashes = new TreeMap<>();

  private final Set<String> reread = new HashSet<>();
  private final Graph graph;
  private final String className;

  /** Takes the hashes of a job that has just been defined from its jars. */
  InputFunctions(Graph graph, String className) {
    this.graph = graph;
    this.className = className;
    for (Input<?> input : graph.inputs()) {
      hashes.put(
          input.name(),
          input.reading().isEmpty()
              ? 0
              : FunctionHasher.of(input, className, (JobLoader) graph.loader()));
    }
  }

  /** Notes the operator's consent that the kept records of these inputs get another function. */
  void allowRereading(Collection<String> inputs) {
    for (String input : inputs) {
      Usage.require(
          hashes.containsKey(input),
          "The job has no input '%s'. Nothing was deployed. %s"
              .formatted(input, Names.hint(input, hashes.keySet())));
    }
    reread.addAll(inputs);
  }

  /**
   * Returns what the deployment with this number records, or throws if it lacks consent.
   *
   * @param last the deployment before it, if the store may have records
   */
  Map<String, InputFunction> after(
      Store store, Optional<Deployment> last, long number, Version head) {
    Map<String, InputFunction> all =
        new TreeMap<>(
            last.map(it -> Deployments.liveOrNewest(it).bound().inputs()).orElse(Map.of()));
    Map<String, InputFunction> waiting =
        last.filter(it -> it.rollout().phase() == Phase.BUILDING)
            .map(it -> it.bound().inputs())
            .orElse(Map.of());
    hashes.forEach(
        (input, own) -> {
          InputFunction live = all.getOrDefault(input, InputFunction.NONE);
          long hash =
              live.exists()
                      && own != 0
                      && own != live.hash()
                      && isThatOf(store, last.orElseThrow(), input, head)
                  ? live.hash()
                  : own;
          InputFunction next = new InputFunction(hash, live.since());
          if (live.exists() && live.hash() != hash) {
            InputFunction allowed = waiting.getOrDefault(input, live);
            if (allowed.hash() != hash && !reread.contains(input)) {
              throw refusal(input, hash);
            }
            next = allowed.hash() == hash ? allowed : new InputFunction(hash, number);
          } else if (reread.contains(input) && NoiseReport.of(head).wasReadElsewhere(input)) {
            // It is the run that demands this consent, since servers may have another Java.
            next = new InputFunction(hash, number);
          }
          all.put(input, next);
        });
    all.values().removeIf(InputFunction.NONE::equals);
    return all;
  }

  /**
   * Returns whether an input has the live job's function, although their hashes differ. An earlier
   * release may have hashed it by other rules, or the hash may be that of whole jars.
   */
  private boolean isThatOf(Store store, Deployment last, String input, Version head) {
    Deployment live = Deployments.liveOrNewest(last);
    return new Deployments(store)
        .jobOf(live)
        .flatMap(job -> JobLoader.afresh(job.graph()))
        .map(old -> new InputFunctions(old, live.className()))
        .filter(
            old ->
                hashes.get(input).equals(old.hashes.get(input))
                    || (live.isDeploymentOf(head.job())
                        && keepsModuleOf(input, old, store.state(head.number()))))
        .isPresent();
  }

  /**
   * Returns whether the jobs differ only in classes that the input's module has not loaded, and
   * cannot.
   */
  private boolean keepsModuleOf(String input, InputFunctions old, State state) {
    JobLoader loader = (JobLoader) graph.loader();
    JobLoader theirs = (JobLoader) old.graph.loader();
    Optional<String> module =
        moduleOf(input).filter(it -> old.moduleOf(input).equals(Optional.of(it)));
    if (module.isEmpty() || !besidesJars(loader.bundle()).equals(besidesJars(theirs.bundle()))) {
      return false;
    }
    var job = new JobCode("", graph, className, List.of(), PlanFingerprint.NONE, Map.of());
    return ModuleChanges.keeps(job, state, module.get())
        && !new ModuleReach(loader.jars())
            .mayDifferFrom(new ModuleReach(theirs.jars()), module.get(), loader.bundle());
  }

  /** Returns the module whose own code has made the input's function. */
  private Optional<String> moduleOf(String input) {
    return graph.inputs().stream()
        .filter(it -> it.name().equals(input))
        .flatMap(it -> it.reading().stream())
        .findAny()
        .map(ReadFunction::loader)
        .flatMap(((JobLoader) graph.loader())::moduleOf);
  }

  private static List<Object> besidesJars(Bundle bundle) {
    Map<String, String> files = new TreeMap<>(bundle.files());
    files.replaceAll((name, path) -> BundleFile.at(path).hash());
    return List.of(bundle.parameters(), files, bundle.declarations(), bundle.region());
  }

  private static DeltaForgeException refusal(String input, long hash) {
    return new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        """
        The job %2$s the input '%1$s'. The store has not kept fetches that the live function \
        took for noise, so until a key is sent again, the job would read an earlier fetch of it. \
        Nothing was deployed. To accept that, deploy with --reread %1$s. Revisit records then \
        confirm no page until it is fetched in full, and `status` counts those that are left."""
            .formatted(input, hash == 0 ? "has no function for" : "may have another function for"));
  }
}
