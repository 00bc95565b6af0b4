package dev.deltaforge.worker.child;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.engine.watch.Retirement;
import dev.deltaforge.store.cache.DiskCache;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.DiskWatchdog;
import dev.deltaforge.worker.task.Worker;
import dev.deltaforge.zset.BlockCache;
import java.io.EOFException;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** What a {@link ChildProcess} does. */
public final class ChildSide {
  static final String HOST = "127.0.0.1";

  /** Starts the line by which the child announces its port. */
  static final String PORT = "deltaforge-worker-port ";

  /** A job's shutdown hook may never end. */
  private static final Duration FOR_SHUTDOWN_HOOKS = Duration.ofSeconds(3);

  private ChildSide() {}

  static void introduce(OutputStream child, ChildWorker.Settings settings, byte[] secret)
      throws IOException {
    ObjectOutputStream out = new ObjectOutputStream(child);
    out.writeObject(settings);
    out.writeObject(secret);
    out.flush();
  }

  /**
   * Serves the parent, and ends this process when the parent lets go.
   *
   * @param services makes what answers the questions that are not about tasks
   */
  public static void serve(Function<ChildWorker.Settings, BiConsumer<Link, Link.Question>> services)
      throws IOException, ClassNotFoundException {
    // A job must not read it.
    InputStream parent = System.in;
    System.setIn(InputStream.nullInputStream());
    try {
      ObjectInputStream in = new ObjectInputStream(parent);
      var settings = (ChildWorker.Settings) in.readObject();
      listen(settings, (byte[]) in.readObject(), services.apply(settings));
      parent.transferTo(OutputStream.nullOutputStream());
    } catch (EOFException e) {
      LoggerFactory.getLogger(ChildSide.class).debug("The parent has let go already.", e);
    }

    Runnable halt =
        () -> {
          LockSupport.parkNanos(FOR_SHUTDOWN_HOOKS.toNanos());
          Runtime.getRuntime().halt(0);
        };
    Daemons.start("halt", halt);
    System.exit(0);
  }

  private static void listen(
      ChildWorker.Settings settings, byte[] secret, BiConsumer<Link, Link.Question> services)
      throws IOException {
    Storage storage = Storage.at(settings.location());
    var host =
        TaskHost.of(
            DiskCache.fromEnvironment().wrap(storage, settings.storeId()),
            storage,
            settings.threads(),
            new BlockCache(settings.lookupCacheBytes()));
    Worker worker = new Worker(host, storage, secret, services);
    Retirement.enable().thenAccept(worker::retire);
    var unused = DiskWatchdog.ofThisProcess();

    int port = new LinkListener(HOST, 0, secret, worker::newSession).port();
    new FileOutputStream(FileDescriptor.out).write((PORT + port + "\n").getBytes(UTF_8));
  }
}
