package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Failure;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.store.Store;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the job that a store is meant to run with that of its replacement. It loads no job. */
public final class LateDeployments {
  private LateDeployments() {}

  /**
   * Describes what an operator has done to the job of {@code old} since a restore began, and has
   * not repeated on {@code restored}. A repeat counts even if it has failed.
   */
  public static Optional<String> missedBy(Store restored, Store old, Instant since) {
    return Deployment.of(old)
        .flatMap(theirs -> Deployment.of(restored).flatMap(ours -> missedBy(ours, theirs, since)));
  }

  private static Optional<String> missedBy(Deployment restored, Deployment old, Instant since) {
    Deployment wanted = Deployments.accepting(old);
    Deployment coming = Deployments.accepting(restored);
    if (isLate(wanted, since) && !isRepeated(wanted, restored, old, since)) {
      return Optional.of(describe(wanted));
    }
    if (isSameJob(coming, wanted) || !(isLate(old, since) || isCancelledLate(old, since))) {
      return Optional.empty();
    }
    return old.andEarlier().stream()
        .takeWhile(it -> it.rollout().number() != wanted.rollout().number())
        .filter(it -> isSameJob(it, coming) && coming.rollout().phase() == Phase.BUILDING)
        .findFirst()
        .map(it -> "the cancellation of " + describe(it));
  }

  /** Other jobs may follow the repeat, but not one that was still due before it. */
  private static boolean isRepeated(
      Deployment wanted, Deployment restored, Deployment old, Instant since) {
    Deployment coming = Deployments.accepting(restored);
    // A server deploys its own release of a built-in job by itself.
    if (Stream.of(restored, coming)
        .anyMatch(it -> isSameJob(it, wanted) && (isLate(it, since) || it.origin().isBuiltIn()))) {
      return true;
    }
    List<Deployment> ours = lateUpTo(wanted, restored, since);
    List<Deployment> theirs = lateUpTo(wanted, old, since);
    return !ours.isEmpty() && countOf(coming, ours) >= countOf(coming, theirs);
  }

  /** Returns the last late deployment of a job, if there is one, and the late ones before it. */
  private static List<Deployment> lateUpTo(Deployment job, Deployment newest, Instant since) {
    return newest.andEarlier().stream()
        .filter(it -> isLate(it, since))
        .dropWhile(it -> !isSameJob(it, job))
        .toList();
  }

  private static long countOf(Deployment job, List<Deployment> deployments) {
    return deployments.stream().filter(it -> isSameJob(it, job)).count();
  }

  private static boolean isLate(Deployment deployment, Instant since) {
    return deployment.deployedAtMillis() > since.toEpochMilli();
  }

  private static boolean isCancelledLate(Deployment deployment, Instant since) {
    Failure failure = deployment.rollout().failure();
    return failure != null
        && failure.code() == ErrorCode.CANCELLED
        && Instant.parse(failure.at()).isAfter(since);
  }

  private static boolean isSameJob(Deployment one, Deployment other) {
    return one.origin().isBuiltIn() && other.origin().isBuiltIn()
        ? one.className().equals(other.className())
            && one.origin().parameters().equals(other.origin().parameters())
        : one.hasSameCodeAs(other);
  }

  private static String describe(Deployment deployment) {
    return "deployment %s (%s from %s, made at %s)"
        .formatted(
            deployment.rollout().number(),
            deployment.className(),
            deployment.origin().isBuiltIn() ? "this release" : deployment.origin().paths(),
            Instant.ofEpochMilli(deployment.deployedAtMillis()));
  }
}
