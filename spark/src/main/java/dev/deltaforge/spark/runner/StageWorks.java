package dev.deltaforge.spark.runner;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.spark.worker.Reads;
import dev.deltaforge.spark.worker.StageWork;
import java.util.List;
import java.util.function.Supplier;

/** Describes the stages of one workflow to the executors. */
record StageWorks(
    Application application, Supplier<String> route, JobName job, int shards, Reads reads) {
  StageWork of(Stage<?> stage, long id) {
    return new StageWork(
        id,
        job,
        shards,
        List.copyOf(stage.sendsTo()),
        application.registry().tasksPerHeap(),
        reads,
        route.get(),
        Settings.faults(application.conf()));
  }
}
