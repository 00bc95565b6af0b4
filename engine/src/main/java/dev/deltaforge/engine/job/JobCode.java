package dev.deltaforge.engine.job;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.errors.BatchRefusedException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Names;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A job, loaded.
 *
 * @param identity differs whenever the code, a library of it, a parameter, the plan that it
 *     declares or Java's feature version does
 * @param className what another process loads to get the same job
 * @param jars the paths, within the store, of the jars that it loads that class from
 * @param parameters what its {@code define} was given
 */
public record JobCode(
    String identity,
    Graph graph,
    String className,
    List<String> jars,
    PlanFingerprint plan,
    Map<String, String> parameters) {

  /** Returns a job that is already on the class path, and so can run in this process only. */
  public static JobCode of(String identity, Job job) {
    return of(identity, job, Map.of());
  }

  /** As {@link #of(String, Job)}, with parameters, which the identity must cover. */
  public static JobCode of(String identity, Job job, Map<String, String> parameters) {
    return new JobCode(
        identity,
        Pipeline.graphOf(job, parameters),
        job.getClass().getName(),
        List.of(),
        PlanFingerprint.NONE,
        parameters);
  }

  /** Returns whether it declares an input with this name. */
  public boolean hasInput(String name) {
    return graph.inputs().stream().anyMatch(input -> input.name().equals(name));
  }

  /** Returns the same job, which also keeps the records of these inputs of other jobs. */
  public JobCode borrowing(List<InputLayout> inputs) {
    return new JobCode(identity, graph.borrowing(inputs), className, jars, plan, parameters);
  }

  /** Returns the input with this name, which may be left out if the job has only one. */
  public Input<?> input(Optional<String> name) {
    List<Input<?>> inputs = graph.inputs();
    List<String> names = inputs.stream().map(Input::name).toList();
    if (name.isEmpty() && inputs.size() != 1) {
      throw new BatchRefusedException(
          ErrorCode.BAD_USAGE,
          "The job has the inputs %s. Say with --input which one is meant.".formatted(names));
    }
    int found = name.map(names::indexOf).orElse(0);
    if (found < 0) {
      throw new BatchRefusedException(
          ErrorCode.NOT_FOUND,
          "The job has no input '%s'. %s".formatted(name.get(), Names.hint(name.get(), names)));
    }
    return inputs.get(found);
  }
}
