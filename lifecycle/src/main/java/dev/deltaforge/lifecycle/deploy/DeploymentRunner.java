package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.JobSource;
import dev.deltaforge.engine.task.Cancellations;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.check.Checks;
import dev.deltaforge.lifecycle.deploy.Deployments.Build;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Version;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a store's newest deployment through its {@link Cutover}, stops if it is replaced or
 * cancelled meanwhile, and records how it ended.
 */
public final class DeploymentRunner {
  private static final Logger LOG = LoggerFactory.getLogger(DeploymentRunner.class);
  private static final long POLL_SECONDS = 1;

  /** Each look waits for a renewal of the build's lease, so these take about ten minutes. */
  private static final int MOST_LOOKS = 300;

  private final Store store;
  private final Engine engine;
  private final Deployments deployments;
  private final Cancellations cancellations = new Cancellations();
  private final Cutover cutover;
  private final BooleanSupplier othersBuild;
  private volatile boolean stopped;

  /** The deployment and the last batch with which a build in the background has last failed. */
  private volatile List<Long> triedInput = List.of();

  /** The version after which the old job has failed on a reload that the new one waits for. */
  private volatile long stuckAfter = -1;

  /**
   * The old job has not had its chance to quarantine a record, so the new one is not judged yet.
   */
  private static final class OldJobFailed extends DeltaForgeException {
    private static final long serialVersionUID = 1;

    private final DeltaForgeException failure;

    OldJobFailed(DeltaForgeException failure) {
      super(
          ErrorCode.UNAVAILABLE,
          "The new job fails on a pending record, and waits until the old job has published or quarantined it.",
          failure);
      this.failure = failure;
    }
  }

  /** {@code engine} is the one that makes this process's other runs. */
  public DeploymentRunner(
      Store store, Engine engine, Runner runner, Runner background, BooleanSupplier othersBuild) {
    this.othersBuild = othersBuild;
    this.store = store;
    this.engine = engine;
    deployments = new Deployments(store);
    cutover =
        new Cutover(
            store,
            engine,
            cancellations.cancellable(runner),
            cancellations.cancellable(background));
  }

  /**
   * Builds the newest deployment if it waits for that, and returns the report of the cutover.
   * Returns nothing if there is no such deployment, or if it is replaced or cancelled meanwhile.
   */
  public Optional<RunReport> buildInBackground(Progress progress) {
    if (deployments.staysHeld() && !mustTakePending()) {
      return Optional.empty();
    }
    Optional<Build> beside = deployments.toBuild();
    return beside.isPresent()
        ? buildBeside(beside.get(), progress)
        : deployments.toBuildAlone().flatMap(it -> buildInTurn(it, progress));
  }

  /**
   * Notes that a run has failed. If a source holds the new job until the pending batches are
   * published, its build then takes them itself, since the old job may never do so.
   */
  public void noteFailedRun(DeltaForgeException failure) {
    if (isCancellation(failure)
        || failure.code() == ErrorCode.CHECK_FAILED
        || failure.code().blame() == ErrorCode.Blame.CIRCUMSTANCE) {
      return;
    }
    try {
      Version head = store.head();
      boolean isStuck =
          Deployment.of(store)
              .filter(it -> it.rollout().phase() == DeploymentReport.Phase.BUILDING)
              .filter(it -> !it.rollout().waitsForApproval())
              .flatMap(deployments::jobOf)
              .filter(job -> Checks.waitForPending(store, head, job))
              .isPresent();
      stuckAfter = isStuck ? head.number() : -1;
    } catch (DeltaForgeException e) {
      LOG.debug("The next failed run will look again.", e);
    }
  }

  private boolean mustTakePending() {
    return stuckAfter >= 0 && stuckAfter == store.peekHead();
  }

  /** Ends the wait of a build that a check holds. */
  public void stop() {
    stopped = true;
  }

  private Optional<RunReport> buildBeside(Build build, Progress progress) {
    boolean isStuck = mustTakePending();
    // The old job publishes no version then, so only a new build can take a correction.
    long taken = isStuck ? store.accepted() : 0;
    HeldCutover held =
        new HeldCutover(
            store,
            () -> deployments.numberOf(build),
            () ->
                stopped
                    || Cancellations.isCancelledOnThisThread()
                    || (isStuck ? store.accepted() > taken : mustTakePending()));
    boolean waitsForInput = deployments.waitsForInput();
    List<Long> input =
        List.of(build.number(), waitsForInput ? store.accepted() : store.head().inputVersion());
    if (waitsForInput && input.equals(triedInput)) {
      return Optional.empty();
    }
    try {
      return build(build, Mode.AUTO, waitsForInput || isStuck, held::awaitRelease, progress);
    } catch (DeltaForgeException e) {
      triedInput = endsTheDeployment(e) ? input : List.of();
      throw e;
    }
  }

  /** With no old job to publish meanwhile, a run would only do the same work a second time. */
  private Optional<RunReport> buildInTurn(Build build, Progress progress) {
    return Optional.of(
            engine.inTurn(
                () ->
                    build(build, Mode.AUTO, false, held -> false, progress)
                        .orElseGet(() -> Engine.idleAt(store.head()))))
        .filter(it -> it.mode() != Mode.NONE);
  }

  /**
   * As {@link Engine#run}, for a process that makes a single run. It also builds a new deployment,
   * unless another process is already doing so. The old job publishes the pending batches, whether
   * the build then succeeds or its failure is thrown. If it cannot, the new job does.
   */
  public RunReport runOnce(Mode mode, Progress progress) {
    long accepted = store.accepted();
    Optional<RunReport> cutOver;
    try {
      cutOver = buildUnlessOthersDo(mode, progress);
    } catch (OldJobFailed e) {
      LOG.warn(e.getMessage());
      throw e.failure;
    } catch (RuntimeException | Error e) {
      if (!isCancellation(e)) {
        LOG.warn(
            e instanceof DeltaForgeException known && known.code() == ErrorCode.CHECK_FAILED
                ? "The new job is held, so the old one stays live."
                : "The new job could not be built, so the old one stays live.");
        runOldJob();
      }
      throw e;
    }
    if (cutOver.isEmpty()) {
      return engine.run(publisher(), mode, progress);
    }
    return cutOver.get().inputVersion() >= accepted
        ? cutOver.get()
        : cutOver
            .get()
            .followedBy(Engine.after(cutOver.get(), () -> engine.run(publisher(), mode, progress)));
  }

  private Optional<RunReport> buildUnlessOthersDo(Mode mode, Progress progress) {
    if (deployments.awaitsReview()) {
      LOG.warn("The new job waits for approval, so this run uses the old one.");
      return Optional.empty();
    } else if (deployments.seemsToBuild() && othersBuild.getAsBoolean()) {
      awaitCutover();
      if (deployments.seemsToBuild()) {
        LOG.warn("Another process is building the new job, so this run uses the old one.");
      }
      return Optional.empty();
    }
    Optional<Build> beside = deployments.toBuild();
    if (beside.isPresent() && !deployments.isLiveJobAway()) {
      publishPending(progress);
      return build(beside.get(), mode, mustTakePending(), held -> false, progress);
    }
    return beside
        .or(() -> deployments.toBuildAlone().filter(it -> deployments.liveJob().isPresent()))
        .flatMap(it -> build(it, mode, true, held -> false, progress));
  }

  /** So the cutover has no batch, and the build has shown that the new job takes their records. */
  private void publishPending(Progress progress) {
    try {
      if (store.accepted() > store.head().inputVersion()) {
        engine.run(publisher(), Mode.AUTO, progress);
      }
    } catch (DeltaForgeException e) {
      if (isCancellation(e)) {
        throw e;
      }
      noteFailedRun(e);
      LOG.warn("The old job leaves the pending batches to the new one. {}", e.getMessage());
    }
  }

  /**
   * The other process cannot pause this one's runs, and would lose every race to them if its last
   * round takes longer than their period. So once it has tried to commit, they wait for it.
   */
  private void awaitCutover() {
    if (!deployments.isCuttingOver()) {
      return;
    }
    LOG.warn("Another process is switching to the new job, and this run waits for that.");
    // Runs that were under way may still publish, which must not end the wait.
    for (int look = 0; look < MOST_LOOKS && deployments.seemsToBuild(); look++) {
      if (Cancellations.isCancelledOnThisThread()) {
        throw new CancellationException();
      } else if (!othersBuild.getAsBoolean()) {
        return;
      }
    }
  }

  private Optional<RunReport> build(
      Build build,
      Mode mode,
      boolean takesPending,
      LongPredicate awaitsRelease,
      Progress progress) {
    var request =
        new Cutover.Request(
            build.job(),
            mode,
            takesPending,
            () -> claimCutover(build),
            () -> deployments.numberOf(build),
            awaitsRelease);
    RunReport report;
    try {
      report = whileWanted(build, () -> cutOver(request, progress));
    } catch (DeltaForgeException e) {
      if (!deployments.wants(build)) {
        return Optional.empty();
      } else if (e.code() != ErrorCode.CANCELLED
          && (takesPending || endsTheDeployment(e))
          && deployments.isLiveJobAway()) {
        // There is no job to fall back on, and a quarantine may be all that the new one needs.
        deployments.failed(build.number(), e, true);
      } else if (e.code() != ErrorCode.CANCELLED) {
        deployments.failed(build.number(), e, !endsTheDeployment(e));
        throw asOfDeployment(e);
      }
      throw e;
    } catch (CancellationException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      var unexpected =
          new DeltaForgeException(ErrorCode.UNAVAILABLE, "The build failed with " + e, e);
      deployments.failed(build.number(), unexpected, true);
      throw e;
    }
    deployments.settleAfterCommit();
    return Optional.of(report).filter(it -> it.mode() != Mode.NONE);
  }

  /**
   * A build quarantines nothing. So a pending record counts against the new job only once the old
   * job has had its chance to quarantine that record, as it has on a server.
   */
  private RunReport cutOver(Cutover.Request request, Progress progress) {

    long published = store.head().inputVersion();
    try {
      return cutover.to(request, progress);
    } catch (PoisonRecordException e) {
      if (!request.takesPending() || !oldJobQuarantinesAfter(published, request)) {
        throw e;
      }
      return cutover.to(request, progress);
    }
  }

  private boolean oldJobQuarantinesAfter(long inputVersion, Cutover.Request request) {
    try {
      RunReport report = engine.run(publisher(), Mode.AUTO, Progress.IGNORED);
      return store.batches(inputVersion, report.inputVersion()).stream()
          .anyMatch(batch -> batch.kind() == Batch.Kind.QUARANTINE);
    } catch (DeltaForgeException e) {
      if (isCancellation(e)) {
        throw e;
      } else if (!(e instanceof PoisonRecordException)
          && !deployments.isLiveJobAway()
          && !publisher().get().identity().equals(request.job().identity())) {
        throw new OldJobFailed(e);
      }
      LOG.debug("The old job fails too.", e);
      return false;
    }
  }

  private RunReport whileWanted(Build build, Supplier<RunReport> work) {
    ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor();
    try {
      var unused =
          watch.scheduleWithFixedDelay(
              () -> stopUnlessWanted(build, watch), POLL_SECONDS, POLL_SECONDS, TimeUnit.SECONDS);
      return cancellations.during("shadow build", work);
    } finally {
      watch.shutdown();
    }
  }

  private void stopUnlessWanted(Build build, ExecutorService watch) {
    try {
      if (!deployments.wants(build) && !watch.isShutdown()) {
        cancellations.cancelAll();
      }
    } catch (DeltaForgeException e) {
      LOG.debug("The deployment will be checked again.", e);
    }
  }

  private void claimCutover(Build build) {
    if (!deployments.claimCutover(build)) {
      throw new DeltaForgeException(ErrorCode.CANCELLED, "The new job is no longer wanted.");
    }
  }

  /** A failure of the old job says nothing about the new job, and the next run will report it. */
  private void runOldJob() {
    try {
      RunReport report = engine.run(publisher(), Mode.AUTO, Progress.IGNORED);
      LOG.warn(
          "The old job's version {} has all batches. What follows is of the new job alone.",
          report.version());
    } catch (DeltaForgeException e) {
      LOG.warn("The old job could not publish the pending batches. {}", e.getMessage());
    }
  }

  private JobSource publisher() {
    return deployments.publisherOr(() -> Jobs.current(store));
  }

  private static DeltaForgeException asOfDeployment(DeltaForgeException failure) {
    String message = DeploymentReport.Failure.of(failure).message();
    return message.equals(failure.getMessage()) ? failure : failure.reworded(message);
  }

  private static boolean isCancellation(Throwable failure) {
    return failure instanceof CancellationException
        || (failure instanceof DeltaForgeException known && known.code() == ErrorCode.CANCELLED);
  }

  /** Returns whether another attempt with the same code would fail in the same way. */
  static boolean endsTheDeployment(DeltaForgeException failure) {
    return failure.code() == ErrorCode.BAD_USAGE
        ? Jobs.tellsOfJob(failure)
        : endsTheDeployment(failure.code());
  }

  /** As the other {@code endsTheDeployment}, for a failure that a deployment has recorded. */
  static boolean endsTheDeployment(ErrorCode code) {
    return (code.blame() == ErrorCode.Blame.JOB && code != ErrorCode.CHECK_FAILED)
        || code == ErrorCode.BAD_USAGE
        || code == ErrorCode.AUDIT_FAILED;
  }
}
