package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Hands the saved answers of a costly map that had no label to its first label. A job with such a
 * map no longer runs. Its answers lie under a hash of its code, which is no longer computed.
 */
final class UnlabelledMaps {
  private static final String VERSION = "-\\p{XDigit}{16}";

  private UnlabelledMaps() {}

  /**
   * Adds to {@code adopted}, if the live job may lack labels and cannot be loaded. A set's name
   * shows neither a label nor types, so this throws unless the operator has said whose the answers
   * are.
   */
  static Map<String, String> vouchedFor(
      CandidateJob next, Map<String, String> adopted, Store store, Version head) {
    List<CostlyMap<?, ?>> maps = CostlyVersions.mapsOf(next.graph());
    if (maps.isEmpty()
        || AnswerHistory.makerOf(store, head)
            .filter(maker -> maker.mayLackLabels() && new Deployments(store).jobOf(maker).isEmpty())
            .isEmpty()) {
      return adopted;
    }
    State state = store.state(head.number());
    Map<String, String> all = new HashMap<>(adopted);
    for (CostlyMap<?, ?> map : maps) {
      String key = CostlyVersions.keyOf(map);
      List<String> inUse = versionsInUse(state, map.name());
      if (adopted.containsKey(key)
          || state.sets().containsKey(AnswerSets.of(map.name(), CostlyVersions.declaredBy(map)))
          || inUse.stream().allMatch(it -> adopterOf(map.name(), it, adopted).isPresent())) {
        continue;
      }
      boolean isOnlyOne =
          inUse.size() == 1
              && maps.stream().filter(it -> it.name().equals(map.name())).count() == 1;
      if (!isOnlyOne || !next.keptAnswers().contains(map.name())) {
        throw undecided(map.name(), isOnlyOne);
      }
      all.put(key, inUse.get(0));
    }
    return all;
  }

  private static DeltaForgeException undecided(String name, boolean isOnlyOne) {
    return new UnfitJobException(
        """
        The live job cannot be loaded, so it is not known whether its saved answers suit the \
        costly map '%s'. Nothing was deployed. %s To ask for every value again, give the map \
        another name."""
            .formatted(
                name,
                isOnlyOne
                    ? "If the map's two types are unchanged and the answers are still right, deploy with --keep-answers '%s'."
                        .formatted(name)
                    : "Several maps have that name, so to keep their answers, label them with release 0.3.1."));
  }

  /** Returns the versions that the steps of all the maps of this name use. */
  private static List<String> versionsInUse(State state, String name) {
    String step = "step/%s \\(answers\\)( \\d+)? answers%%2F%<s".formatted(Pattern.quote(name));
    return state.sets().keySet().stream()
        .filter(set -> set.matches(step + VERSION))
        .map(set -> set.substring(set.lastIndexOf('-') + 1))
        .distinct()
        .toList();
  }

  /** Returns the key of the label that is bound to these answers. */
  static Optional<String> adopterOf(String name, String version, Map<String, String> adopted) {
    return adopted.keySet().stream()
        .filter(
            key -> key.matches(Pattern.quote(name) + VERSION) && adopted.get(key).equals(version))
        .findAny();
  }
}
