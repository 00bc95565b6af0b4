package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.engine.job.CostlyVersions;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobLoader;
import dev.deltaforge.engine.job.LoadedJobs;
import dev.deltaforge.engine.job.LocalCopy;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.formats.ingest.FormerInput;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.lifecycle.deploy.Deployment.JobOrigin;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deploys and loads jobs. Thread-safe. */
public final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);

  private Jobs() {}

  /** As {@link #deploy(Store, String, List, Map)}, without parameters. */
  public static JobCode deploy(Store store, String pipeline, List<Path> jars) {
    return deploy(store, pipeline, jars, Map.of());
  }

  /**
   * Makes a job the one that the store runs, once {@linkplain Deployments it has been built}.
   * Unlike the commands, which go through {@code Deployer}, it applies no rules.
   *
   * @param pipeline a class, or a name in a jar's {@code META-INF/deltaforge/jobs.properties}
   * @param jars the job's and its libraries'; none for a built-in job
   * @param parameters all that the job is to have. Those of the job before it are not inherited
   */
  public static JobCode deploy(
      Store store, String pipeline, List<Path> jars, Map<String, String> parameters) {
    CandidateJob candidate = new CandidateJob(JobOrigin.of(pipeline, JobSpec.of(jars, parameters)));
    bind(store, candidate, "");
    return deploy(store, candidate, OptionalLong.empty(), head -> {});
  }

  /**
   * Deploys a job as it was last {@linkplain #preview previewed}, if it was. {@code check} may
   * refuse the job, given the version that it is about to follow.
   */
  static JobCode deploy(
      Store store, CandidateJob candidate, OptionalLong follows, Consumer<Version> check) {
    new Deployments(store).settleIfFailed();
    JobCode job = load(store, new DeploymentWriter(store, candidate).make(follows, check));
    new Deployments(store).settle();
    return job;
  }

  /**
   * Returns the job that {@link #deploy} would, or throws as it would, and leaves the store as it
   * is. The job can be inspected, but not run on a cluster.
   */
  public static JobCode preview(Store store, CandidateJob job, String revision) {
    Deployment.of(store).ifPresent(new DeploymentWriter(store, job)::checkCanReplace);
    bind(store, job, revision);
    return job.asJob();
  }

  /** Returns the job that publishes, unless it cannot be loaded. It only reads the store. */
  public static Optional<JobCode> live(Store store) {
    try {
      Deployments deployments = new Deployments(store);
      return deployments.liveJob().or(deployments::publisher);
    } catch (DeltaForgeException e) {
      if (!tellsOfJob(e)) {
        throw e;
      }
      LOG.debug("The live job cannot be loaded.", e);
      return Optional.empty();
    }
  }

  /**
   * Throws if a jar or a file of the live job, or of one that waits to be built, is damaged. It
   * loads none.
   */
  public static void checkJars(Store store) {
    bundlesInUse(store).forEach(path -> BundleFile.at(path).check(store.storage()));
  }

  /** Returns the jars and declared files of the live job, and of the one that is being built. */
  public static List<String> bundlesInUse(Store store) {
    return Deployment.of(store).stream()
        .flatMap(newest -> newest.andEarlier().stream())
        .filter(it -> it.rollout().phase() == Phase.LIVE || it.rollout().phase() == Phase.BUILDING)
        .flatMap(it -> it.bundle().paths())
        .distinct()
        .toList();
  }

  /** A label that has adopted answers keeps them in all later deployments. */
  private static void bind(Store store, CandidateJob job, String revision) {
    Map<String, String> adopted =
        Deployment.of(store).map(last -> last.bound().answers()).orElse(Map.of());
    job.bind(
        store.atHead(
            head ->
                new JobBinding(
                    revision,
                    UnlabelledMaps.vouchedFor(job, adopted, store, head),
                    AnswerHistory.of(store, head).givenBy())));
  }

  /**
   * Returns the job whose inputs the store accepts: the one that was last deployed or, if that has
   * failed, the live one. It only reads the store.
   */
  public static JobCode current(Store store) {
    Deployment newest = deployed(store);
    new Deployments(store).unloadRetired(newest);
    return load(store, Deployments.accepting(newest));
  }

  /**
   * As {@link #current}, for callers that need only the job's inputs. If the guard refuses the job,
   * this returns a stand-in that has nothing else.
   */
  public static JobCode accepting(Store store) {
    return accepting(store, deployed(store));
  }

  private static JobCode accepting(Store store, Deployment newest) {
    new Deployments(store).unloadRetired(newest);
    return StandIns.jobOrStandIn(store, Deployments.accepting(newest));
  }

  /** Returns an ingest that checks each batch against the jobs that the store has at that time. */
  public static Ingest ingest(Store store, int threads) {
    Supplier<JobCode> known =
        () -> accepting(store, Deployment.known(store).orElseGet(() -> deployed(store)));
    return ingest(store, () -> accepting(store), known, threads);
  }

  /** As {@link #ingest(Store, int)}, with {@code job} in place of {@link #accepting}. */
  public static Ingest ingest(Store store, Supplier<JobCode> job, int threads) {
    return ingest(store, job, job, threads);
  }

  private static Ingest ingest(
      Store store, Supplier<JobCode> job, Supplier<JobCode> known, int threads) {
    return new Ingest(
        store, job, known, () -> outgoing(store), name -> formerInput(store, name), threads);
  }

  private static Optional<FormerInput> formerInput(Store store, String name) {
    return Deployment.of(store)
        .filter(newest -> newest.inputs().containsKey(name))
        .map(newest -> newest.recorded(name));
  }

  /**
   * Returns the job that made the newest version, if a later deployment is about to replace it. If
   * that job cannot be loaded but may yet read a batch, this throws {@code UNAVAILABLE}. It gets a
   * {@linkplain StandIns stand-in} if the guard refuses it, or if its replacement {@linkplain
   * Deployment.Rollout#waitsForInput waits for input}, since the batch may be the correction.
   */
  public static Optional<JobCode> outgoing(Store store) {
    return Deployment.known(store).flatMap(newest -> outgoingOrStandIn(store, newest));
  }

  private static Optional<JobCode> outgoingOrStandIn(Store store, Deployment newest) {
    return outgoing(
        store,
        newest,
        (live, failure) ->
            (failure instanceof RefusedException
                    ? !newest.mends(live)
                    : newest.rollout().waitsForInput())
                ? Optional.of(StandIns.of(store, live, failure))
                : Optional.empty());
  }

  /** Throws {@code UNAVAILABLE} if the live job cannot be loaded now, but may publish again. */
  static void checkNotAway(Store store, Deployment newest) {
    var unused = outgoing(store, newest, (live, failure) -> Optional.empty());
  }

  private static Optional<JobCode> outgoing(
      Store store,
      Deployment newest,
      BiFunction<Deployment, DeltaForgeException, Optional<JobCode>> standIns) {
    Optional<Deployment> outgoing = newest.earlierMakerOfHead(store);
    try {
      return outgoing.map(it -> load(store, it));
    } catch (DeltaForgeException e) {
      if (!tellsOfJob(e)) {
        throw e;
      }
      Optional<Deployment> live = outgoing.filter(it -> isStillLive(it, newest, store.head()));
      Optional<JobCode> standIn = live.flatMap(it -> standIns.apply(it, e));
      if (standIn.isPresent()) {
        return standIn;
      } else if (live.isPresent() && !canNeverBeLoaded(e)) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            """
            No batch is accepted or published until the live job can be loaded, or a run or a \
            server has built the new one. %s"""
                .formatted(e.getMessage()),
            e);
      }
      LOG.warn("The outgoing job cannot be loaded, and will read no batch. {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** Returns whether a failure to load a job is evidence about its code or its files. */
  static boolean tellsOfJob(DeltaForgeException failure) {
    return failure instanceof UnfitJobException || Damage.isShownBy(failure);
  }

  /** It is refused or its classes do not link, as after an upgrade. Any other failure may pass. */
  private static boolean canNeverBeLoaded(DeltaForgeException failure) {
    return failure instanceof RefusedException
        || (failure.getCause() instanceof LinkageError error
            && !(error instanceof ExceptionInInitializerError));
  }

  private static boolean isStillLive(Deployment outgoing, Deployment newest, Version head) {
    return Deployment.Rollout.waitsForBuild(head)
        && newest.rollout().phase() != Phase.FAILED
        && !newest.isDeploymentOf(head.job())
        && outgoing.isDeploymentOf(head.job());
  }

  /**
   * Deploys this installation's version of a built-in job, if DeltaForge has been upgraded. Only a
   * process that is about to publish versions calls this. A user's own job is left as it is, with a
   * warning if its jars have been rebuilt. A failure does not stop a store that has a good job. A
   * deployment that has failed or was cancelled is skipped in favour of the live one.
   */
  public static void followUpgrade(Store store) {
    try {
      new Deployments(store).settleIfFailed();
      new Deployments(store).fixRegion();
      Deployment newest = deployed(store);
      Deployment deployed = Deployments.accepting(newest);
      if (newest.rollout().phase() == DeploymentReport.Phase.FAILED
          && !deployed.origin().isBuiltIn()) {
        // The jars probably differ too, but it would mislead to say that they await a deployment.
        LOG.warn(
            "Deployment {} failed or was cancelled, so the store runs the job before it. `deltaforge status` says why.",
            newest.rollout().number());
        return;
      } else if (!deployed.differsFromOrigin()) {
        return;
      } else if (!deployed.origin().isBuiltIn()) {
        LOG.warn(
            "The jars of {} have changed since they were deployed. The store runs its own copies until you deploy again.",
            deployed.className());
        return;
      }
      CandidateJob installed =
          new CandidateJob(
              deployed.origin(),
              LocalCopy.fetch(deployed.bundle(), store.storage()),
              Optional.ofNullable(deployed.region()));
      installed.bind(newest.bound());
      if (newest.isUpgrade(deployed, installed)
          && new DeploymentWriter(store, installed).replace(newest)) {
        LOG.info("DeltaForge was upgraded, and its {} is now deployed.", installed.className());
      }
    } catch (DeltaForgeException e) {
      LOG.warn("The job is not upgraded, and stays as it is. {}", e.getMessage());
    }
  }

  static JobCode load(Store store, Deployment deployed) {

    return LoadedJobs.deployed(
        store,
        deployed.key(),
        () -> {
          JobCode job =
              JobLoader.define(
                  store.storage(), deployed.className(), deployed.bundle(), deployed.bound());
          CostlyVersions.requireLabels(job.graph());
          deployed.checkInputsOf(job.graph());
          StandIns.forget(store, deployed);
          ((JobLoader) job.graph().loader()).deployedAt(deployed.deployedAtMillis());
          return job;
        });
  }

  static Deployment deployed(Store store) {
    return Deployment.of(store)
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.NOT_FOUND,
                    "The store has no job. Give it one: deltaforge init %s --pipeline NAME"
                        .formatted(store.storage().location())));
  }
}
