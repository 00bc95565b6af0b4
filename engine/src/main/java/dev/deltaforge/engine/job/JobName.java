package dev.deltaforge.engine.job;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.api.graph.InputLayout;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.UnfitJobException;
import dev.deltaforge.guard.RefusedException;
import dev.deltaforge.zset.io.FileIO;
import java.io.Serializable;
import java.util.List;
import java.util.function.Supplier;

/**
 * What an executor needs to load the driver's job from the store.
 *
 * @param key under which an executor keeps the job loaded
 * @param steps the hashes of the driver's steps, by which an executor says where its plan differs
 * @param heldByDriver the keys of the jobs that are live or being built. An executor unloads any
 *     other
 */
public record JobName(
    String identity,
    String key,
    String className,
    Bundle bundle,
    JobBinding binding,
    List<Long> steps,
    List<InputLayout> borrowed,
    List<String> heldByDriver)
    implements Serializable {
  public static JobName of(JobCode job) {
    return new JobName(
        job.identity(),
        LoadedJobs.keyOf(job),
        job.className(),
        Bundle.of(job),
        JobBinding.of(job),
        job.plan().hashes(),
        job.graph().borrowed(),
        LoadedJobs.keys());
  }

  /** Returns the job's pipeline, or throws if it is not the one that the driver has. */
  public Graph load(FileIO files) {
    return LoadedJobs.named(key, heldByDriver, () -> checked(define(files)))
        .graph()
        .borrowing(borrowed);
  }

  /** As {@link #load}, but spares a process that has the store open a second copy of the job. */
  public Graph findOrLoad(FileIO files) {
    return LoadedJobs.find(key)
        .map(job -> job.graph().borrowing(borrowed))
        .orElseGet(() -> load(files));
  }

  private JobCode define(FileIO files) {
    return definedAgain(() -> JobLoader.define(files, className, bundle, binding));
  }

  /** The driver has loaded the same bundle, so a failure here tells of this machine. */
  static <T> T definedAgain(Supplier<T> define) {
    try {
      return define.get();
    } catch (RefusedException e) {
      throw e;
    } catch (UnfitJobException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          e.getMessage()
              + " It was loaded where the run began, so look at the machine of this task. Nothing was published.",
          e);
    }
  }

  private JobCode checked(JobCode job) {
    if (job.identity().equals(identity)) {
      return job;
    } else if (!JobIdentity.withoutPlan(job.identity()).equals(JobIdentity.withoutPlan(identity))) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          """
          A worker loads %s as other code than the server does: %s. Nothing was published. \
          Run the same versions of Java and DeltaForge on both."""
              .formatted(className, JobIdentity.difference(identity, job.identity())));
    }
    throw new UnfitJobException(
        """
        On a worker, %s declares another plan than on the server%s. Nothing was published. \
        Give every machine the settings that its define() reads. If a function captures a value \
        that may differ between processes, keep that value in a static or transient field."""
            .formatted(
                className,
                job.plan()
                    .firstDifference(steps)
                    .map(", from step '%s' on"::formatted)
                    .orElse("")));
  }
}
