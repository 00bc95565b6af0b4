package dev.deltaforge.lifecycle.deploy;

import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.run.ModeChoice;
import dev.deltaforge.engine.run.RunPhase.Start;
import dev.deltaforge.engine.run.RunResult;
import dev.deltaforge.engine.schema.Schemas;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.model.Batch;
import dev.deltaforge.store.model.PendingRollback;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * Lets the live job keep the records of an input that only another job declares, such as the one
 * that is being built. The input is borrowed as the store has recorded it, so no code of that other
 * job is loaded or run.
 */
public final class UndeclaredInputs {
  private UndeclaredInputs() {}

  public static RunResult around(Start start, Function<Start, RunResult> rest) {
    Map<String, String> formats =
        Deployment.of(start.store()).map(Deployment::inputs).orElse(Map.of());
    Schemas schemas = Schemas.in(start.store());
    JobCode job =
        start
            .job()
            .borrowing(
                Batch.byInput(PendingRollback.of(start.batches()).later()).stream()
                    .map(Batch::input)
                    .distinct()
                    .filter(input -> !start.job().hasInput(input) && formats.containsKey(input))
                    .map(input -> schemas.layoutOf(input, formats.get(input)))
                    .toList());
    ModeChoice choice = start.choice();
    if (!job.graph().borrowed().isEmpty() && !choice.isFull() && !choice.jobChanged()) {
      // Runs that did not borrow the input have not kept its fingerprints up to date.
      choice = new ModeChoice(choice.mode(), "batches are pending for another job's input", true);
    }
    return rest.apply(start.with(start.run().with(job)).with(choice));
  }

  /** Returns the key of an input that any deployed job has declared, without loading that job. */
  public static Optional<Shape> recordedKey(Store store, String input) {
    return Deployment.of(store)
        .map(deployment -> deployment.inputs().get(input))
        .map(format -> Schemas.in(store).layoutOf(input, format).keyShape());
  }
}
