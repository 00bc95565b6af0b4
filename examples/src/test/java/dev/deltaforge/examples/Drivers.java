package dev.deltaforge.examples;

import dev.deltaforge.api.Job;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.testkit.JobDriver;
import java.nio.file.Path;

/** Starts the examples on a real store. */
public final class Drivers {
  private Drivers() {}

  public static JobDriver start(Job job, Path folder) {
    Store store = Store.create(new LocalStorage(folder.resolve("store")), 7);
    return new JobDriver(job, store, new ThreadRunner(store.storage(), 2));
  }
}
