package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.InputFormat;
import dev.deltaforge.engine.schema.SchemaChange;
import dev.deltaforge.engine.schema.SchemaRetirement;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.formats.convert.CsvDeclarations;
import dev.deltaforge.formats.json.InputChecks;
import dev.deltaforge.lifecycle.deploy.Deployment.Rollout;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.lang.annotation.Annotation;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Records a job as a store's newest {@link Deployment}. It copies the bundle, checks the job's
 * schemas against the kept records, and commits with a compare-and-set.
 */
record DeploymentWriter(Store store, CandidateJob job) {
  private static final int REMEMBERED_CODES = 100;

  /**
   * Makes {@code job} the store's job, unless it could not read the records that are kept.
   *
   * @param follows the number of the deployment that it is meant to follow, 0 for none; or empty
   *     for any
   */
  Deployment make(OptionalLong follows, Consumer<Version> check) {
    while (true) {
      Optional<Deployment> last = Deployment.of(store);
      if (last.isPresent() && last.get().rollout().number() > follows.orElse(Long.MAX_VALUE)) {
        throw new DeltaForgeException(
            ErrorCode.OUTDATED,
            "Deployment %d was made while this command ran, and stays. Nothing was deployed. To replace it, use deploy."
                .formatted(last.get().rollout().number()));
      }
      Optional<Deployment> next = last.isEmpty() ? tryToBeFirst() : tryToReplace(last.get(), check);
      if (next.isPresent()) {
        return next.get();
      }
    }
  }

  /**
   * As {@link #make}, but returns false and changes nothing if another job was deployed meanwhile.
   */
  boolean replace(Deployment last) {
    // An upgrade of the release must not let a held job through.
    job.hold(last.rollout().waitsForApproval());
    while (tryToReplace(last, head -> {}).isEmpty()) {
      if (!Deployment.of(store).equals(Optional.of(last))) {
        return false;
      }
    }
    return true;
  }

  private Optional<Deployment> tryToBeFirst() {
    return Optional.of(after(Optional.empty(), false, store.head()))
        .filter(first -> store.deployFirst(first.json()));
  }

  /** Commits the job and its schemas together, unless either has been changed meanwhile. */
  private Optional<Deployment> tryToReplace(Deployment recorded, Consumer<Version> check) {
    Version head = CutoverFence.decide(store, recorded);
    check.accept(head);
    Deployment last = recorded.asOf(head);
    Optional<byte[]> seen = store.schemas();
    boolean mayHaveRecords = mayHaveRecords(seen);
    Optional<byte[]> schemas =
        mayHaveRecords
            ? schemaChange(last, head, new SchemaRetirement(store, false)).applyTo(seen)
            : seen;
    Deployment next;
    try {
      next = after(Optional.of(last), mayHaveRecords, head);
    } catch (DeltaForgeException e) {
      if (Jobs.deployed(store).rollout().number() == recorded.rollout().number()) {
        throw e;
      }
      // Once a rival has the number, clean-up may delete a file that is being written for it.
      return Optional.empty();
    }
    return Optional.of(next)
        .filter(
            it ->
                recorded.replaceWith(store, seen, it, Deployments.inheriting(it, schemas))
                    || wasMade(it));
  }

  /** A commit whose answer is lost seems to have failed once the log has dropped its entry. */
  private boolean wasMade(Deployment own) {
    return Jobs.deployed(store).andEarlier().stream()
        .anyMatch(
            it -> it.rollout().number() == own.rollout().number() && it.key().equals(own.key()));
  }

  /** Throws if {@code job} could not take the place of {@code last}. It writes nothing. */
  void checkCanReplace(Deployment last) {
    Optional<byte[]> seen = store.schemas();
    if (mayHaveRecords(seen)) {
      Version head = store.head();
      var unused =
          schemaChange(last.asOf(head), head, new SchemaRetirement(store, true)).applyTo(seen);
      var unusedToo = job.inputFunctions().after(store, Optional.of(last.asOf(head)), 0, head);
    }
  }

  /** Schemas are saved before the first batch is accepted, except in a store of version 0.1. */
  private boolean mayHaveRecords(Optional<byte[]> schemas) {
    return schemas.isPresent() || store.accepted() > 0;
  }

  private SchemaChange schemaChange(Deployment last, Version head, SchemaRetirement retirement) {
    if (job.className().equals(SqlCompiler.JOB)) {
      EarlierSqlJobs.checkSpelling(job.graph(), last);
    }
    var past = new EarlierJobs(new Deployments(store), last, head);
    return new SchemaChange(job.graph(), past, retirement);
  }

  private Deployment after(Optional<Deployment> last, boolean mayHaveRecords, Version head) {
    Optional<Deployment> kept = last.filter(it -> mayHaveRecords);
    Rollout rollout = Rollout.after(last, head).holding(job.isOnHold());
    Usage.require(
        !job.isOnHold() || rollout.waitsForApproval(),
        "No version reflects a batch yet, so there is nothing to compare. Nothing was deployed. Leave out --hold.");
    var functions = job.inputFunctions().after(store, kept, rollout.number(), head);
    Map<String, String> inputs = new TreeMap<>(kept.map(Deployment::inputs).orElse(Map.of()));
    Map<String, String> markers =
        new TreeMap<>(kept.map(Deployment::deleteMarkers).orElse(Map.of()));
    Map<String, String> orders = new TreeMap<>(kept.map(Deployment::orderFields).orElse(Map.of()));
    Map<String, Boolean> checks = new TreeMap<>(kept.map(Deployment::hasChecks).orElse(Map.of()));
    for (Input<?> input : job.graph().inputs()) {
      // A stand-in would lack the mark, and refuse sound files for good.
      checks.put(
          input.name(),
          InputChecks.existFor(input)
              || functions.containsKey(input.name())
              || !CsvDeclarations.of(input).equals(CsvDeclarations.NONE));
      orders.compute(input.name(), (name, before) -> input.orderField().orElse(null));
      inputs.put(input.name(), InputFormat.of(input));
      markers.put(input.name(), input.deleteMarker());
    }
    List<String> stored = last.map(BundleSweep::sureToStay).orElse(List.of());
    return new Deployment(
        job.origin(),
        System.currentTimeMillis(),
        job.className(),
        job.copyJarsTo(store.storage(), rollout.number(), stored),
        job.copyFilesTo(store.storage(), rollout.number(), stored),
        job.region()
            .or(() -> last.map(Deployments::liveOrNewest).map(Deployment::region))
            .orElse(null),
        inputs,
        markers,
        orders,
        marked(CaseSensitive.class, kept.map(Deployment::caseSensitive)),
        marked(ReplacesSurrogates.class, kept.map(Deployment::replacesSurrogates)),
        checks,
        Stream.concat(Stream.of(job.code()), last.stream().flatMap(old -> old.codes().stream()))
            .distinct()
            .limit(REMEMBERED_CODES)
            .toList(),
        rollout,
        job.binding().withInputs(functions));
  }

  /** Returns the inputs whose records have a mark, in this job or else in the earlier ones. */
  private Set<String> marked(Class<? extends Annotation> mark, Optional<Set<String>> earlier) {
    Set<String> names = new TreeSet<>(earlier.orElse(Set.of()));
    for (Input<?> input : job.graph().inputs()) {
      if (input.type().isAnnotationPresent(mark)) {
        names.add(input.name());
      } else {
        names.remove(input.name());
      }
    }
    return names;
  }

  /** The deployments of a store that may have records, as a new one must take them into account. */
  private record EarlierJobs(Deployments deployments, Deployment newest, Version head)
      implements SchemaChange.Past {
    @Override
    public Optional<String> formatOf(String input) {
      return Optional.ofNullable(newest.inputs().get(input));
    }

    /** If an older release deployed the input, only its jobs can say, and the live one counts. */
    @Override
    public Optional<String> deleteMarkerOf(String input) {
      return Optional.ofNullable(newest.deleteMarkers().get(input))
          .or(
              () ->
                  newest.andEarlier().stream()
                      .sorted(Comparator.comparing(it -> it.rollout().phase() != Phase.LIVE))
                      .map(it -> deployments.jobOf(it).filter(job -> job.hasInput(input)))
                      .filter(Optional::isPresent)
                      .findFirst()
                      .map(job -> job.get().input(Optional.of(input)).deleteMarker()));
    }

    /** An earlier release may have begun to build a job with another order than the live one's. */
    @Override
    public Optional<String> orderOf(Input<?> input) {
      Deployment live = Deployments.liveOrNewest(newest);
      Optional<String> last = Optional.ofNullable(newest.orderFields().get(input.name()));
      boolean goesOn = newest.rollout().phase() != Phase.FAILED && last.equals(input.orderField());
      return goesOn || !live.inputs().containsKey(input.name())
          ? last
          : Optional.ofNullable(live.orderFields().get(input.name()));
    }

    @Override
    public boolean lastIsLive() {
      return newest.hasCodeOnAnyPlatformOf(head.job());
    }

    @Override
    public boolean goesOnPublishing() {
      return Rollout.waitsForBuild(head);
    }

    @Override
    public Optional<Graph> live() {
      return deployments.liveJob(newest).map(JobCode::graph);
    }
  }
}
