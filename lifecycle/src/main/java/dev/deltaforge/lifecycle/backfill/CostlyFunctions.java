package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tells when a costly map's function may have changed and its label has not. Only the operator can
 * say what follows: a new prompt changes the answers, and a new client library need not.
 */
public final class CostlyFunctions {
  /** It lasts as long as the answers do, since a later job may return to an earlier label. */
  private static final Note<List<Signature>> NOTE =
      Note.lasting("costly functions 2", Codec.of(Signature.class).list());

  /**
   * The function that a job has for one set of answers.
   *
   * @param hash covers it and its two types
   * @param captured covers only what it captures, as the plan's hash does
   */
  record Signature(String map, String answers, long hash, long captured) {}

  private CostlyFunctions() {}

  static State recordedIn(State state, List<Signature> functions) {
    List<Signature> all = new ArrayList<>(NOTE.readFrom(state).orElse(List.of()));
    all.removeIf(old -> !AnswerSets.in(state).contains(old.answers) || has(functions, old.answers));
    all.addAll(functions);
    return all.isEmpty() ? state : NOTE.savedIn(state, all);
  }

  /**
   * Returns the names of the maps that have saved answers, and cannot be shown to have the function
   * that gave those. If an older release saved no hash, that of the {@code live} job is used.
   */
  public static List<String> edited(JobCode next, State state, Supplier<Optional<JobCode>> live) {
    List<Signature> saved = NOTE.readFrom(state).orElse(List.of());
    List<String> edited = new ArrayList<>();
    boolean hasTables = !state.sets().isEmpty();
    for (CostlyMap<?, ?> map : CostlyVersions.mapsOf(next.graph())) {
      String answers = AnswerSets.of(map.name(), CostlyVersions.of(map));
      if (AnswerSets.in(state).contains(answers)) {
        OptionalLong before =
            has(saved, answers)
                ? hashIn(saved, answers)
                : live.get().map(job -> hashOf(job, answers)).orElse(OptionalLong.empty());
        if (before.isEmpty() || !before.equals(hashOf(next, answers))) {
          edited.add(map.name());
        }
      } else if (hasTables) {
        // The live job may publish its first answers while this one is built.
        OptionalLong before =
            live.get().map(job -> hashOf(job, answers)).orElse(OptionalLong.empty());
        if (before.isPresent() && !before.equals(hashOf(next, answers))) {
          edited.add(map.name());
        }
      }
    }
    return edited.stream().distinct().toList();
  }

  /** Stops a run in which, with no deployment, {@code define} has given a function other values. */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    String before = start.base().job();
    String now = start.job().identity();
    if (!before.equals(now)
        && JobIdentity.withoutPlan(before).equals(JobIdentity.withoutPlan(now))
        && JobIdentity.revisionOf(before).equals(JobIdentity.revisionOf(now))) {
      for (Signature old : NOTE.readFrom(start.state()).orElse(List.of())) {
        if (AnswerSets.in(start.state()).contains(old.answers)
            && Signatures.of(start.job()).functions().stream()
                .anyMatch(it -> it.answers.equals(old.answers) && it.captured != old.captured)) {
          throw new DeltaForgeException(
              ErrorCode.BAD_USAGE,
              """
              define() has given the costly map '%1$s' other values than gave its saved answers. \
              Nothing was published, and the batches stay pending. Undo that, or deploy the job \
              with another version label or with --keep-answers '%1$s'."""
                  .formatted(old.map));
        }
      }
    }
    return rest.apply(start);
  }

  /** Hashes the function that a job has for a set of answers, unless it cannot be inspected. */
  public static OptionalLong hashOf(JobCode job, String answers) {
    return hashIn(Signatures.of(job).functions(), answers);
  }

  private static OptionalLong hashIn(List<Signature> functions, String answers) {
    return functions.stream()
        .filter(it -> it.answers.equals(answers))
        .mapToLong(Signature::hash)
        .findFirst();
  }

  private static boolean has(List<Signature> functions, String answers) {
    return functions.stream().anyMatch(it -> it.answers.equals(answers));
  }
}
