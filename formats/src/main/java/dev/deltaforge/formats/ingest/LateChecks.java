package dev.deltaforge.formats.ingest;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.input.BasisRecords;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.engine.watch.CallTimer;
import dev.deltaforge.errors.DamagedFileException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.FilesGoneException;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.formats.json.InputChecks;
import dev.deltaforge.formats.marker.Rebasing;
import dev.deltaforge.formats.parse.CheckThreads;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Part;
import dev.deltaforge.zset.SegmentReader;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The checks of jobs that were deployed after a file was parsed. They run on its parts, so a sound
 * file need not be sent again, however many deployments have come since.
 *
 * @param jobs those that will read a batch which is accepted now; nothing if they are still those
 *     that read it
 */
record LateChecks(Store store, Optional<CurrentJobs> jobs) {
  /** Returns what a staged file calls the job with this identity. */
  static String nameOf(String identity) {
    return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8)).toString();
  }

  /** Returns whether a deployment has left anything to do for a file. */
  boolean applyTo(StagedBatch file) {
    return hasOtherOrder(file) || !missedBy(file).isEmpty();
  }

  /** Returns the jobs whose checks a file has yet to pass. */
  private List<JobCode> missedBy(StagedBatch file) {
    return jobsOf(file).stream()
        .flatMap(it -> Stream.concat(Stream.of(it.reader()), it.other().stream()))
        .filter(job -> !file.checkedBy().contains(nameOf(job.identity())))
        .filter(job -> InputChecks.existFor(job.input(Optional.of(file.input()))))
        .toList();
  }

  /**
   * Throws with this code if the file must be read again, but never calls a bad line expired. The
   * file must be in a schema that is not retired.
   */
  void run(StagedBatch file, ErrorCode code) {
    if (hasOtherOrder(file)) {
      throw new SendAgainException(
          code,
          """
          A deployment changed the order of the input '%s' after a file of the batch was read. \
          None of the batch was accepted. Send its files again."""
              .formatted(file.input()));
    }
    for (JobCode job : missedBy(file)) {
      Input<?> input = job.input(Optional.of(file.input()));
      Schemas schemas = Schemas.peek(store);
      if (!schemas.of(input).suits(input)) {
        continue;
      }
      ClassLoader loader = job.graph().loader();
      Optional<String> problem =
          CheckThreads.call(
              loader, null, giveUp -> problemWith(file, input, schemas, loader, code, giveUp));
      if (problem.isPresent()) {
        throw new SendAgainException(
            code == ErrorCode.EXPIRED ? ErrorCode.BAD_INPUT : code,
            """
            A job was deployed after a file of the batch was read, and a line of it %s.
            None of the batch was accepted. Send its files again, to have that line named."""
                .formatted(problem.get()));
      }
    }
  }

  /** The lines of such a file lack their values, and so would replace newer ones. */
  private boolean hasOtherOrder(StagedBatch file) {
    return jobsOf(file).stream()
        .map(it -> it.input().orderField())
        .anyMatch(field -> !field.equals(Optional.ofNullable(file.orderField())));
  }

  private Optional<InputJobs> jobsOf(StagedBatch file) {
    return jobs.filter(it -> it.hasInput(file.input())).map(it -> it.of(Optional.of(file.input())));
  }

  private Optional<String> problemWith(
      StagedBatch file,
      Input<?> input,
      Schemas schemas,
      ClassLoader loader,
      ErrorCode code,
      Consumer<Optional<String>> giveUp) {
    try (SegmentReader reader = new SegmentReader(store.storage());
        Rebasing rebasing = new Rebasing(store, code);
        CallTimer timer = InputChecks.newTimer()) {
      InputChecks<?> checks = new InputChecks<>(input, schemas.of(input), loader, timer);
      timer.onGivingUp(() -> giveUp.accept(Optional.of(checks.noteStop())));
      for (Part part : file.lines().parts()) {
        Optional<String> problem =
            checks.problemWith(
                part,
                reader,
                schemas,
                BasisRecords.of(store, input.name(), List.of(rebasing.of(input.name(), part))));
        if (problem.isPresent()) {
          return problem;
        }
      }
      return Optional.empty();
    } catch (DamagedFileException e) {
      throw new FilesGoneException(e);
    }
  }
}
