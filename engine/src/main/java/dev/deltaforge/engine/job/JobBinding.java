package dev.deltaforge.engine.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * What makes a deployed job the job it is, besides its jars and parameters. The store records it,
 * and executors are sent it, so that no process has to work it out again.
 *
 * @param revision tells apart deployments of the same jars whose steps have other signatures, as
 *     when a file that {@code define} reads has changed; or empty
 * @param answers for each costly map whose saved answers are not named after its label, their
 *     version. {@link CostlyVersions} makes the keys
 * @param functions by set of answers, the functions of this job, and of earlier jobs whose answers
 *     are still saved. Earlier releases recorded none
 * @param inputs by input, its function, if it has one or ever had
 */
public record JobBinding(
    String revision,
    Map<String, String> answers,
    Map<String, FunctionSignature> functions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, InputFunction> inputs)
    implements Serializable {
  public static final JobBinding NONE = new JobBinding("", Map.of(), Map.of());

  public JobBinding {
    answers = Map.copyOf(answers);
    functions = functions == null ? Map.of() : Map.copyOf(functions);
    inputs = Collections.unmodifiableMap(new TreeMap<>(inputs == null ? Map.of() : inputs));
  }

  public JobBinding(
      String revision, Map<String, String> answers, Map<String, FunctionSignature> functions) {
    this(revision, answers, functions, Map.of());
  }

  public static JobBinding of(JobCode job) {
    return job.graph().loader() instanceof JobLoader loader ? loader.binding() : NONE;
  }

  public JobBinding withInputs(Map<String, InputFunction> others) {
    return new JobBinding(revision, answers, functions, others);
  }
}
