package dev.deltaforge.lifecycle.backfill;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Tells when a costly map's function may have changed and its label has not. Only the operator can
 * say what follows: a new prompt changes the answers, and a new client library need not.
 */
public final class CostlyFunctions {
  /** It lasts as long as the answers do, since a later job may return to an earlier label. */
  private static final Note<List<Signature>> NOTE =
      Note.lasting("costly functions 2", Codec.of(Signature.class).list());

  /** The hash of the function that a job has for one set of answers, and of its two types. */
  record Signature(String map, String answers, long hash) {}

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
      }
    }
    return edited.stream().distinct().toList();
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
