package dev.deltaforge.spark.worker;

import dev.deltaforge.api.graph.Graph;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.Jobs;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import dev.deltaforge.store.io.FileSystem;
import java.io.Serializable;
import java.util.List;

/** What an executor needs to load the driver's job from the store. */
public record JobName(String identity, String className, List<String> jars)
    implements Serializable {
  public static JobName of(JobCode job) {
    return new JobName(job.identity(), job.className(), List.copyOf(job.jars()));
  }

  Graph load(FileSystem files) {
    JobCode job = Jobs.load(files, className, jars);
    if (!job.identity().equals(identity)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          A worker on Java %d loads %s as other code than the server does. Nothing was published. \
          Run the same version of Java on both."""
              .formatted(Runtime.version().feature(), className));
    }
    return job.graph();
  }
}
