package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.job.BundleFile;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Folders;
import dev.deltaforge.store.model.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Deletes the jars and declared files that no deployment needs. Jars stay while the store remembers
 * their deployment. Declared files may be large, and go once their job has no kept version.
 *
 * <p>A {@code deploy} may be copying files at the same time. Each file's name has the number of the
 * deployment that it was written for, and a file is left alone until that number is taken. A {@code
 * deploy} that loses the number writes its files again, and shares only files that are sure to
 * stay.
 */
public final class BundleSweep {
  private BundleSweep() {}

  /** Follows the store's own clean-up, and returns the sum of both. */
  public static CleanUp after(CleanUp done, Store store) {
    // A peek is cheap, but may show a record that is not durable yet.
    if (garbage(store, Deployment.peek(store)).isEmpty()) {
      return done;
    }
    return store.unlessBeingRestored(
        () -> {
          List<String> garbage = garbage(store, Deployment.of(store));
          store.storage().delete(garbage);
          return new CleanUp(
              done.oldestKept(), done.versionsExpired(), done.pathsDeleted() + garbage.size());
        });
  }

  /** Returns the bundles of the retired jobs that made a kept version. */
  public static List<String> olderBundles(Store store) {
    List<Deployment> newestFirst =
        Deployment.of(store).map(Deployment::andEarlier).orElse(List.of());
    // If a job was deployed several times, only the last of those is sure to have its files.
    return store
        .kept()
        .newestFirst()
        .map(Version::job)
        .distinct()
        .flatMap(job -> newestFirst.stream().filter(it -> job.equals(it.rollout().job())).limit(1))
        .filter(it -> it.rollout().phase() == Phase.RETIRED)
        .flatMap(it -> it.bundle().paths())
        .distinct()
        .toList();
  }

  /** Reads the {@link #olderBundles}, and returns what is damaged. */
  public static List<DamagedFileException> damageInOlderBundles(Store store) {
    List<DamagedFileException> damage = new ArrayList<>();
    for (String path : olderBundles(store)) {
      try {
        BundleFile.at(path).check(store.storage());
      } catch (DamagedFileException e) {
        damage.add(e);
      }
    }
    return damage;
  }

  /** Returns the files that a deployment may share if it directly follows {@code newest}. */
  static List<String> sureToStay(Deployment newest) {
    List<String> paths = new ArrayList<>(newest.bundle().paths().toList());
    Deployments.liveOrNewest(newest).bundle().paths().forEach(paths::add);
    return paths;
  }

  private static List<String> garbage(Store store, Optional<Deployment> recorded) {
    if (recorded.isEmpty() || recorded.get().rollout().earlier().isEmpty()) {
      return List.of();
    }
    Deployment newest = recorded.get();
    List<String> garbage = new ArrayList<>();
    for (String name : store.storage().list(Folders.JOBS)) {
      String path = Folders.JOBS + "/" + name;
      if (BundleFile.isPath(path)
          && BundleFile.at(path).deployment() <= newest.rollout().number()) {
        garbage.add(path);
      }
    }
    garbage.removeAll(sureToStay(newest));
    newest.andEarlier().forEach(it -> garbage.removeAll(it.jars()));
    if (!garbage.isEmpty()) {
      stillLoaded(store, newest).forEach(it -> garbage.removeAll(it.files().values()));
    }
    return garbage;
  }

  /**
   * An earlier job verifies the versions that it made, and reads inputs that the live job lacks.
   */
  private static List<Deployment> stillLoaded(Store store, Deployment newest) {
    List<Deployment> all = newest.andEarlier();
    if (new Deployments(store)
        .liveJob(newest)
        .filter(live -> newest.inputs().keySet().stream().allMatch(live::hasInput))
        .isEmpty()) {
      return all;
    }
    String ofHead = store.head().job();
    String ofOldest = store.atHead(head -> store.version(store.kept().oldest()).job());
    long firstWithVersion =
        all.stream()
            .filter(it -> it.hasCodeOnAnyPlatformOf(ofOldest))
            .mapToLong(it -> it.rollout().number())
            .min()
            .orElse(0);
    return all.stream()
        .filter(
            it ->
                it.hasCodeOnAnyPlatformOf(ofHead)
                    || (it.rollout().phase() == Phase.RETIRED
                        && it.rollout().number() >= firstWithVersion))
        .toList();
  }
}
