package dev.deltaforge.worker.link;

import dev.deltaforge.store.io.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Accepts links until it is closed, and then closes them too. Thread-safe. */
public final class LinkListener implements AutoCloseable {
  private static final int BACKLOG = 1024;
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

  /**
   * Each costs a thread, and anybody can open one. The oldest goes, so that a peer still gets in.
   */
  static final int MOST_UNPROVEN = 128;

  private final ServerSocket socket;
  private final List<Link> accepted = new ArrayList<>();

  /** Listens on a port, where 0 stands for any. Each link gets a receiver of its own. */
  public LinkListener(String host, int port, byte[] secret, Supplier<Link.Receiver> receivers)
      throws IOException {
    socket = new ServerSocket(port, BACKLOG, InetAddress.getByName(host));
    Daemons.start("link-listener", () -> acceptAll(secret, receivers));
  }

  public int port() {
    return socket.getLocalPort();
  }

  @Override
  public synchronized void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      accepted.forEach(Link::close);
    }
  }

  private void acceptAll(byte[] secret, Supplier<Link.Receiver> receivers) {
    while (!socket.isClosed()) {
      try {
        keep(Link.accept(socket.accept(), secret, receivers.get()));
      } catch (IOException | RuntimeException | Error e) {
        LoggerFactory.getLogger(LinkListener.class).debug("Cannot accept a link.", e);
        LockSupport.parkNanos(AFTER_A_FAILURE.toNanos());
      }
    }
  }

  private synchronized void keep(Link link) {
    accepted.removeIf(Link::isClosed);
    accepted.add(link);
    List<Link> unproven = accepted.stream().filter(Link::isUnproven).toList();
    if (unproven.size() > MOST_UNPROVEN) {
      unproven.get(0).close();
    }
    if (socket.isClosed()) {
      link.close();
    }
  }
}
