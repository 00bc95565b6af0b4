package dev.deltaforge.engine.job;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.graph.Graph;
import java.util.List;

/**
 * A job, loaded.
 *
 * @param identity differs whenever the code, a library of it, the plan that it declares or Java's
 *     feature version does
 * @param className what another process loads to get the same job
 * @param jars the paths, within the store, of the jars that it loads that class from
 */
public record JobCode(
    String identity, Graph graph, String className, List<String> jars, PlanFingerprint plan) {
  /** Makes a job whose identity the caller vouches for. */
  public JobCode(String identity, Graph graph, String className, List<String> jars) {
    this(identity, graph, className, jars, PlanFingerprint.NONE);
  }

  /** Returns a job that is already on the class path, and so can run in this process only. */
  public static JobCode of(String identity, Job job) {
    return new JobCode(identity, Pipeline.graphOf(job), job.getClass().getName(), List.of());
  }
}
