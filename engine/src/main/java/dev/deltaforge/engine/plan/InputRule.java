package dev.deltaforge.engine.plan;

import dev.deltaforge.api.codec.Codec;
import dev.deltaforge.api.codec.Shape;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.engine.operator.input.BodyFetch;
import dev.deltaforge.engine.operator.input.ChangeDetector;
import dev.deltaforge.engine.operator.input.Mapper;
import dev.deltaforge.engine.operator.input.OrderWriter;
import dev.deltaforge.engine.operator.input.PendingScan;
import dev.deltaforge.engine.operator.input.QuarantineWriter;
import java.util.Optional;

/** Gives an input the operators that find its changed records, and map them. */
final class InputRule {
  private InputRule() {}

  static <T extends Record> void plan(StepBuilder step, Input<T> input) {
    Class<?> seen = input.reading().isPresent() ? input.reading().get().result() : input.type();
    plan(
        step,
        InputLayout.of(input),
        Optional.of(Codec.of(seen)),
        input.reading().map(any -> input));
    input
        .reading()
        .ifPresent(
            any ->
                step.applied(
                    "The job sees '%s' only as %s, so a line that gives the same as its key's kept record need not be stored.",
                    input.name(), seen.getSimpleName()));
    step.applied(
        "An upsert or a delete in '%s' reaches the maps only if it changes the saved record with its key.",
        input.name());
  }

  static void planBorrowed(StepBuilder step, InputLayout input) {
    plan(step, input, Optional.empty(), Optional.empty());
    step.applied(
        "'%s' is an input of another job, so its records are kept but not mapped.", input.name());
  }

  private static <T> void plan(
      StepBuilder step, InputLayout input, Optional<Codec<T>> codec, Optional<Input<?>> read) {
    String name = input.name();
    Shape key = input.keyShape();
    Flow<T> records = step.output();
    int mapper = step.add(new Mapper<>(input, key, codec, read, records), records);
    int quarantine = step.add(new QuarantineWriter(input, key));
    int order = step.add(new OrderWriter(name, key));
    // It sends no stamps, but their writer must wait for the stage that may write.
    int fetch = step.add(new BodyFetch(input, key, mapper, quarantine), mapper, quarantine, order);
    int detector =
        step.add(
            new ChangeDetector(name, key, fetch, mapper, quarantine, order),
            fetch,
            mapper,
            quarantine,
            order);
    step.add(new PendingScan(name, key, detector), detector);
  }
}
