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
