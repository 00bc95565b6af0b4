package dev.deltaforge.engine.job;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.FileSystem;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deploys and loads jobs. Thread-safe. */
public final class Jobs {
  private static final Logger LOG = LoggerFactory.getLogger(Jobs.class);
  private static final int CACHED_JOBS = 8;
  private static final Map<String, JobCode> LOADED = new ConcurrentHashMap<>();

  /** For each store, the stamps of the jars at its job's origin when they were last read. */
  private static final Map<Store, List<String>> EXAMINED =
      Collections.synchronizedMap(new WeakHashMap<>());

  private Jobs() {}

  /** Throws unless this job could be deployed to a new store. */
  public static void check(String pipeline, List<Path> jars) {
    var unused = new Candidate(Origin.of(pipeline, jars));
  }

  /**
   * Makes a job the one that the store runs.
   *
   * @param pipeline a class, or a name in a jar's {@code META-INF/deltaforge/jobs.properties}
   * @param jars the job's and its libraries'; none for a built-in job
   */
  public static JobCode deploy(Store store, String pipeline, List<Path> jars) {
    return load(store, Deployment.make(store, new Candidate(Origin.of(pipeline, jars))));
  }

  /** Returns the store's job, after deploying it anew if it has changed where it came from. */
  public static JobCode current(Store store) {
    Deployment deployed = deployed(store);
    List<String> stamps = Origin.stamps(deployed.origin().jarsHere());
    boolean known =
        stamps.isEmpty() || stamps.equals(deployed.stamps()) || stamps.equals(EXAMINED.get(store));
    return load(store, known ? deployed : examine(store, stamps));
  }

  /** Returns the job that has this class and these jars in the store. */
  public static JobCode load(FileSystem files, String className, List<String> jars) {
    List<StoredJar> stored = jars.stream().map(StoredJar::at).toList();
    String identity = Identity.of(className, stored);
    if (LOADED.size() > CACHED_JOBS) {
      LOADED.clear();
    }
    JobCode code =
        LOADED.computeIfAbsent(
            identity,
            absent -> {
              JobLoader loader = new JobLoader();
              stored.forEach(jar -> loader.add(jar.path(), jar.read(files)));
              return new JobCode(identity, loader.graphOf(className), className, jars);
            });
    // Another store may have loaded it, whose copies have other paths.
    return new JobCode(identity, code.graph(), className, jars);
  }

  private static JobCode load(Store store, Deployment deployed) {
    return load(store.storage(), deployed.className(), deployed.jars());
  }

  /** A jar that is half written or unfit must not stop a store that has a good job. */
  private static synchronized Deployment examine(Store store, List<String> stamps) {
    Deployment deployed = deployed(store);
    try {
      if (!stamps.equals(EXAMINED.get(store))) {
        Candidate found = new Candidate(deployed.origin());
        if (deployed.yieldsTo(found)) {
          deployed = Deployment.make(store, found);
          LOG.info("The jars of {} have changed, and are now deployed.", found.className());
        }
      }
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.BAD_USAGE) {
        throw e;
      }
      LOG.warn("The job's jars have changed, but the old ones stay in use. {}", e.getMessage());
    }
    EXAMINED.put(store, stamps);
    return deployed;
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
