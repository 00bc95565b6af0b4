package dev.deltaforge.server.ingest;

import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.store.io.Storage;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Gives the job's jars more replicas as ingest processes join. Each process reads the jars at its
 * first upload, and on a new cluster that is before any run has asked for replicas. For one thread.
 */
final class JarReplicas {
  /** The usual three replicas serve so many readers well. */
  private static final int FEW_READERS = 16;

  private final Storage storage;
  private final Supplier<JobCode> job;
  private int readers = FEW_READERS;

  JarReplicas(Storage storage, Supplier<JobCode> job) {
    this.storage = storage;
    this.job = job;
  }

  /** Costs nothing unless the processes have grown by half. */
  void provideFor(int processes) {
    if (processes > readers + readers / 2) {
      readers = processes;
      try {
        storage.expectReaders(job.get().jars(), processes);
      } catch (RuntimeException e) {
        LoggerFactory.getLogger(JarReplicas.class).debug("The jars keep their replicas.", e);
      }
    }
  }
}
