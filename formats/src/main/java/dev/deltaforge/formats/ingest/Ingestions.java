package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.BatchAttempt;
import dev.deltaforge.store.metadata.BatchEntry.Receipt;
import dev.deltaforge.store.metadata.UploadContext;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** Begins each batch with the right job and schema, as a new batch or as a repeat. Thread-safe. */
final class Ingestions {
  private final Store store;
  private final Supplier<JobCode> job;
  private final Supplier<JobCode> knownJob;
  private final Supplier<Optional<JobCode>> outgoingJob;
  private final Function<String, Optional<FormerInput>> formerInputs;
  private final FunctionFence fence;
  private volatile boolean hasBatches;
  private volatile KeptKeys.Owners owners = KeptKeys.Owners.NONE;

  /** The last job that was found to have no outgoing job. It can never get one later. */
  private volatile WeakReference<JobCode> soleJob = new WeakReference<>(null);

  /** The arguments are those of {@link Ingest}. */
  Ingestions(
      Store store,
      Supplier<JobCode> job,
      Supplier<JobCode> knownJob,
      Supplier<Optional<JobCode>> outgoingJob,
      Function<String, Optional<FormerInput>> formerInputs) {
    this.store = store;
    this.job = job;
    this.knownJob = knownJob;
    this.outgoingJob = outgoingJob;
    this.formerInputs = formerInputs;
    fence = new FunctionFence(store, input -> jobsOf(Optional.of(input)).function());
  }

  void lookUpOn(KeptKeys.Owners others) {
    owners = others;
  }

  /** Notes that the store has accepted a batch. */
  void noteBatch() {
    hasBatches = true;
  }

  /** Works on a batch. No refusal leaves here without a word of the batch that has its id. */
  <T> T run(
      List<Submission> shares,
      BatchAttempt attempt,
      List<BatchKeys> keys,
      Function<JointIngestion, T> work) {
    Submission submission = shares.get(0);
    // With an outlook, a refusal learns of a newer receipt as it is entered in the log.
    boolean looksItself = attempt.outlook().isEmpty();
    Optional<Receipt> earlier =
        looksItself ? store.peekReceiptOf(submission.id()) : attempt.earlier();
    try (JointIngestion ingestion = new JointIngestion()) {
      for (int i = 0; i < shares.size(); i++) {
        ingestion.add(beginShare(shares.get(i), earlier, attempt));
        keys.get(i).noteInput(ingestion.shares().get(i).input().name());
      }
      return work.apply(ingestion);
    } catch (DeltaForgeException e) {
      Optional<Receipt> first =
          !blamesTheBatch(e)
              ? Optional.empty()
              : looksItself || e.code() == ErrorCode.ID_REUSED
                  ? store.receiptOf(submission.id())
                  : earlier;
      if (first.isPresent() && earlier.isEmpty()) {
        throw new Overtaken("Another try", submission.id(), e);
      } else if (first.isEmpty() || e.code() == ErrorCode.ID_REUSED) {
        throw e;
      }
      throw withWordOf(first.get(), e);
    }
  }

  /** Begins on one input of a batch, whose id may have an {@code earlier} receipt. */
  private BatchIngestion beginShare(
      Submission share, Optional<Receipt> earlier, BatchAttempt attempt) {
    // Its producer could leave the input out then, whichever inputs the job has now.
    Submission named =
        earlier
            .filter(first -> share.input().isEmpty() && new RepeatedBatch(first).hasLines())
            .map(first -> share.withInput(first.input()))
            .orElse(share);
    Optional<Receipt> ofInput =
        earlier.stream()
            .flatMap(first -> first.byInput().stream())
            .filter(first -> named.input().equals(Optional.of(first.input())))
            .findAny();
    return begin(named, ofInput.or(() -> earlier), attempt);
  }

  /** Adds to the refusal of a request that could not be read, if a batch has its id. */
  DeltaForgeException withWordOf(String id, DeltaForgeException e) {
    return blamesTheBatch(e) ? store.receiptOf(id).map(first -> withWordOf(first, e)).orElse(e) : e;
  }

  private static DeltaForgeException withWordOf(Receipt first, DeltaForgeException e) {
    return e.reworded(
        """
        %s
        The id '%s' was accepted before, as input version %d. That batch stands: do not send its \
        records under another id."""
            .formatted(e.getMessage(), first.id(), first.number()));
  }

  static boolean blamesTheBatch(DeltaForgeException e) {
    return e.code().blame() == ErrorCode.Blame.CALLER || e.code() == ErrorCode.DAMAGED_FILE;
  }

  private BatchIngestion begin(
      Submission submission, Optional<Receipt> earlier, BatchAttempt attempt) {
    if (!hasBatches
        && attempt.outlook().map(UploadContext::accepted).orElseGet(store::peekAccepted) > 0) {
      hasBatches = true;
    }
    Optional<Supplier<JobCode>> later = hasBatches ? Optional.empty() : Optional.of(job);
    JobCode newest = (attempt.outlook().isPresent() ? knownJob : job).get();
    // The live job's input takes batches for as long as it is live, whatever is being built.
    JobCode declaring =
        submission
            .input()
            .filter(name -> hasBatches && !newest.hasInput(name))
            .flatMap(name -> outgoingJob.get().filter(live -> live.hasInput(name)))
            .orElse(newest);
    return earlier
        .flatMap(first -> beginRepeat(declaring, submission, first))
        .orElseGet(
            () ->
                BatchIngestion.begin(
                    store,
                    beside(newest).of(submission.input()),
                    later,
                    submission,
                    earlier,
                    attempt,
                    owners,
                    fence));
  }

  /** Returns the jobs that have a say in an input's lines now. */
  InputJobs jobsOf(Optional<String> input) {
    return beside(job.get()).of(input);
  }

  private CurrentJobs beside(JobCode newest) {
    Optional<JobCode> outgoing = outgoingBeside(newest);
    return new CurrentJobs(
        newest, outgoing, outgoing.isPresent() && store.head().inputVersion() > 0);
  }

  /** Returns nothing if the id was spent on another input. */
  private Optional<BatchIngestion> beginRepeat(JobCode now, Submission submission, Receipt first) {
    String name = submission.input().orElseGet(() -> now.input(Optional.empty()).name());
    if (!name.equals(first.input())) {
      return Optional.empty();
    }
    Schemas schemas = Schemas.in(store);
    if (now.hasInput(name)) {
      Input<?> input = now.input(Optional.of(name));
      return Optional.of(
          BatchIngestion.repeat(
              store,
              now,
              submission,
              new RepeatedBatch(first).orderedAsThen(input),
              schemas.of(input),
              first,
              owners));
    }
    return formerInputs
        .apply(name)
        .map(
            former ->
                BatchIngestion.repeat(
                    store,
                    now,
                    submission,
                    new RepeatedBatch(first).orderedAsThen(former.standIn(name)),
                    schemas.of(name, former.format()),
                    first,
                    owners));
  }

  private Optional<JobCode> outgoingBeside(JobCode now) {
    // The same code may be deployed again after other code, so equal is not enough.
    boolean isSole = soleJob.refersTo(now);
    Optional<JobCode> given =
        isSole
            ? Optional.empty()
            : outgoingJob.get().filter(it -> !store.head().job().equals(now.identity()));
    if (given.isEmpty() && !isSole) {
      soleJob = new WeakReference<>(now);
    }
    // After a failed deployment, the live job is both.
    Optional<JobCode> outgoing = given.filter(it -> !it.identity().equals(now.identity()));
    outgoing.ifPresent(old -> checkDeleteMarkers(old, now));
    return outgoing;
  }

  /** {@code deploy} refuses such a job, but an older release may have left one to be built. */
  private void checkDeleteMarkers(JobCode old, JobCode now) {
    for (Input<?> input : old.graph().inputs()) {
      if (now.hasInput(input.name())
          && !now.input(Optional.of(input.name())).deleteMarker().equals(input.deleteMarker())
          && store.head().inputVersion() > 0) {
        throw new BatchRefusedException(
            ErrorCode.BAD_USAGE,
            """
            The job that is being built has another delete marker for the input '%s' than the live \
            one. None of the batch was accepted. Let that job go live, or cancel its deployment."""
                .formatted(input.name()));
      }
    }
  }

  /**
   * Returns the checks that batches must pass now, or none if that deployment is still the last.
   */
  LateChecks checksSince(Optional<byte[]> deployment) {
    return Arrays.equals(deployment.orElse(null), store.peekDeployment().orElse(null))
        ? new LateChecks(store, Optional.empty())
        : checksOf(job.get());
  }

  /** Returns the checks that batches must pass now. */
  LateChecks checks() {
    return checksOf(job.get());
  }

  /** As {@link #checks}, by the newest deployment that this process has read. */
  LateChecks knownChecks() {
    return checksOf(knownJob.get());
  }

  private LateChecks checksOf(JobCode now) {
    return new LateChecks(store, Optional.of(beside(now)));
  }
}
