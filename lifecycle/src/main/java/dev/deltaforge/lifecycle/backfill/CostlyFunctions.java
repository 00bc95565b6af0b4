package dev.deltaforge.lifecycle.backfill;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.ValueHasher;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.state.Note;
import dev.deltaforge.engine.state.SetNames.AnswerSets;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.model.State;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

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
        if (before.isEmpty()
            || !before.equals(hashOf(next, answers))
            || capturesOtherValues(next, saved, answers)) {
          edited.add(map.name());
        }
      } else if (hasTables) {
        // The live job may publish its first answers while this one is built.
        OptionalLong before =
            live.get().map(job -> hashOf(job, answers)).orElse(hashIn(saved, answers));
        if (before.isPresent() && !before.equals(hashOf(next, answers))) {
          edited.add(map.name());
        }
      }
    }
    return edited.stream().distinct().toList();
  }

  /**
   * Returns the end of a new deployment's revision, which says what each function captures now. The
   * process that builds the job calls {@code define} again, perhaps after a file has been edited. A
   * function that captures other values at each load is left out. So is one in {@code kept} whose
   * values are not the saved ones here: they may differ in each process, or on each machine.
   */
  public static String marksOf(JobCode job, State state, Set<String> kept) {
    List<Signature> saved = NOTE.readFrom(state).orElse(List.of());
    List<Signature> ofCopy = Signatures.of(job).functions();
    List<CostlyMap<?, ?>> maps = CostlyVersions.mapsOf(job.graph());
    return ofCopy.stream()
        .filter(
            it ->
                !kept.contains(it.map) || saved.stream().anyMatch(old -> hasValuesOf(old, it, job)))
        .filter(
            it ->
                maps.stream()
                    .anyMatch(
                        map ->
                            it.captured
                                == ValueHasher.hashOfCaptured(map.function(), job.className())))
        .map(it -> markOf(job, it))
        .distinct()
        .collect(Collectors.joining());
  }

  /** The hash of what is captured names the function's method, and so holds for these jars only. */
  private static String startOfMark(JobCode job, Signature function) {
    String owner = JobIdentity.codeOf(job.identity()) + " " + function.answers;
    return "-" + HexFormat.of().toHexDigits((int) Hashing.xxh3_64().hashCharsToLong(owner));
  }

  private static String markOf(JobCode job, Signature function) {
    return startOfMark(job, function) + HexFormat.of().toHexDigits((int) function.captured);
  }

  /**
   * Stops a run in which {@code define} has given a function other values than gave its saved
   * answers, unless the job was deployed with those.
   */
  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    String before = start.base().job();
    String now = start.job().identity();
    if (!JobIdentity.revisionOf(before).equals(JobIdentity.revisionOf(now))) {
      checkAsDeployed(start.job(), start.state());
    } else if (JobIdentity.codeOf(before).equals(JobIdentity.codeOf(now))
        && !JobIdentity.planOf(before).equals(JobIdentity.planOf(now))) {
      checkAsSaved(start.job(), start.state());
    }
    return rest.apply(start);
  }

  /** Unlike a function's whole hash, that of what it captures is the same in every release. */
  private static void checkAsSaved(JobCode job, State state) {
    for (Signature old : NOTE.readFrom(state).orElse(List.of())) {
      if (AnswerSets.in(state).contains(old.answers)
          && Signatures.of(job).functions().stream()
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

  private static void checkAsDeployed(JobCode job, State state) {
    String revision = JobIdentity.revisionOf(job.identity());
    List<Signature> saved = NOTE.readFrom(state).orElse(List.of());
    for (Signature it : Signatures.of(job).functions()) {
      // The live job may publish its first answers while this one is built.
      boolean mayGetAnswers = AnswerSets.in(state).contains(it.answers) || has(saved, it.answers);
      if (mayGetAnswers
          && revision.contains(startOfMark(job, it))
          && !revision.contains(markOf(job, it))
          && saved.stream().noneMatch(old -> hasValuesOf(old, it, job))) {
        throw new DeltaForgeException(
            ErrorCode.BAD_USAGE,
            """
            define() has given the costly map '%1$s' other values than it did when the job was \
            deployed, and than gave its saved answers. Deploy the job again, where define() reads \
            what it does here, with another version label or with --keep-answers '%1$s'."""
                .formatted(it.map));
      }
    }
  }

  /** The whole hash covers the captured values, unless it had to be taken from the jars. */
  private static boolean hasValuesOf(Signature old, Signature now, JobCode job) {
    return old.answers.equals(now.answers)
        && (old.captured == now.captured
            || (old.hash == now.hash && now.hash != Signatures.hashOfAllCode(job)));
  }

  /** Says whether a function whose whole hash is the saved one captures other values even so. */
  private static boolean capturesOtherValues(JobCode job, List<Signature> saved, String answers) {
    return has(saved, answers)
        && Signatures.of(job).functions().stream()
            .filter(it -> it.answers.equals(answers))
            .anyMatch(it -> saved.stream().noneMatch(old -> hasValuesOf(old, it, job)));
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
