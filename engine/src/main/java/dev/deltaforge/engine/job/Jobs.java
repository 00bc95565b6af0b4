package dev.deltaforge.engine.job;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.FileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deploys and loads jobs. Thread-safe. */
public final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);

  private Jobs() {}

  /** Throws unless this job could be deployed to a new store. */
  public static void check(String pipeline, List<Path> jars, Map<String, String> parameters) {
    var unused = new Candidate(Origin.of(pipeline, jars, parameters));
  }

  /** As {@link #deploy(Store, String, List, Map)}, without parameters. */
  public static JobCode deploy(Store store, String pipeline, List<Path> jars) {
    return deploy(store, pipeline, jars, Map.of());
  }

  /**
   * Makes a job the one that the store runs, once {@linkplain Deployments it has been built}.
   *
   * @param pipeline a class, or a name in a jar's {@code META-INF/deltaforge/jobs.properties}
   * @param jars the job's and its libraries'; none for a built-in job
   * @param parameters all that the job is to have. Those of the job before it are not inherited
   */
  public static JobCode deploy(
      Store store, String pipeline, List<Path> jars, Map<String, String> parameters) {
    Candidate candidate = new Candidate(Origin.of(pipeline, jars, parameters));
    new Deployments(store).settleIfFailed();
    JobCode job = load(store, Deployment.make(store, candidate));
    new Deployments(store).settle();
    return job;
  }

  /**
   * Returns the job that {@link #deploy} would, or throws as it would, and leaves the store as it
   * is. The job can be inspected, but not run on a cluster.
   */
  public static JobCode preview(
      Store store, String pipeline, List<Path> jars, Map<String, String> parameters) {
    Candidate job = new Candidate(Origin.of(pipeline, jars, parameters));
    Deployment.of(store).ifPresent(last -> last.checkReplacement(store, job));
    PlanFingerprint plan = PlanFingerprint.of(job.graph(), job.className());
    String identity = Identity.of(job.className(), List.copyOf(job.jars()), parameters, plan);
    return new JobCode(identity, job.graph(), job.className(), List.of(), plan, parameters);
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
   * Returns the job that made the newest version, if a later deployment is about to replace it. A
   * job that can no longer be loaded will read no batch, and so is left out.
   */
  public static Optional<JobCode> outgoing(Store store) {
    Optional<Deployment> outgoing =
        Deployment.known(store).flatMap(newest -> newest.earlierMakerOfHead(store));
    try {
      return outgoing.map(it -> load(store, it));
    } catch (DeltaForgeException e) {
      if (e.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
        throw e;
      }
      LOG.warn("The outgoing job cannot be loaded to check batches. {}", e.getMessage());
      return Optional.empty();
    }
  }

  /**
   * Deploys this installation's version of a built-in job, if DeltaForge has been upgraded. Only a
   * process that is about to publish versions calls this. A user's own job is left as it is, with a
   * warning if its jars have been rebuilt. A failure does not stop a store that has a good job. A
   * deployment that has failed or was cancelled is passed over for the live one.
   */
  public static void followUpgrade(Store store) {
    try {
      new Deployments(store).settleIfFailed();
      Deployment newest = deployed(store);
      Deployment deployed = Deployments.accepting(newest);
      if (!deployed.differsFromOrigin()) {
        return;
      } else if (!deployed.origin().isBuiltIn()) {
        LOG.warn(
            "The jars of {} have changed since they were deployed. The store runs its own copies until you deploy again.",
            deployed.className());
        return;
      }
      Candidate installed = new Candidate(deployed.origin());
      if (newest.isUpgrade(deployed, installed) && newest.replaceWith(store, installed)) {
        LOG.info("DeltaForge was upgraded, and its {} is now deployed.", installed.className());
      }
    } catch (DeltaForgeException e) {
      LOG.warn("Cannot look for an upgrade of the job, which stays as it is. {}", e.getMessage());
    }
  }

  /** Loads a job from its jars in the store, and runs its {@code define}. */
  static JobCode define(
      FileSystem files, String className, List<String> jars, Map<String, String> parameters) {
    List<StoredJar> stored = jars.stream().map(StoredJar::at).toList();
    JobLoader loader = new JobLoader();
    stored.forEach(jar -> loader.add(jar.path(), jar.read(files)));
    Graph graph = loader.graphOf(className, parameters);
    PlanFingerprint plan = PlanFingerprint.of(graph, className);
    String identity = Identity.of(className, stored, parameters, plan);
    JobCode job = new JobCode(identity, graph, className, jars, plan, parameters);
    loader.hold(job);
    return job;
  }

  static JobCode load(Store store, Deployment deployed) {
    Map<String, String> parameters = deployed.origin().parameters();
    return LoadedJobs.deployed(
        store,
        deployed.key(),
        () -> {
          JobCode job = define(store.storage(), deployed.className(), deployed.jars(), parameters);
          deployed.checkInputsOf(job.graph());
          return job;
        });
  }

  private static Deployment deployed(Store store) {
    return Deployment.of(store)
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.NOT_FOUND,
                    "The store has no job. Give it one: deltaforge init %s --pipeline NAME"
                        .formatted(store.storage().location())));
  }
}
