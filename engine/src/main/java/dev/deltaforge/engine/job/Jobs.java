package dev.deltaforge.engine.job;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.watch.JobClasses;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.FileSystem;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deploys and loads jobs. Thread-safe. */
public final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
  private static final int CACHED_JOBS = 8;
  private static final Map<String, JobCode> LOADED = new ConcurrentHashMap<>();

  private Jobs() {}

  /** Throws unless this job could be deployed to a new store. */
  public static void check(String pipeline, List<Path> jars) {
    var unused = new Candidate(Origin.of(pipeline, jars));
  }

  /**
   * Makes a job the one that the store runs, once {@linkplain Deployments it has been built}.
   *
   * @param pipeline a class, or a name in a jar's {@code META-INF/deltaforge/jobs.properties}
   * @param jars the job's and its libraries'; none for a built-in job
   */
  public static JobCode deploy(Store store, String pipeline, List<Path> jars) {
    JobCode job = load(store, Deployment.make(store, new Candidate(Origin.of(pipeline, jars))));
    new Deployments(store).settle();
    return job;
  }

  /**
   * Returns the job that {@link #deploy} would, or throws as it would, and leaves the store as it
   * is. The job can be inspected, but not run on a cluster.
   */
  public static JobCode preview(Store store, String pipeline, List<Path> jars) {
    Candidate job = new Candidate(Origin.of(pipeline, jars));
    var unused = Deployment.inputsAfter(Deployment.of(store), store, job);
    PlanFingerprint plan = PlanFingerprint.of(job.graph(), job.className());
    String identity = Identity.of(job.className(), List.copyOf(job.jars()), plan);
    return new JobCode(identity, job.graph(), job.className(), List.of(), plan);
  }

  /**
   * Returns the job whose inputs the store accepts: the one that was last deployed or, if that has
   * failed, the live one. It only reads the store.
   */
  public static JobCode current(Store store) {
    return load(store, Deployments.accepting(deployed(store)));
  }

  /**
   * Deploys this installation's version of a built-in job, if DeltaForge has been upgraded. Only a
   * process that is about to publish versions calls this. A user's own job is left as it is, with a
   * warning if its jars have been rebuilt. A failure does not stop a store that has a good job.
   */
  public static void followUpgrade(Store store) {
    try {
      Deployment deployed = deployed(store);
      if (!deployed.differsFromOrigin()) {
        return;
      } else if (!deployed.origin().isBuiltIn()) {
        LOG.warn(
            "The jars of {} have changed since they were deployed. The store runs its own copies until you deploy again.",
            deployed.className());
        return;
      }
      Candidate installed = new Candidate(deployed.origin());
      if (deployed.isUpgradedBy(installed) && deployed.replaceWith(store, installed)) {
        LOG.info("DeltaForge was upgraded, and its {} is now deployed.", installed.className());
      }
    } catch (DeltaForgeException e) {
      LOG.warn("Cannot look for an upgrade of the job, which stays as it is. {}", e.getMessage());
    }
  }

  /** Loads a job from its jars in the store, and runs its {@code define}. */
  static JobCode define(FileSystem files, String className, List<String> jars) {
    List<StoredJar> stored = jars.stream().map(StoredJar::at).toList();
    JobLoader loader = new JobLoader();
    stored.forEach(jar -> loader.add(jar.path(), jar.read(files)));
    Graph graph = loader.graphOf(className);
    PlanFingerprint plan = PlanFingerprint.of(graph, className);
    return new JobCode(Identity.of(className, stored, plan), graph, className, jars, plan);
  }

  static JobCode cached(String key, Supplier<JobCode> load) {
    if (LOADED.size() > CACHED_JOBS) {
      LOADED.clear();
    }
    JobCode known = LOADED.get(key);
    if (known != null && JobClasses.areTainted(known.graph().loader())) {
      LOADED.remove(key, known);
    }
    return LOADED.computeIfAbsent(key, absent -> load.get());
  }

  /**
   * Each deployment is defined anew, even of the same jars, since its settings may have changed.
   */
  static JobCode load(Store store, Deployment deployed) {
    return cached(
        deployed.deployedAtMillis() + " " + deployed.className() + " " + deployed.jars(),
        () -> {
          JobCode job = define(store.storage(), deployed.className(), deployed.jars());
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
