package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.Worker;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * A worker behind a proxy, by which a test can freeze it, kill it, or cut it off from its peers.
 */
final class Machine implements AutoCloseable {
  static final byte[] SECRET = {7, 3};
  static final int TASK_BYTES = 300 << 10;
  private static final String HOST = "127.0.0.1";

  private final ServerSocket proxy = new ServerSocket(0, 50, InetAddress.getByName(HOST));
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicLong carried = new AtomicLong();
  private final Storage storage;
  private TaskHost host;
  private Worker worker;
  private volatile LinkListener listener;
  private volatile boolean isFrozen;
  private volatile boolean refuses;
  private volatile long nanosPerByte;

  Machine(Path folder, String name) throws IOException {
    Path scratch = Files.createDirectories(folder.resolve(name));
    storage = Storage.at(scratch.toString());
    start();
    Daemons.named("proxy").newThread(this::acceptAll).start();
  }

  /** Tells a task where it runs. */
  FileIO files() {
    return storage;
  }

  Member member() {
    return new Member(new Address(HOST, proxy.getLocalPort()), "", 1, Long.MAX_VALUE);
  }

  /** It loses all its blocks, and is then there again. */
  synchronized void restart() {
    stop();
    start();
  }

  long bytesCarried() {
    return carried.get();
  }

  void freeze(boolean frozen) {
    isFrozen = frozen;
  }

  /** Limits each connection that is made to it, each way. */
  void slowTo(int bytesPerSecond) {
    nanosPerByte = 1_000_000_000 / bytesPerSecond;
  }

  boolean holdsAWorkflow() {
    return !worker.isIdle();
  }

  /** It then has no room for blocks beyond its memory. */
  synchronized void loseScratchFolder() {
    host.useScratch(Path.of(storage.location(), "lost"));
  }

  /** Only the links that it has now still work. */
  void refuseNewLinks() {
    refuses = true;
  }

  @Override
  public synchronized void close() throws IOException {
    proxy.close();
    stop();
  }

  private void start() {
    host = TaskHost.within(2L * TASK_BYTES, storage, storage, 2, BlockCache.NONE);
    worker = new Worker(host, storage, SECRET, (link, question) -> {});
    try {
      listener = new LinkListener(HOST, 0, SECRET, worker::newSession);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void stop() {
    sockets.forEach(Machine::close);
    listener.close();
    worker.close();
  }

  private void acceptAll() {
    while (!proxy.isClosed()) {
      try {
        Socket outer = proxy.accept();
        sockets.add(outer);
        try {
          Socket inner = new Socket(HOST, listener.port());
          if (!refuses) {
            pump(outer, inner);
            pump(inner, outer);
          }
        } catch (IOException restarting) {
          outer.close();
        }
      } catch (IOException closed) {
        return;
      }
    }
  }

  private void pump(Socket from, Socket to) throws IOException {
    to.setTcpNoDelay(true);
    Runnable copy =
        () -> {
          try (from;
              to) {
            byte[] bytes = new byte[8192];
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
              while (isFrozen && !proxy.isClosed()) {
                LockSupport.parkNanos(5_000_000);
              }
              LockSupport.parkNanos(count * nanosPerByte);
              to.getOutputStream().write(bytes, 0, count);
              carried.addAndGet(count);
            }
          } catch (IOException ignored) {
            // Both ends learn of it, since their sockets close.
          }
        };
    Daemons.named("proxy").newThread(copy).start();
  }

  private static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
