package dev.deltaforge.spark.exchange;

import dev.deltaforge.spark.shuffle.Serialization;
import dev.deltaforge.store.io.Daemons;
import java.io.EOFException;
import java.io.IOException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/**
 * A connection that delivers messages in order until it closes, and knows whether its other end
 * answers. No call waits for the network. Thread-safe.
 */
public final class Link implements AutoCloseable {
  /** Suspicion ends nothing and passes with the next answer, so it can come this soon. */
  private static final Duration SILENT_AFTER = Duration.ofMillis(750);

  private static final Duration CLOSED_AFTER = Duration.ofSeconds(60);
  private static final int CONNECT_MILLIS = 5000;

  /** Is called by the link's reading thread, and must not wait. */
  public interface Receiver {
    /** Returns where a workflow's bundles are kept, unless it has ended. */
    Optional<Arrivals> arrivalsOf(long workflow);

    /** Takes a {@link Parcel}, or any other object that was sent. */
    void receive(Link from, Object message);

    /** Is the last call for a link. */
    void closed(Link link);
  }

  /** The first frame of every message. */
  private enum Kind {
    PING,
    PONG,
    OBJECT,
    PARCEL
  }

  private interface Greeting {
    Wire make() throws IOException;
  }

  private interface Body {
    void writeTo(Wire wire) throws IOException;
  }

  private final Socket socket;
  private final Address address;
  private final CompletableFuture<Wire> wire = new CompletableFuture<>();
  private final ExecutorService writer = Daemons.pool("link-writer", 1);
  private final AtomicInteger unwritten = new AtomicInteger();

  /** When it was last heard or, while it owes an answer, since when it does. */
  private long sinceNanos = System.nanoTime();

  private boolean owesAnswer = true;
  private boolean isDoubted;

  private Link(Socket socket, Address address) {
    this.socket = socket;
    this.address = address;
  }

  /** Starts to connect. One that replaces a {@code broken} link is silent until it is heard. */
  static Link dial(Address address, String secret, Receiver receiver, Optional<Link> broken) {
    Socket socket = new Socket(java.net.Proxy.NO_PROXY);
    Link link = new Link(socket, address);
    link.isDoubted = broken.isPresent();
    link.start(
        receiver,
        () -> {
          socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_MILLIS);
          return new Wire(socket, secret, address.executor(), Wire.Role.CALLER);
        });
    return link;
  }

  static Link accept(Socket socket, Address own, String secret, Receiver receiver) {
    Link link = new Link(socket, own);
    link.start(receiver, () -> new Wire(socket, secret, own.executor(), Wire.Role.LISTENER));
    return link;
  }

  /** Returns the address of the end that listened. */
  public Address address() {
    return address;
  }

  /** Sends an object. It is serialized at once, so that a failure to do so is the caller's. */
  public void send(Serializable message) {
    byte[] bytes = Serialization.toBytes(message);
    write(Kind.OBJECT, open -> open.write(bytes));
  }

  /** As {@link #send}, but each link serializes on its own thread, beside the others. */
  public void sendLater(Serializable message) {
    write(Kind.OBJECT, open -> open.write(Serialization.toBytes(message)));
  }

  public void send(Parcel parcel) {
    write(Kind.PARCEL, parcel::writeTo);
  }

  /** Asks for a sign of life, if there has been none for so long. */
  public synchronized void probe(Duration quiet) {
    long nanos = System.nanoTime() - sinceNanos;
    if (!owesAnswer && nanos > quiet.toNanos()) {
      owesAnswer = true;
      sinceNanos += nanos;
      write(Kind.PING, open -> {});
    } else if (owesAnswer && nanos > CLOSED_AFTER.toNanos()) {
      close();
    }
  }

  /** Returns false if it is closed, or its greeting or the answer to a probe is overdue. */
  public synchronized boolean answers() {
    return !isClosed()
        && !isDoubted
        && !(owesAnswer && System.nanoTime() - sinceNanos > SILENT_AFTER.toNanos());
  }

  /** Returns whether this is a first try to connect, and its outcome is open. */
  public synchronized boolean isConnecting() {
    return !wire.isDone() && !isDoubted;
  }

  public boolean isClosed() {
    return socket.isClosed();
  }

  synchronized boolean isClosedFor(Duration time) {
    return isClosed() && System.nanoTime() - sinceNanos > time.toNanos();
  }

  /** Interrupts no thread, since that would close the file of a spool that it is reading. */
  @Override
  public synchronized void close() {
    if (writer.isShutdown()) {
      return;
    }
    sinceNanos = System.nanoTime();
    writer.shutdown();
    try {
      socket.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(Link.class).debug("Cannot close the link to {}", address, e);
    }
    wire.cancel(false);
  }

  private synchronized void heard() {
    sinceNanos = System.nanoTime();
    owesAnswer = false;
    isDoubted = false;
  }

  private synchronized void write(Kind kind, Body body) {
    if (writer.isShutdown()) {
      return;
    }
    unwritten.incrementAndGet();
    writer.execute(
        () -> {
          try {
            Wire open = wire.join();
            open.write(kind.name().getBytes(StandardCharsets.US_ASCII));
            body.writeTo(open);
            if (unwritten.decrementAndGet() == 0) {
              open.flush();
            }
          } catch (IOException | RuntimeException e) {
            fail(e);
          }
        });
  }

  private void start(Receiver receiver, Greeting greeting) {
    Thread reader = new Thread(() -> read(receiver, greeting), "link-reader");
    reader.setDaemon(true);
    reader.start();
  }

  private void read(Receiver receiver, Greeting greeting) {
    try {
      Wire open = greeting.make();
      heard();
      wire.complete(open);
      while (true) {
        Kind kind = Kind.valueOf(new String(open.read(), StandardCharsets.US_ASCII));
        heard();
        switch (kind) {
          case PING -> write(Kind.PONG, same -> {});
          case PONG -> {}
          case OBJECT -> receiver.receive(this, Serialization.fromBytes(open.read()));
          case PARCEL ->
              Parcel.readFrom(open, receiver::arrivalsOf)
                  .ifPresent(parcel -> receiver.receive(this, parcel));
        }
      }
    } catch (IOException | ClassNotFoundException | RuntimeException e) {
      fail(e);
    } finally {
      close();
      receiver.closed(this);
    }
  }

  private void fail(Exception cause) {
    boolean isUsual =
        isClosed() || cause instanceof EOFException || cause instanceof SocketException;
    if (!isUsual) {
      LoggerFactory.getLogger(Link.class)
          .warn(
              "The link with {} is closed: {}", socket.getRemoteSocketAddress(), cause.toString());
    }
    close();
  }
}
