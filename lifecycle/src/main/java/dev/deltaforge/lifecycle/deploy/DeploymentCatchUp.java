package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Failure;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.FolderCopier;
import dev.deltaforge.store.model.Version;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Compares the deployments of a store with those of its restored copy, and brings the copy's up to
 * date. A deployment is known by its number together with the time in its record, which only a copy
 * of that record shares. No time is compared with a clock.
 */
public record DeploymentCatchUp(Store old, Store restored) {

  /** Describes the old store's last change of job, unless the restored one has it. Loads no job. */
  public Optional<String> missing() {
    return missingRequest()
        .or(
            () ->
                withMissingOutcome()
                    .map(
                        it ->
                            (it.rollout().phase() == Phase.LIVE
                                    ? "the cutover of "
                                    : "the failure of ")
                                + nameOf(it)));
  }

  /** Describes what an operator has last asked of the old store alone. */
  private Optional<String> missingRequest() {
    Optional<Deployment> newest = Deployment.of(old);
    // Every store has a first job, also one that a new cluster has made by itself.
    if (newest.isEmpty() || newest.get().rollout().number() == 1) {
      return Optional.empty();
    }
    String name = nameOf(newest.get());
    Optional<Deployment> copy = copyOf(newest.get(), restored);
    if (copy.isEmpty()) {
      return isForgotten(newest.get(), restored) ? Optional.empty() : Optional.of(name);
    }
    return isCancelled(newest.get())
            && !Set.of(Phase.FAILED, Phase.SUPERSEDED).contains(copy.get().rollout().phase())
        ? Optional.of("the cancellation of " + name)
        : Optional.empty();
  }

  /** Describes a deployment or a cancellation that only the restored store has. Loads no job. */
  public Optional<String> own() {
    return new DeploymentCatchUp(restored, old).missingRequest();
  }

  /** Ends the deployment that both stores have as their newest, as it has ended in the old one. */
  public void copyOutcome() {
    for (var ended = withMissingOutcome(); ended.isPresent(); ended = withMissingOutcome()) {
      Deployment.Rollout theirs = ended.get().rollout();
      Optional<byte[]> schemas = restored.schemas();
      Deployment own = Jobs.deployed(restored);
      if (!isCopy(own, ended.get()) || phaseIn(restored, own) == Phase.LIVE) {
        return;
      }
      Deployment next =
          theirs.phase() == Phase.LIVE
              ? own.withLive(theirs.number(), own.rollout().job())
              : own.with(own.rollout().failedWith(theirs.failure()).in(Phase.FAILED));
      own.replaceWith(restored, schemas, next, schemas);
    }
  }

  /** Returns the newest deployment of both stores, if it has ended otherwise in the old one. */
  private Optional<Deployment> withMissingOutcome() {
    return Deployment.of(old)
        .map(it -> settledIn(old, it))
        .filter(it -> it.rollout().phase() != Phase.BUILDING)
        .filter(
            it ->
                Deployment.of(restored)
                    .filter(
                        own -> isCopy(own, it) && phaseIn(restored, own) != it.rollout().phase())
                    .isPresent());
  }

  private static Phase phaseIn(Store store, Deployment newest) {
    return settledIn(store, newest).rollout().phase();
  }

  /** A cutover is recorded only after its version is published, and never in a sealed store. */
  private static Deployment settledIn(Store store, Deployment newest) {
    return Optional.ofNullable(newest.rollout().job())
        .filter(job -> newest.rollout().phase() != Phase.LIVE)
        .flatMap(job -> Damage.unlessDamaged(() -> store.head().job()).filter(job::equals))
        .map(job -> newest.withLive(newest.rollout().number(), job))
        .orElse(newest);
  }

  private static String nameOf(Deployment deployment) {
    return "deployment %d (%s)".formatted(deployment.rollout().number(), deployment.className());
  }

  /**
   * Gives the restored store the old one's deployments, with their bundles. The same commit brings
   * every schema version in which the old store has read a batch.
   *
   * <p>The old store may have deleted a label's answers, and given the label to another function.
   * The backup brings those answers back, so its successors are kept apart from them.
   */
  public void copy(Store backup) {
    Deployment newest = settledIn(old, Jobs.deployed(old));
    Optional<byte[]> schemas = old.knownSchemas();
    FolderCopier copier = new FolderCopier(old.storage(), restored.storage(), path -> false);
    newest.andEarlier().stream()
        .flatMap(it -> it.bundle().paths())
        .distinct()
        .forEach(path -> copier.update(path, path));
    AnswerHistory answers = AnswerHistory.of(backup, backup.head());
    UnaryOperator<Deployment> bind =
        it -> copyOf(it, backup).isPresent() ? it : answers.keptApart(it, restored);
    Deployment copy = newest.withEach(restored.mayBeUnusedBackup() ? bind : afterPublishing(bind));
    while (!restored.deployIf(any -> true, restored.schemas(), copy.json(), schemas)) {
      // Another process has changed the schemas.
    }
  }

  /** Keeps the bindings that the restored store has run under, and new ones off its answers. */
  private UnaryOperator<Deployment> afterPublishing(UnaryOperator<Deployment> bind) {
    AnswerHistory answers = AnswerHistory.of(restored, restored.head());
    return it ->
        copyOf(it, restored)
            .map(own -> own.bound().equals(it.bound()) ? it : it.rebound(own.bound()))
            .orElseGet(() -> answers.keptApart(bind.apply(it), restored));
  }

  /**
   * Returns whether the old store has gone on from where the restored one is: its live job was live
   * there too, and its schema versions mean the same there.
   */
  public boolean isOnlyBehind() {
    Optional<Deployment> maker = AnswerHistory.makerOf(restored, restored.head());
    return Schemas.in(old).continues(Schemas.in(restored))
        && (maker.isEmpty()
            || settledIn(old, Jobs.deployed(old)).andEarlier().stream()
                .filter(it -> isCopy(it, maker.get()))
                .anyMatch(it -> Set.of(Phase.LIVE, Phase.RETIRED).contains(it.rollout().phase())));
  }

  public boolean haveSameSchemas() {
    return Arrays.equals(old.schemas().orElse(null), restored.schemas().orElse(null));
  }

  /** Returns the copy of the live job, unless it has made the restored store's newest version. */
  public Optional<JobCode> jobToMakeLive() {
    return Optional.of(Deployments.liveOrNewest(Jobs.deployed(restored)))
        .filter(live -> !live.isDeploymentOf(restored.head().job()))
        .map(live -> Jobs.load(restored, live));
  }

  /** Returns the copy of the job that made a version of the old store, if it is remembered. */
  public Optional<JobCode> makerOf(Version ofOld) {
    return Jobs.deployed(restored).andEarlier().stream()
        .filter(it -> it.isDeploymentOf(ofOld.job()))
        .findFirst()
        .flatMap(new Deployments(restored)::jobOf);
  }

  private static Optional<Deployment> copyOf(Deployment wanted, Store store) {
    return Deployment.of(store).stream()
        .flatMap(newest -> newest.andEarlier().stream())
        .filter(it -> isCopy(it, wanted))
        .findFirst();
  }

  private static boolean isCopy(Deployment one, Deployment other) {
    return one.rollout().number() == other.rollout().number()
        && one.deployedAtMillis() == other.deployedAtMillis();
  }

  /** A store remembers only its latest deployments. */
  private static boolean isForgotten(Deployment wanted, Store store) {
    long number = wanted.rollout().number();
    return Deployment.of(store)
        .filter(newest -> newest.rollout().number() > number)
        .filter(
            newest -> newest.andEarlier().stream().noneMatch(it -> it.rollout().number() == number))
        .isPresent();
  }

  private static boolean isCancelled(Deployment deployment) {
    Failure failure = deployment.rollout().failure();
    return deployment.rollout().phase() == Phase.FAILED
        && failure != null
        && failure.code() == ErrorCode.CANCELLED;
  }
}
