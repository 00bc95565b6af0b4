package dev.deltaforge.cli.access;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.server.ingest.UploadService;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.child.ChildSide;
import dev.deltaforge.worker.child.ChildWorker;
import dev.deltaforge.zset.NativeCode;
import java.io.IOException;
import java.util.List;
import sun.misc.Signal;

/** The child in which a server or a command without a cluster runs the job's code. */
public final class WorkerMain {
  private WorkerMain() {}

  /** Returns what keeps such a child for a store. */
  public static ChildWorker of(Store store, int threads, long lookupCacheBytes) {
    return new ChildWorker(
        WorkerMain.class,
        new ChildWorker.Settings(
            store.storage().location(), store.id(), threads, lookupCacheBytes));
  }

  public static void main(String[] args) throws IOException, ClassNotFoundException {
    ProcessSetUp.startGuard();
    ProcessSetUp.separateJobOutput();
    // Ctrl-C and systemd signal both processes, and the parent lets its requests finish first.
    List.of("TERM", "INT").forEach(name -> Signal.handle(new Signal(name), any -> {}));
    try {
      NativeCode.load();
    } catch (DeltaForgeException e) {
      System.err.println("deltaforge: " + e.getMessage());
      System.exit(1);
    }
    ChildSide.serve(settings -> new UploadService(() -> ingest(settings)));
  }

  private static Ingest ingest(ChildWorker.Settings settings) {
    Store store = Store.open(Storage.at(settings.location()));
    if (!store.id().equals(settings.storeId())) {
      store.close();
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "%s now holds another store. Nothing was accepted. Start the server again."
              .formatted(settings.location()));
    }
    return Jobs.ingest(store, settings.threads());
  }
}
