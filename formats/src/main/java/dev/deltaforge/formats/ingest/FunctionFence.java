package dev.deltaforge.formats.ingest;

import dev.deltaforge.engine.job.InputFunction;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.SendAgainException;
import dev.deltaforge.formats.ingest.Ingest.StagedBatch;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.metadata.Precondition;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.Part;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Keeps out of the log what an upload has concluded under a function that its input no longer has:
 * noise markers, and revisits whose validators a cutover drops. Thread-safe.
 *
 * <p>A cutover moves a fence in the batch log after its deployment is recorded, and before it
 * publishes. So a function that was current after the fence was read stays so until that moves.
 * {@code qa/model/noise.pml} checks this.
 */
final class FunctionFence {
  private final Store store;
  private final Function<String, InputFunction> current;
  private final Map<String, Seen> byInput = new ConcurrentHashMap<>();

  private record Seen(long fence, InputFunction function) {}

  /** {@code current} must go by the confirmed newest deployment. */
  FunctionFence(Store store, Function<String, InputFunction> current) {
    this.store = store;
    this.current = current;
  }

  /** Returns the condition for some files of an input, if they need one. */
  Optional<Precondition> of(String input, List<StagedBatch> files, ErrorCode ifRefused) {
    if (files.stream().noneMatch(it -> hasNoise(it) || hasRevisits(it))) {
      return Optional.empty();
    }
    return Optional.of(
        new Precondition() {
          private volatile long checkedAt;

          @Override
          public void check() {
            long fence = store.knownFunctionFence();
            Seen seen = byInput.get(input);
            if (seen == null || seen.fence != fence || !suit(files, seen.function)) {
              seen = new Seen(fence, current.apply(input));
              byInput.put(input, seen);
            }
            if (!suit(files, seen.function)) {
              throw new SendAgainException(
                  ifRefused,
                  """
              A deployment has changed the function of the input '%s' since the batch was read. \
              None of the batch was accepted. Send its files again."""
                      .formatted(input));
            }
            checkedAt = fence;
          }

          @Override
          public boolean holdsAfter(long logged, List<Batch> sameEntry) {
            return store.knownFunctionFence() == checkedAt;
          }
        });
  }

  private static boolean suit(List<StagedBatch> files, InputFunction now) {
    return files.stream()
        .allMatch(
            it ->
                hasNoise(it)
                    ? it.function().equals(now)
                    : !hasRevisits(it) || it.function().since() == now.since());
  }

  private static boolean hasNoise(StagedBatch file) {
    return Part.noiseIn(file.lines().parts()) > 0;
  }

  private static boolean hasRevisits(StagedBatch file) {
    return file.lines().gaps().unchanged().records() > 0;
  }
}
