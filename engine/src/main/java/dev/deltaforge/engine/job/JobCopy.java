package dev.deltaforge.engine.job;

import dev.deltaforge.api.graph.Graph;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarFile;

/**
 * A job that is loaded and defined a second time, only to be inspected. Its objects are as {@code
 * define} left them, whatever the running copy has cached since, and its loader knows which classes
 * {@code define} has used.
 */
public final class JobCopy {
  private final JobCode running;
  private final JobLoader loader;
  private final Graph graph;

  private JobCopy(JobCode running, JobLoader loader, Graph graph) {
    this.running = running;
    this.loader = loader;
    this.graph = graph;
  }

  /** Returns nothing if the job came from no jars, or declares another plan this time. */
  public static Optional<JobCopy> of(JobCode job) {
    if (!(job.graph().loader() instanceof JobLoader running)) {
      return Optional.empty();
    }
    JobLoader loader = running.copy();
    Graph graph = loader.graphBesideRunning(job.className(), job.parameters());
    loader.bind(graph, running.binding());
    if (PlanFingerprint.of(graph, job.className()).equals(job.plan())) {
      return Optional.of(new JobCopy(job, loader, graph));
    }
    loader.taint();
    return Optional.empty();
  }

  /** Returns the copy as a job that can run in place of the other. */
  public JobCode asJob() {
    loader.deployedAt(((JobLoader) runningLoader()).deployedAtMillis());
    return new JobCode(
        running.identity(),
        graph,
        running.className(),
        running.jars(),
        running.plan(),
        running.parameters());
  }

  public Graph graph() {
    return graph;
  }

  /** Returns its jars, in the order in which they are searched. They must stay open. */
  public List<JarFile> jars() {
    return List.copyOf(loader.jars());
  }

  /** Returns the binary names of the classes that have been loaded from the jars so far. */
  public Set<String> loadedClasses() {
    return loader.definedClasses();
  }

  public String className() {
    return running.className();
  }

  /** Returns the loader of the job that this is a copy of. */
  public ClassLoader runningLoader() {
    return running.graph().loader();
  }
}
