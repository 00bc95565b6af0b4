package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.engine.JobSource;
import dev.deltaforge.engine.job.JobBinding;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobIdentity;
import dev.deltaforge.engine.job.LoadedJobs;
import dev.deltaforge.engine.job.Region;
import dev.deltaforge.engine.schema.BatchSchema;
import dev.deltaforge.engine.schema.InputSchema;
import dev.deltaforge.engine.schema.SchemaRetirement;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.lifecycle.check.Holds;
import dev.deltaforge.lifecycle.deploy.Deployment.Rollout;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Failure;
import dev.deltaforge.lifecycle.deploy.DeploymentReport.Phase;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Version;
import dev.deltaforge.store.read.Candidate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which of a store's jobs publishes, and which one is to be built meanwhile.
 *
 * <p>The newest version decides: the job that it names goes on publishing until a version names
 * another. If this process cannot load that job as it was, as after an upgrade of Java, nobody can
 * continue its state. Its next run is then a full one. Only if it can never be loaded does the
 * newest job publish at once. A load that fails for a reason which may pass is different: the build
 * goes on, and runs fail meanwhile.
 *
 * <p>For a store without any deployment, every result is empty. Thread-safe.
 */
public record Deployments(Store store) {
  private static final Logger LOG = LoggerFactory.getLogger(Deployments.class);

  /** The job of the deployment with this number, which is waiting to be built. */
  public record Build(long number, JobCode job) {}

  private record Loaded(Deployment deployment, JobCode job) {}

  /** Returns the job that is to make the next version. It only reads the store. */
  public Optional<JobCode> publisher() {
    return Deployment.of(store).map(this::asOfHead).map(this::publisher);
  }

  private JobCode publisher(Deployment newest) {
    return phaseOf(newest) == Phase.LIVE
        ? Jobs.load(store, newest)
        : liveJob(newest).orElseGet(() -> Jobs.load(store, accepting(newest)));
  }

  /** Returns the {@link #publisher} for an engine, or {@code other} if there is no deployment. */
  public JobSource publisherOr(Supplier<JobCode> other) {
    return new JobSource() {
      @Override
      public JobCode get() {
        Optional<Deployment> newest = Deployment.of(store).map(Deployments.this::asOfHead);
        // The new job must not run in place of a live one that is only away, so this throws then.
        newest
            .filter(it -> phaseOf(it) == Phase.BUILDING)
            .ifPresent(it -> Jobs.checkNotAway(store, it));
        JobCode job = newest.map(Deployments.this::publisher).orElseGet(other);
        // It replaces a lost job without a build, and its hold for a source needs `inheriting`.
        if (newest
            .filter(it -> phaseOf(it) == Phase.BUILDING && it.isDeploymentOf(job.identity()))
            .isPresent()) {
          settle();
        }
        return job;
      }

      @Override
      public RunReport takeOver(JobCode job, Supplier<RunReport> commit) {
        if (!claim(job, newest -> isOfOneDeployment(publisher(newest), job))) {
          throw new DeltaForgeException(
              ErrorCode.LOST_RACE,
              "The job was replaced during its run. Nothing is lost: run again.");
        }
        RunReport report = commit.get();
        settleAfterCommit();
        return report;
      }
    };
  }

  /** Returns the job that a version names if the store remembers it, and else the publisher. */
  public Optional<JobCode> makerOf(Version version) {
    Optional<JobCode> publisher = publisher();
    return publisher
        .filter(job -> job.identity().equals(version.job()))
        .or(
            () ->
                Deployment.of(store).stream()
                    .flatMap(newest -> newest.andEarlier().stream())
                    .filter(old -> version.job().equals(old.rollout().job()))
                    .flatMap(old -> tryLoad(old).stream())
                    .map(Loaded::job)
                    .findFirst())
        .or(() -> publisher);
  }

  /**
   * Returns the job to go by for an input's quarantine: {@code newest}, unless only the publisher
   * has that input, or none is named.
   */
  public JobCode publishing(Optional<String> input, JobCode newest) {
    return input.filter(newest::hasInput).isPresent()
        ? newest
        : Jobs.live(store).filter(live -> input.map(live::hasInput).orElse(true)).orElse(newest);
  }

  /**
   * As the other {@code declaring}, but the version's own job if the input has since lost one of
   * its fields.
   */
  public JobCode declaring(String input, JobCode newest, Version version) {
    JobCode latest = declaring(input, newest);
    if (!latest.hasInput(input)
        || JobIdentity.areOfOneDeployment(version.job(), latest.identity())) {
      return latest;
    }
    InputSchema schema =
        new BatchSchema(store, latest.identity(), latest.input(Optional.of(input))).preview();
    return schema.hasAllFieldsOfEveryVersion()
        ? latest
        : makerOf(version)
            .filter(
                it ->
                    it.hasInput(input)
                        && !schema.hasAllFieldsOf(it.input(Optional.of(input)).shape()))
            .orElse(latest);
  }

  /**
   * Returns {@code newest} or, if that lacks the input, the latest remembered job that has it, or
   * else a stand-in.
   */
  public JobCode declaring(String input, JobCode newest) {
    return newest.hasInput(input)
        ? newest
        : Deployment.of(store).stream()
            .flatMap(it -> it.andEarlier().stream())
            .sorted(Comparator.comparing(it -> phaseOf(it) != Phase.LIVE))
            .filter(it -> it.inputs().containsKey(input))
            .map(it -> jobOf(it).filter(job -> job.hasInput(input)))
            .filter(Optional::isPresent)
            .findFirst()
            .flatMap(job -> job)
            .or(
                () ->
                    Deployment.of(store)
                        .filter(it -> it.inputs().containsKey(input))
                        .map(it -> StandIns.toRead(it, input)))
            .orElse(newest);
  }

  /** Returns the names of the inputs that any of the store's jobs has declared. */
  public Set<String> inputs() {
    return Deployment.of(store).map(it -> it.inputs().keySet()).orElse(Set.of());
  }

  /** Returns whether {@link #toBuild} may have something to do. Cheap enough to poll. */
  public boolean seemsToBuild() {
    Optional<Deployment> newest = Deployment.peek(store);
    newest.ifPresent(this::unloadRetired);
    return newest
        .map(this::asOfHead)
        .filter(it -> phaseOf(it) == Phase.BUILDING || isLiveAfterAll(it))
        .isPresent();
  }

  /**
   * Returns the job to build beside the publisher, if any. One that cannot be loaded has failed.
   */
  public Optional<Build> toBuild() {
    settle();
    return Deployment.of(store)
        .filter(newest -> phaseOf(newest) == Phase.BUILDING)
        .filter(newest -> isLiveJobAway(newest) || makerOfHead(newest).isPresent())
        .map(this::buildOf);
  }

  /** Returns whether nothing can be published until a batch lets the new job's build succeed. */
  boolean waitsForInput() {
    return Deployment.of(store)
        .filter(it -> it.rollout().waitsForInput() && isLiveJobAway(it))
        .isPresent();
  }

  boolean isLiveJobAway() {
    return Deployment.of(store).filter(this::isLiveJobAway).isPresent();
  }

  /** Returns whether the live job cannot be loaded now, but may publish again during a build. */
  private boolean isLiveJobAway(Deployment newest) {
    try {
      Jobs.checkNotAway(store, newest);
      return false;
    } catch (DeltaForgeException e) {
      LOG.debug("The live job is away.", e);
      return true;
    }
  }

  /** As {@link #toBuild}, for a job that has no publisher beside it, and so makes the next run. */
  Optional<Build> toBuildAlone() {
    return Deployment.of(store)
        .filter(newest -> phaseOf(newest) == Phase.BUILDING)
        .filter(newest -> makerOfHead(newest).isEmpty())
        .map(this::buildOf);
  }

  /** Returns whether the job is still wanted, as it also is if it was deployed once more. */
  public boolean wants(Build build) {
    return Deployment.of(store).filter(newest -> wants(build, newest)).isPresent();
  }

  /** Returns the deployment that a build is for by now, as its job may be deployed once more. */
  long numberOf(Build build) {
    return Deployment.peek(store)
        .filter(newest -> wants(build, newest))
        .map(it -> it.rollout().number())
        .orElse(build.number());
  }

  /** Returns whether another build of the newest deployment would only be held again. */
  boolean staysHeld() {
    return Deployment.peek(store)
        .filter(it -> phaseOf(it) == Phase.BUILDING)
        .filter(
            it ->
                new Holds(store).standingOf(it.rollout().number(), store.head())
                    == Holds.Standing.HELD)
        .isPresent();
  }

  private boolean wants(Build build, Deployment newest) {
    return phaseOf(newest) == Phase.BUILDING
        && (newest.rollout().number() == build.number()
            || tryLoad(newest)
                .filter(it -> it.job().identity().equals(build.job().identity()))
                .isPresent());
  }

  /** Returns whether a process has tried for the cutover as the newest version, or the next. */
  boolean isCuttingOver() {
    return Deployment.of(store)
        .map(newest -> newest.rollout().claimed())
        .filter(version -> version >= store.peekHead())
        .isPresent();
  }

  /** As {@link #wants}, but a yes holds for the next version. See {@link CutoverFence}. */
  boolean claimCutover(Build build) {
    return claim(build.job(), newest -> wants(build, newest));
  }

  private boolean claim(JobCode job, Predicate<Deployment> wanted) {
    AtomicBoolean granted = new AtomicBoolean(true);
    update(
        newest -> {
          granted.set(wanted.test(newest));
          if (granted.get() && newest.isDeploymentOf(job.identity())) {
            checkApproved(newest.rollout());
          }
          return granted.get()
                  && phaseOf(newest) == Phase.BUILDING
                  && newest.isDeploymentOf(job.identity())
              ? newest.with(
                  newest
                      .rollout()
                      .of(job.identity())
                      .claiming(store.numberAfter(store.head().number())))
              : newest;
        });
    return granted.get();
  }

  /** A job may reach its commit without a cutover's checks, as when the live job is lost. */
  private void checkApproved(Rollout rollout) {
    if (rollout.waitsForApproval()
        && !new Holds(store).hasApproval(rollout.number(), store.head())) {
      throw new DeltaForgeException(
          ErrorCode.CHECK_FAILED,
          "Deployment %d was made with --hold, and is not approved. Nothing was published. If `status` shows no hold to approve, deploy it again without --hold."
              .formatted(rollout.number()));
    }
  }

  /** Returns whether this is the waiting deployment, and was made with {@code --hold}. */
  boolean isOnHold(long number) {
    return Deployment.of(store)
        .filter(it -> it.rollout().number() == number && it.rollout().waitsForApproval())
        .isPresent();
  }

  /** Returns whether a deployment with {@code --hold} has been built, and is not yet approved. */
  boolean awaitsReview() {
    return Deployment.of(store)
        .map(Deployment::rollout)
        .filter(Rollout::waitsForApproval)
        .filter(it -> new Holds(store).standingOf(it.number(), store.head()) != Holds.Standing.FREE)
        .isPresent();
  }

  /** Returns the tables of the deployment that waits for an approval, or throws. */
  public Candidate candidate() {
    long number =
        Deployment.of(store)
            .map(Deployment::rollout)
            .filter(Rollout::waitsForApproval)
            .orElseThrow(
                () ->
                    new DeltaForgeException(
                        ErrorCode.NOT_FOUND,
                        "No deployment is held. Make one with: deploy --hold --wait"))
            .number();
    return new Holds(store)
        .candidateOf(number, store.head())
        .flatMap(file -> Candidate.read(store.storage(), file))
        .orElseThrow(
            () ->
                new DeltaForgeException(
                    ErrorCode.NOT_FOUND,
                    "Deployment %d has no rows to show: it is still being built, or clean-up has taken them. To build it anew: deploy --hold --wait"
                        .formatted(number)));
  }

  /**
   * Records why a build failed. Unless it is {@code worthRetrying}, that ends its deployment.
   * Returns false if the deployment had ended already, or has gone live.
   */
  public boolean failed(long number, DeltaForgeException cause, boolean worthRetrying) {
    // Only the code is saved, and is later taken for a verdict on the job.
    boolean isOfSetUp = cause.code() == ErrorCode.BAD_USAGE && !Jobs.tellsOfJob(cause);
    Failure failure =
        Failure.of(
            isOfSetUp ? new DeltaForgeException(ErrorCode.UNAVAILABLE, cause.getMessage()) : cause);
    AtomicBoolean recorded = new AtomicBoolean();
    update(
        newest -> {
          Rollout was = newest.rollout();
          recorded.set(false);
          if (was.number() != number || was.phase() != Phase.BUILDING) {
            return newest;
          } else if (!worthRetrying && CutoverFence.decide(store, newest).job().equals(was.job())) {
            return newest.withLive(number, was.job());
          }
          recorded.set(true);
          return newest.with(
              was.failedWith(failure).in(worthRetrying ? Phase.BUILDING : Phase.FAILED));
        });
    return recorded.get();
  }

  /**
   * Ends the deployment that is being built, unless its number is higher. Returns whether it did.
   */
  public boolean cancel(long upTo) {
    var cause = new DeltaForgeException(ErrorCode.CANCELLED, "The deployment was cancelled.");
    return underWay()
        .filter(it -> it.number() <= upTo)
        .filter(it -> it.state().waits() && failed(it.number(), cause, false))
        .isPresent();
  }

  /** Describes the deployments that the store remembers, newest first. It loads no job. */
  public List<DeploymentReport> list() {
    return Deployment.of(store).map(newest -> reports(newest, store.head())).orElse(List.of());
  }

  /** Describes the newest deployment, unless it is live. It loads no job. */
  public Optional<DeploymentReport> underWay() {
    return list().stream().findFirst().filter(it -> it.state() != Phase.LIVE);
  }

  /** As {@link #underWay()}, given the newest version. Cheap enough to poll, and so it may lag. */
  public Optional<DeploymentReport> peekUnderWay(Version head) {
    Optional<Deployment> peeked = Deployment.peek(store);
    peeked.ifPresent(this::unloadRetired);
    return peeked
        .map(newest -> reports(newest, head).get(0))
        .filter(it -> it.state() != Phase.LIVE);
  }

  /** Returns what the job's checks hold: a run, the cutover of the newest deployment, or both. */
  public List<Hold> holds(Version head) {
    return new Holds(store).current(head, numberIfBuilding(peekUnderWay(head)));
  }

  /** See {@link Holds#approve}. */
  public Hold approve(String hold) {
    return new Holds(store).approve(hold, numberIfBuilding(underWay()));
  }

  /** Returns the number of a deployment that is being built, and otherwise null. */
  public static Long numberIfBuilding(Optional<DeploymentReport> newest) {
    return newest.filter(it -> it.state().waits()).map(DeploymentReport::number).orElse(null);
  }

  /** Brings the recorded phases up to date with the newest version. */
  public void settle() {
    update(newest -> phaseOf(newest) == Phase.LIVE ? newest : settled(newest));
  }

  /**
   * Gives this process's time zone and locale to the jobs of an earlier release, which ran them in
   * those of whichever process published.
   */
  void fixRegion() {
    if (Deployment.of(store).stream()
        .flatMap(it -> it.andEarlier().stream())
        .anyMatch(it -> it.region() == null)) {
      update(newest -> newest.orInRegion(Region.ofThisProcess()));
    }
  }

  /** As {@link #settle}, after a commit that must not seem to have failed. */
  void settleAfterCommit() {
    try {
      settle();
    } catch (DeltaForgeException e) {
      LOG.warn("The version is published, and a later run will record its job. {}", e.getMessage());
    }
  }

  /** An earlier release may have cancelled a deployment just as it went live. */
  void settleIfFailed() {
    if (Deployment.of(store).filter(newest -> phaseOf(newest) == Phase.FAILED).isPresent()) {
      settle();
    }
  }

  /** Returns the deployment whose inputs the store accepts. */
  static Deployment accepting(Deployment newest) {
    return phaseOf(newest) == Phase.FAILED ? live(newest).orElse(newest) : newest;
  }

  static Deployment liveOrNewest(Deployment newest) {
    return live(newest).orElse(newest);
  }

  /** Unloads every job that is neither live nor being built. */
  void unloadRetired(Deployment newest) {
    LoadedJobs.keepOnly(
        store,
        newest.andEarlier().stream()
            .filter(it -> phaseOf(it) == Phase.LIVE || phaseOf(it) == Phase.BUILDING)
            .map(Deployment::key)
            .toList());
  }

  /** Returns the job that goes on if no deployment is built, unless it cannot be loaded. */
  Optional<JobCode> liveJob(Deployment newest) {
    Optional<Deployment> live = live(newest);
    return phaseOf(newest) == Phase.LIVE
        ? jobOf(newest)
        : makerOfHead(newest).map(Loaded::job).or(() -> live.flatMap(this::jobOf));
  }

  /** Returns the job that would go on if the newest deployment failed. */
  Optional<JobCode> liveJob() {
    return Deployment.of(store).map(this::asOfHead).flatMap(this::liveJob);
  }

  Optional<JobCode> jobOf(Deployment deployment) {
    return tryLoad(deployment).map(Loaded::job);
  }

  /** Returns whether it was cancelled just as it was published, which is yet to be recorded. */
  private boolean isLiveAfterAll(Deployment newest) {
    return phaseOf(newest) == Phase.FAILED && peekJobOfHead().equals(newest.rollout().job());
  }

  /** Only a version that contradicts the record is worth the cost of confirming it. */
  private Deployment asOfHead(Deployment newest) {
    return phaseOf(newest) != Phase.LIVE
            || newest.rollout().earlier().isEmpty()
            || newest.isDeploymentOf(peekJobOfHead())
        ? newest
        : newest.asOf(store.head());
  }

  private String peekJobOfHead() {
    try {
      return store.version(store.peekHead()).job();
    } catch (DeltaForgeException e) {
      if (e.code() != ErrorCode.EXPIRED) {
        throw e;
      }
      return store.head().job();
    }
  }

  private Build buildOf(Deployment newest) {
    long number = newest.rollout().number();
    try {
      JobCode job = Jobs.load(store, newest);
      AnswerHistory.refuse(AnswerHistory.unchecked(store, job), "The old job stays live.");
      return new Build(number, job);
    } catch (DeltaForgeException e) {
      failed(number, e, !DeploymentRunner.endsTheDeployment(e));
      throw e;
    }
  }

  private Deployment settled(Deployment newest) {
    Optional<String> identity =
        Optional.of(newest)
            .filter(it -> phaseOf(it) == Phase.BUILDING)
            .flatMap(this::tryLoad)
            .map(it -> it.job().identity());
    Deployment named = identity.map(it -> newest.with(newest.rollout().of(it))).orElse(newest);
    return makerOfHead(named)
        .map(
            maker -> {
              String job = maker.job().identity();
              // The live job's own code, deployed again, needs no build.
              Deployment live = identity.equals(Optional.of(job)) ? named : maker.deployment();
              return named.withLive(live.rollout().number(), job);
            })
        .orElse(named);
  }

  /**
   * A deployment that was superseded or cancelled just as it was published may have made the newest
   * version.
   */
  private Optional<Loaded> makerOfHead(Deployment newest) {
    String job = peekJobOfHead();
    Stream<Deployment> later =
        newest.andEarlier().stream()
            .takeWhile(it -> phaseOf(it) != Phase.LIVE)
            .filter(it -> it.hasCodeOf(job));
    return Stream.concat(live(newest).stream(), later)
        .map(this::tryLoad)
        .filter(loaded -> loaded.isPresent() && loaded.get().job().identity().equals(job))
        .findFirst()
        .flatMap(loaded -> loaded);
  }

  private Optional<Loaded> tryLoad(Deployment deployment) {
    try {
      return Optional.of(new Loaded(deployment, Jobs.load(store, deployment)));
    } catch (DeltaForgeException e) {
      if (!Jobs.tellsOfJob(e)) {
        throw e;
      }
      LOG.debug("Deployment {} cannot be loaded.", deployment.rollout().number(), e);
      return Optional.empty();
    }
  }

  void update(UnaryOperator<Deployment> change) {
    Optional<Deployment> newest;
    do {
      newest = Deployment.of(store);
      newest.ifPresent(this::unloadRetired);
    } while (newest.isPresent() && !commit(newest.get(), change.apply(asOfHead(newest.get()))));
  }

  /** When a deployment ends, the same commit retires its unused schema versions. */
  private boolean commit(Deployment before, Deployment after) {
    Optional<byte[]> seen = store.knownSchemas();
    Optional<byte[]> schemas =
        (phaseOf(before) != Phase.LIVE || phaseOf(after) != Phase.LIVE) && Schemas.anyChanged(seen)
            ? inheriting(after, schemasFor(after, seen))
            : seen;
    boolean isSame = after.equals(before) && Arrays.equals(seen.orElse(null), schemas.orElse(null));

    if (!isSame && !before.replaceWith(store, seen, after, schemas)) {
      return false;
    }
    unloadRetired(after);
    return true;
  }

  /**
   * An earlier release did not hold a waiting job for its sources, so its fields are yet to fill.
   */
  static Optional<byte[]> inheriting(Deployment newest, Optional<byte[]> schemas) {
    return live(newest)
        .filter(it -> phaseOf(newest) == Phase.BUILDING)
        .flatMap(it -> Schemas.inheritingOnly(it.inputs(), schemas))
        .or(() -> schemas);
  }

  private Optional<byte[]> schemasFor(Deployment newest, Optional<byte[]> seen) {
    Phase phase = phaseOf(newest);
    return liveJob(newest)
        .map(JobCode::graph)
        .map(
            live ->
                phase == Phase.BUILDING
                    ? SchemaRetirement.besideBuild(live, seen)
                    : new SchemaRetirement(store, false).leaving(live, phase == Phase.FAILED, seen))
        .orElse(seen);
  }

  private List<DeploymentReport> reports(Deployment newest, Version head) {
    Rollout rollout = newest.rollout();
    boolean cutOver = rollout.phase() != Phase.LIVE && head.job().equals(rollout.job());
    List<Deployment> all =
        (cutOver ? newest.withLive(rollout.number(), head.job()) : newest.asOf(head)).andEarlier();
    return IntStream.range(0, all.size())
        .mapToObj(
            i ->
                report(
                    all.get(i),
                    stateOf(all.get(i), head),
                    i + 1 < all.size() ? all.get(i).changeFrom(all.get(i + 1)) : null))
        .toList();
  }

  private Phase stateOf(Deployment deployment, Version head) {
    return phaseOf(deployment) == Phase.BUILDING
            && new Holds(store).standingOf(deployment.rollout().number(), head)
                != Holds.Standing.FREE
        ? Phase.HELD
        : phaseOf(deployment);
  }

  private static DeploymentReport report(Deployment deployment, Phase state, String change) {
    Rollout rollout = deployment.rollout();
    return new DeploymentReport(
        rollout.number(),
        state,
        deployment.className(),
        rollout.job(),
        change,
        Instant.ofEpochMilli(deployment.deployedAtMillis()).toString(),
        rollout.failure(),
        BundleReport.of(deployment.bundle()));
  }

  private static Optional<Deployment> live(Deployment newest) {
    return newest.andEarlier().stream().filter(it -> phaseOf(it) == Phase.LIVE).findFirst();
  }

  private static Phase phaseOf(Deployment deployment) {
    return deployment.rollout().phase();
  }

  /** The plan does not count, since a job may declare another each time that it is loaded. */
  private static boolean isOfOneDeployment(JobCode one, JobCode other) {
    return JobIdentity.areOfOneDeployment(one.identity(), other.identity())
        && JobBinding.of(one).answers().equals(JobBinding.of(other).answers());
  }
}
