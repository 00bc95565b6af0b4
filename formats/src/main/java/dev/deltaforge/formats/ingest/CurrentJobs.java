package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import java.util.Optional;

/**
 * The jobs that may read a batch which is accepted now.
 *
 * @param outgoing the job that made the newest version, if that is not {@code newest}
 * @param isOutgoingLive whether that job goes on publishing until a cutover
 */
record CurrentJobs(JobCode newest, Optional<JobCode> outgoing, boolean isOutgoingLive) {
  /** Returns the jobs of the input with this name, or else of the only input. */
  InputJobs of(Optional<String> input) {
    String name = input.orElseGet(this::onlyInput);
    Optional<JobCode> old = outgoing.filter(job -> job.hasInput(name));
    if (old.isEmpty() || !isOutgoingLive) {
      return new InputJobs(newest.input(Optional.of(name)).name(), newest, old, newest);
    }
    Optional<JobCode> waiting = Optional.of(newest).filter(job -> job.hasInput(name));
    return new InputJobs(name, old.get(), waiting, waiting.orElse(old.get()));
  }

  boolean hasInput(String name) {
    return newest.hasInput(name) || (isOutgoingLive && outgoing.orElseThrow().hasInput(name));
  }

  /** A producer that names no input may mean the live job's, or that of the one being built. */
  private String onlyInput() {
    if (isOutgoingLive && newest.graph().inputs().size() > 1) {
      return outgoing.orElseThrow().input(Optional.empty()).name();
    }
    String only = newest.input(Optional.empty()).name();
    if (isOutgoingLive && !outgoing.orElseThrow().hasInput(only)) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          """
          The job that is being built has the input '%s', but the live one does not. None of the \
          batch was accepted. Say with --input which one is meant."""
              .formatted(only));
    }
    return only;
  }
}
