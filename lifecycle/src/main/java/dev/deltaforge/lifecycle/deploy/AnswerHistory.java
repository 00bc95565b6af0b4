package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.FunctionSignature;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.lifecycle.costly.CostlyFunctions;
import dev.deltaforge.lifecycle.deploy.Deployment.Rollout;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * The saved answers that a new deployment may meet. Each deployment records its own functions over
 * those of the job that made the newest version, since a later job may return to an earlier label.
 *
 * @param givenBy the function of each set of answers that the store has, or that the live job may
 *     publish during a build
 */
record AnswerHistory(Map<String, FunctionSignature> givenBy) {
  static AnswerHistory of(Store store, Version head) {
    return new AnswerHistory(
        makerOf(store, head).map(maker -> givenBy(store, head, maker)).orElse(Map.of()));
  }

  private static Map<String, FunctionSignature> givenBy(
      Store store, Version head, Deployment maker) {
    List<String> saved = AnswerSets.in(store.state(head.number()));
    Map<String, FunctionSignature> givenBy = new HashMap<>();
    saved.forEach(
        set -> givenBy.put(set, CostlyFunctions.unknownOf(maker.className(), maker.bundle())));
    functionsOf(store, maker)
        .forEach(
            (set, function) -> {
              if (saved.contains(set)
                  || CostlyFunctions.isOf(function, maker.className(), maker.bundle())) {
                givenBy.put(set, function);
              }
            });
    return givenBy;
  }

  /**
   * Returns a deployment that was checked against another store's answers, bound so that it can
   * meet these. A label that stands for another function here gets a new, empty set of answers.
   *
   * @param store has the deployment's jars
   */
  Deployment keptApart(Deployment other, Store store) {
    if (givenBy.isEmpty()) {
      return other;
    }
    JobBinding binding = other.bound();
    for (var entry : functionsOf(store, other).entrySet()) {
      FunctionSignature function = entry.getValue();
      if (!function.mayFollow(givenBy.getOrDefault(entry.getKey(), function))) {
        LoggerFactory.getLogger(AnswerHistory.class)
            .warn(
                "Deployment {} will not use the backup's '{}', which another function may have given.",
                other.rollout().number(),
                entry.getKey());
        binding = moved(binding, entry.getKey(), function);
      }
    }
    return binding.equals(other.bound()) ? other : other.rebound(binding);
  }

  /** Functions that have shared their answers get the same new set. */
  private static JobBinding moved(JobBinding binding, String set, FunctionSignature function) {
    String map = AnswerSets.mapOf(set);
    String from = AnswerSets.versionOf(set);
    String to = UnlabelledMaps.hash(set + " " + function.first());
    Map<String, String> answers = new HashMap<>(binding.answers());
    answers.put(UnlabelledMaps.adopterOf(map, from, answers).orElse(map + "-" + from), to);
    Map<String, FunctionSignature> functions = new HashMap<>(binding.functions());
    if (functions.remove(set) != null) {
      functions.put(AnswerSets.of(map, to), function);
    }
    return new JobBinding(binding.revision(), answers, functions);
  }

  /**
   * Returns the job's costly maps that would use another function's answers, which {@code deploy}
   * did not see. A store's first run may have published them since.
   */
  static List<String> unchecked(Store store, JobCode job) {
    Map<String, FunctionSignature> givenBy =
        store.atHead(
            head ->
                makerOf(store, head)
                    .filter(maker -> !maker.bound().functions().isEmpty())
                    .map(maker -> of(store, head).givenBy())
                    .orElse(Map.of()));
    Map<String, FunctionSignature> own = JobBinding.of(job).functions();
    List<String> names = new ArrayList<>();
    for (CostlyMap<?, ?> map : CostlyVersions.mapsOf(job.graph())) {
      String set = CostlyFunctions.answersOf(map, job.graph());
      if (own.containsKey(set)
          && givenBy.containsKey(set)
          && !own.get(set).mayFollow(givenBy.get(set))) {
        names.add(map.name());
      }
    }
    return names;
  }

  /** Throws if any costly maps are named, which were edited under their old labels. */
  static void refuse(List<String> edited, String outcome) {
    if (!edited.isEmpty()) {
      throw new UnfitJobException(
          """
          The function of the costly map '%s', or something that it uses, may have changed, but its \
          version label has not. %s If it would now answer differently, give it \
          another label. If its saved answers are still right, deploy with --keep-answers '%s'."""
              .formatted(
                  String.join("' and '", edited),
                  outcome,
                  String.join("' --keep-answers '", edited)));
    }
  }

  /** Returns the deployment that made the newest version, if that version reflects a batch. */
  static Optional<Deployment> makerOf(Store store, Version head) {
    return Deployment.of(store)
        .filter(newest -> Rollout.waitsForBuild(head))
        .map(
            newest ->
                newest.andEarlier().stream()
                    .filter(it -> it.isDeploymentOf(head.job()))
                    .findFirst()
                    .orElseGet(() -> Deployments.liveOrNewest(newest)));
  }

  /** An earlier release recorded no functions, so they are taken from its job. */
  private static Map<String, FunctionSignature> functionsOf(Store store, Deployment maker) {
    if (!maker.bound().functions().isEmpty()) {
      return maker.bound().functions();
    }
    return new Deployments(store)
        .jobOf(maker)
        .filter(job -> !CostlyVersions.mapsOf(job.graph()).isEmpty())
        .flatMap(job -> JobLoader.afresh(job.graph()))
        .map(graph -> new CostlyFunctions(graph, maker.className()).byAnswers())
        .orElse(Map.of());
  }
}
