package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.errors.Damage;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Failure;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Compares the deployments of a store with those of its restored copy. A deployment is known by its
 * number together with the time in its record, which only a copy of that record shares. No time is
 * compared with a clock.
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

  /** Says how to give the restored store the old one's live job, and then one that waits. */
  public List<String> steps() {
    List<String> steps = new ArrayList<>();
    if (missing().isEmpty()) {
      return steps;
    }
    Deployment newest = settledIn(old, Deployment.of(old).orElseThrow());
    Optional<Deployment> own = Deployment.of(restored).map(it -> settledIn(restored, it));
    Optional<Deployment> ownLive = own.flatMap(DeploymentCatchUp::liveAmong);
    Optional<Deployment> live =
        liveAmong(newest).filter(it -> ownLive.filter(copy -> isCopy(copy, it)).isEmpty());
    // Until the cutover a line must suit the backup's job too, which may need a dropped field.
    live.ifPresent(
        it -> steps.add("Repeat %s with --wait, so that it is live.".formatted(nameOf(it))));
    if (newest.rollout().phase() == Phase.BUILDING) {
      steps.add(
          "Repeat %s%s."
              .formatted(nameOf(newest), newest.rollout().onHold() ? " with --hold" : ""));
    } else if (live.isEmpty()) {
      own.filter(it -> it.rollout().phase() == Phase.BUILDING)
          .ifPresent(it -> steps.add("Cancel %s, which never went live.".formatted(nameOf(it))));
    }
    return steps;
  }

  private static Optional<Deployment> liveAmong(Deployment newest) {
    return newest.andEarlier().stream()
        .filter(it -> it.rollout().phase() == Phase.LIVE)
        .findFirst();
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
