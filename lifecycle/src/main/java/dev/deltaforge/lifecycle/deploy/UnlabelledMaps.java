package dev.deltaforge.lifecycle.deploy;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.ValueHasher;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the saved answers of costly maps that were deployed before labels were required.
 *
 * <p>Such a map's version was a hash of its code, which is no longer computed. But it is in the
 * name of the map's set of answers, and it went into the hash of the job's plan. So the versions
 * that the store has under the map's name are tried, until the plan has the hash that was recorded.
 * The job then has the identity that it had, and keeps its state and its versions.
 *
 * <p>The first try is the answers that each map's step uses in the newest version. The job that
 * made that version keeps those even if no try has the hash, as after a change to the API's
 * classes.
 */
final class UnlabelledMaps {
  /** Each try hashes the plan, and their number is a product over the job's maps. */
  private static final int MAX_TRIES = 1_000;

  private static final String VERSION = "-\\p{XDigit}{16}";

  private UnlabelledMaps() {}

  /** Returns the job bound to its answers. It only reads the store. */
  static JobCode withSavedAnswers(JobCode job, Deployment deployed, Store store) {
    List<CostlyMap<?, ?>> maps = CostlyVersions.mapsOf(job.graph());
    List<CostlyMap<?, ?>> unbound =
        maps.stream()
            .filter(map -> map.version().isEmpty())
            .filter(
                map -> !JobBinding.of(job).answers().containsKey(CostlyVersions.keyOf(map, maps)))
            .toList();
    return unbound.isEmpty()
        ? job
        : store.atHead(head -> search(job, unbound, deployed, head, store.state(head.number())));
  }

  private static JobCode search(
      JobCode job, List<CostlyMap<?, ?>> unbound, Deployment deployed, Version head, State state) {
    JobBinding recorded = JobBinding.of(job);
    List<CostlyMap<?, ?>> maps = CostlyVersions.mapsOf(job.graph());
    String code = JobIdentity.codeOf(job.identity());
    boolean madeHead = JobIdentity.codeOf(head.job()).equals(code);
    List<Map<String, String>> tries = List.of(recorded.answers());
    Map<String, String> otherwise = new HashMap<>(recorded.answers());
    for (CostlyMap<?, ?> map : unbound) {
      String key = CostlyVersions.keyOf(map, maps);
      // A map that has no answers yet, or whose code may have changed, starts with none.
      String fresh = hash(key + " " + code);
      List<String> inUse = versionsIn(state, setOfStep(map, job.graph()));
      otherwise.put(key, madeHead && inUse.size() == 1 ? inUse.get(0) : fresh);
      List<String> choices = new ArrayList<>(inUse);
      choices.addAll(versionsIn(state, "answers/" + map.name()));
      choices.add(fresh);
      tries = withEach(tries, key, choices);
    }
    List<String> identities =
        Stream.of(head.job(), deployed.rollout().job())
            .filter(it -> it != null && JobIdentity.codeOf(it).equals(code))
            .toList();
    for (String identity : identities) {
      for (Map<String, String> answers : tries) {
        JobCode bound = JobLoader.bound(job, new JobBinding(recorded.revision(), answers));
        if (JobIdentity.planOf(bound.identity()).equals(JobIdentity.planOf(identity))) {
          return bound;
        }
      }
    }
    return JobLoader.bound(job, new JobBinding(recorded.revision(), otherwise));
  }

  /**
   * Returns {@code adopted}, and for each label that is the first of one of the live job's maps,
   * that map's answers. Only one label ever gets them, since two labels must not share answers.
   */
  static Map<String, String> adoptedBy(
      Graph next, JobCode live, Map<String, String> adopted, Store store) {
    Map<String, String> all = new HashMap<>(adopted);
    List<CostlyMap<?, ?>> oldMaps = CostlyVersions.mapsOf(live.graph());
    List<CostlyMap<?, ?>> newMaps = CostlyVersions.mapsOf(next);
    for (CostlyMap<?, ?> map : newMaps) {
      // Maps of one name and types, as a loop makes them, differ in what their functions capture.
      boolean isOnlyOne = alike(map, oldMaps).count() == 1 && alike(map, newMaps).count() == 1;
      Predicate<CostlyMap<?, ?>> fits =
          it -> isOnlyOne || capturedBy(it, live) == capturedBy(map, live);
      Optional<String> answers =
          onlyOne(
              alike(map, oldMaps)
                  .filter(fits.and(old -> old.version().isEmpty()))
                  .map(
                      old ->
                          JobBinding.of(live).answers().get(CostlyVersions.keyOf(old, oldMaps))));
      Optional<String> key =
          onlyOne(alike(map, newMaps).filter(fits).map(it -> CostlyVersions.keyOf(it, newMaps)));
      if (map.version().isPresent()
          && answers.isPresent()
          && key.isPresent()
          && adopterOf(map.name(), answers.get(), all).isEmpty()
          && !versionsIn(store.state(store.head().number()), "answers/" + map.name())
              .contains(CostlyVersions.declaredBy(map))) {
        all.putIfAbsent(key.get(), answers.get());
      }
    }
    return all;
  }

  /**
   * As {@link #adoptedBy}, if the live job may lack labels and cannot be loaded. A set's name shows
   * neither a label nor types, so this throws unless the operator has said whose the answers are.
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
      String key = CostlyVersions.keyOf(map, maps);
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
                    : "Several maps have that name, so to keep their answers, label them with the release that ran the job."));
  }

  /** Returns the versions that the steps of all the maps of this name use. */
  private static List<String> versionsInUse(State state, String name) {
    return versionsMatching(
        state, "step/%s \\(answers\\)( \\d+)? answers%%2F%<s".formatted(Pattern.quote(name)));
  }

  /** Returns the key of the label that is bound to these answers. */
  static Optional<String> adopterOf(String name, String version, Map<String, String> adopted) {
    return adopted.keySet().stream()
        .filter(
            key -> key.matches(Pattern.quote(name) + VERSION) && adopted.get(key).equals(version))
        .findAny();
  }

  private static Stream<CostlyMap<?, ?>> alike(CostlyMap<?, ?> map, List<CostlyMap<?, ?>> all) {
    return all.stream()
        .filter(it -> it.name().equals(map.name()))
        .filter(it -> typesOf(it).equals(typesOf(map)));
  }

  private static long capturedBy(CostlyMap<?, ?> map, JobCode job) {
    return ValueHasher.hashOfCaptured(map.function(), job.className());
  }

  private static String typesOf(CostlyMap<?, ?> map) {
    return CostlyVersions.declaredBy(map.version(""));
  }

  private static Optional<String> onlyOne(Stream<String> texts) {
    Set<String> all = texts.collect(Collectors.toSet());
    return all.size() == 1 ? Optional.of(all.iterator().next()) : Optional.empty();
  }

  /** Returns the set of the map's first step, up to the version. Steps of one name are numbered. */
  private static String setOfStep(CostlyMap<?, ?> map, Graph graph) {
    int place =
        CostlyVersions.usesIn(graph).stream()
            .filter(it -> it.name().equals(map.name()))
            .toList()
            .indexOf(map);
    String number = place == 0 ? "" : " " + (place + 1);
    return "step/" + map.name() + " (answers)" + number + " answers%2F" + map.name();
  }

  /** Reads the names of sets as the releases that allowed such maps wrote them. */
  private static List<String> versionsIn(State state, String prefix) {
    return versionsMatching(state, Pattern.quote(prefix));
  }

  private static List<String> versionsMatching(State state, String prefixPattern) {
    return state.sets().keySet().stream()
        .filter(set -> set.matches(prefixPattern + VERSION))
        .map(set -> set.substring(set.lastIndexOf('-') + 1))
        .distinct()
        .sorted()
        .toList();
  }

  private static List<Map<String, String>> withEach(
      List<Map<String, String>> tries, String key, List<String> versions) {
    List<Map<String, String>> longer = new ArrayList<>();
    for (String version : versions.stream().distinct().toList()) {
      for (Map<String, String> shorter : tries) {
        Map<String, String> answers = new HashMap<>(shorter);
        answers.put(key, version);
        longer.add(answers);
      }
    }
    return longer.subList(0, Math.min(MAX_TRIES, longer.size()));
  }

  static String hash(String text) {
    return HexFormat.of().toHexDigits(Hashing.xxh3_64().hashCharsToLong(text));
  }
}
