package dev.deltaforge.spark.exchange;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * One process's links: those that it makes when they are first needed, and those that it accepts.
 * Thread-safe.
 */
public final class Links implements AutoCloseable {
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(2);
  private static final Duration FORGOTTEN_AFTER = Duration.ofHours(1);
  private static final int BACKLOG = 1024;

  private final String secret;
  private final Link.Receiver receiver;
  private final Map<Address, Link> dialled = new HashMap<>();
  private final List<Link> accepted = new ArrayList<>();
  private ServerSocket listener;
  private boolean closed;

  public Links(String secret, Link.Receiver receiver) {
    this.secret = secret;
    this.receiver = receiver;
  }

  /** Returns the link to an executor, which may still be connecting, or have just closed. */
  public synchronized Link to(Address address) {
    Link link = dialled.get(address);
    if (link == null || link.isClosedFor(BETWEEN_TRIES)) {
      dialled.values().removeIf(old -> old.isClosedFor(FORGOTTEN_AFTER));
      link = Link.dial(address, secret, receiver, Optional.ofNullable(link));
      dialled.put(address, link);
    }
    if (closed) {
      link.close();
    }
    return link;
  }

  /** Closes the link to an executor, if there is one. */
  public synchronized void drop(Address address) {
    Optional.ofNullable(dialled.get(address)).ifPresent(Link::close);
  }

  /** Accepts links on the first of these ports that is free, where 0 stands for any. */
  public synchronized Address listen(String executor, String host, List<Integer> ports)
      throws IOException {
    try {
      listener = new ServerSocket(ports.get(0), BACKLOG, InetAddress.getByName(host));
    } catch (BindException e) {
      if (ports.size() == 1) {
        throw e;
      }
      return listen(executor, host, ports.subList(1, ports.size()));
    }
    ServerSocket bound = listener;
    Address own = new Address(executor, host, bound.getLocalPort());
    Thread thread = new Thread(() -> acceptAll(bound, own), "link-listener");
    thread.setDaemon(true);
    thread.start();
    return own;
  }

  @Override
  public synchronized void close() {
    closed = true;
    dialled.values().forEach(Link::close);
    accepted.forEach(Link::close);
    try {
      if (listener != null) {
        listener.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptAll(ServerSocket bound, Address own) {
    while (!bound.isClosed()) {
      try {
        keep(Link.accept(bound.accept(), own, secret, receiver));
      } catch (IOException e) {
        LoggerFactory.getLogger(Links.class).debug("Cannot accept a link", e);
        LockSupport.parkNanos(BETWEEN_TRIES.toNanos());
      }
    }
  }

  private synchronized void keep(Link link) {
    accepted.removeIf(Link::isClosed);
    accepted.add(link);
  }
}
