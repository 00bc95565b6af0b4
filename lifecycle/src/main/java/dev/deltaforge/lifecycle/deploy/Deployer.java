package dev.deltaforge.lifecycle.deploy;

import static java.util.function.Predicate.not;

import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.Declarations;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.LocalCopy;
import dev.deltaforge.engine.job.Region;
import dev.deltaforge.engine.plan.Plan;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.lifecycle.backfill.BackfillEstimate;
import dev.deltaforge.lifecycle.backfill.BackfillPlan;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.State;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/**
 * What {@code init} and {@code deploy} do with a job: they check it against the rules for new jobs,
 * and say which saved state it can keep.
 */
public final class Deployer {
  private final CandidateJob candidate;

  /** So a command that has slept cannot undo the deployments that were made meanwhile. */
  private OptionalLong follows = OptionalLong.empty();

  /** Loads the first job of a store, and throws unless the job could be deployed. */
  public Deployer(String pipeline, JobSpec spec) {
    this(pipeline, spec, Optional.of(Region.first(spec.zone(), spec.locale())));
  }

  /**
   * Loads a job that is to follow a store's, whose time zone and locale it inherits. {@link
   * #deployTo} refuses if another deployment has come between.
   */
  public static Deployer following(Store store, String pipeline, JobSpec spec) {
    Optional<Deployment> last = Deployment.of(store);
    Optional<Deployment> live = last.map(Deployments::liveOrNewest);
    if (live.isEmpty()) {
      return new Deployer(pipeline, spec).asFirst();
    }
    var deployer =
        new Deployer(
            pipeline, spec, Region.after(live.map(Deployment::region), spec.zone(), spec.locale()));
    deployer.follows = OptionalLong.of(last.get().rollout().number());
    return deployer;
  }

  /** Makes {@link #deployTo} refuse a store that has a job by then. */
  public Deployer asFirst() {
    follows = OptionalLong.of(0);
    return this;
  }

  private Deployer(String pipeline, JobSpec spec, Optional<Region> region) {
    candidate = BundleWriters.readClosed(spec, () -> read(pipeline, spec, region));
    List<String> names = candidate.jars().stream().map(BundleFile::name).toList();
    DuplicateBuilds.refuse(candidate.className(), candidate.jarFiles(), names);
    CostlyVersions.checkLabels(candidate.graph());
    Plan.check(candidate.graph());
  }

  static CandidateJob read(String pipeline, JobSpec spec, Optional<Region> region) {
    Map<String, LocalCopy> files = new TreeMap<>();
    spec.files().forEach((name, path) -> files.put(name, LocalCopy.snapshot(name, path)));
    return new CandidateJob(JobOrigin.of(pipeline, spec), files, region);
  }

  /** Lets these costly maps keep their saved answers, although their functions may have changed. */
  public Deployer keepingAnswersOf(Collection<String> maps) {
    List<String> names =
        CostlyVersions.mapsOf(candidate.graph()).stream().map(map -> map.name()).toList();
    for (String map : maps) {
      Usage.require(
          names.contains(map),
          "The job has no costly map '%s'. Nothing was deployed. %s"
              .formatted(map, Names.hint(map, names)));
    }
    candidate.keepAnswersOf(maps);
    return this;
  }

  /** Lets the kept records of these inputs be read by another function, or by none. */
  public Deployer rereading(Collection<String> inputs) {
    candidate.inputFunctions().allowRereading(inputs);
    return this;
  }

  /** Says whether the built job is to wait for an approval, so that its rows can be seen first. */
  public Deployer holding(boolean holds) {
    candidate.hold(holds);
    return this;
  }

  /**
   * Returns the name of the live job, for a deployment of these jars that names none. Without jars
   * that must be a built-in job, since a store's own copies are not deployed again. Whoever leaves
   * out the name may expect what the job declares to stay too, so none of those may be left out.
   */
  public static String livePipeline(Store store, JobSpec spec) {
    Deployment live = Deployments.liveOrNewest(Jobs.deployed(store));
    Usage.require(
        !live.className().equals(SqlCompiler.JOB),
        "The live job was made of SQL. Give its file with --sql, and any Java job with --pipeline. Nothing was deployed.");
    Declarations had = live.origin().declarations();
    Declarations has = spec.declarations();
    Set<String> parameters = new HashSet<>(spec.parameters().keySet());
    parameters.addAll(spec.files().keySet());
    checkGiven("parameters", "--param", live.origin().parameters().keySet(), parameters);
    checkGiven("files", "--file", live.files().keySet(), spec.files().keySet());
    Set<String> variables = new HashSet<>(has.variables().keySet());
    variables.addAll(has.secrets());
    checkGiven("variables", "--env", had.variables().keySet(), variables);
    checkGiven("secrets", "--secret", had.secrets(), variables);
    checkGiven("properties", "--property", had.properties().keySet(), has.properties().keySet());
    checkGiven("absent names", "--absent", had.absent(), has.absent());
    checkGiven("native libraries", "--allow-native", had.nativeLibraries(), has.nativeLibraries());
    if (!spec.jars().isEmpty()) {
      return live.className();
    } else if (live.origin().isBuiltIn()) {
      return live.origin().pipeline();
    }
    throw new DeltaForgeException(
        ErrorCode.BAD_USAGE,
        "Name the job's jars with --jar. Nothing was deployed. The live job, %s, came from %s."
            .formatted(live.className(), String.join(", ", live.origin().paths())));
  }

  private static void checkGiven(String kind, String option, Set<String> live, Set<String> given) {
    List<String> dropped = live.stream().filter(not(given::contains)).toList();
    Usage.require(
        dropped.isEmpty(),
        """
          The live job has %s that were not given: %s. Nothing was deployed. None is \
          inherited, so give each with %s. To drop them, name the job with --pipeline."""
            .formatted(kind, String.join(", ", dropped), option));
  }

  /** Describes what {@link #deployTo} would do, or throws as it would. It only reads the store. */
  public BackfillReport preview(Store store) {
    return store.atHead(
        head -> {
          JobCode job = revised(store, head);
          checkAnswers(store, head);
          return preview(store, job);
        });
  }

  private void checkAnswers(Store store, Version head) {
    AnswerHistory history = AnswerHistory.of(store, head);
    List<String> edited = new ArrayList<>(candidate.functions().edited(history.givenBy()));
    edited.removeAll(candidate.keptAnswers());
    AnswerHistory.refuse(edited, "Nothing was deployed.");
  }

  /** Describes what deploying the job would do to the newest version's state. */
  public static BackfillReport preview(Store store, JobCode job) {

    return store.atHead(
        head -> {
          State state = store.state(head.number());
          return new BackfillEstimate(BackfillPlan.of(job, state)).report(head, job);
        });
  }

  /** Returns the number of the deployment that one made by {@link #following} has got. */
  public long number() {
    return follows.orElseThrow() + 1;
  }

  public JobCode deployTo(Store store) {
    if (store.deployment().isPresent()) {
      var unused = preview(store);
    }
    // A job with the same label may have published its first answers since.
    return Jobs.deploy(store, candidate, follows, head -> checkAnswers(store, head));
  }

  /** Returns the candidate as a job. If it is the live job, it keeps that job's revision. */
  private JobCode revised(Store store, Version head) {
    JobCode asLive = Jobs.preview(store, candidate, JobIdentity.revisionOf(head.job()));
    return asLive.identity().equals(head.job()) ? asLive : Jobs.preview(store, candidate, "");
  }
}
