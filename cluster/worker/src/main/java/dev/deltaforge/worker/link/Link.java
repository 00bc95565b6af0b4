package dev.deltaforge.worker.link;

import dev.deltaforge.engine.job.Release;
import dev.deltaforge.store.io.Daemons;
import java.io.EOFException;
import java.io.IOException;
import java.io.Serializable;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection that delivers messages in order until it closes. No call waits for the network. An
 * array of bytes travels as it is, and any other message is serialized. Thread-safe.
 */
public final class Link implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final int CONNECT_MILLIS = 5000;

  /** A frame's tag has its kind, then whether its bytes are raw, then a question's number. */
  private static final int KIND_BITS = 3;

  private static final long RAW = 1 << KIND_BITS;
  private static final byte[] NOTHING = {};

  /** A ping may wait behind long frames, so the end that takes those in answers unasked. */
  private static final Duration BETWEEN_PONGS = Duration.ofMillis(200);

  /** Is called by the link's reading thread, and must not wait. */
  public interface Receiver {
    /** Takes a message, or a {@link Question}. */
    void receive(Link from, Object message);

    /** Is the last call for a link. */
    void closed(Link link);
  }

  /** A message whose sender waits for one answer, which any thread may give. */
  public final class Question {
    private final long number;
    private final Object asked;

    private Question(long number, Object asked) {
      this.number = number;
      this.asked = asked;
    }

    public Object asked() {
      return asked;
    }

    /** Answers with what the work returns, which may be null, or with what it throws. */
    public void answer(Callable<? extends Serializable> work) {
      try {
        write(Kind.ANSWER, number, work.call());
      } catch (Exception | Error e) {
        refuse(e);
      }
    }

    private void refuse(Throwable failure) {
      try {
        write(Kind.FAILURE, number, Serialization.portable(failure));
      } catch (RuntimeException | Error e) {
        fail(e);
      }
    }
  }

  private enum Kind {
    PING,
    PONG,
    MESSAGE,
    QUESTION,
    ANSWER,
    FAILURE
  }

  private static final Kind[] KINDS = Kind.values();

  private interface Greeting {
    Wire make() throws IOException;
  }

  private final Socket socket;
  private final CompletableFuture<Wire> wire = new CompletableFuture<>();
  private final ExecutorService writer = Daemons.pool("link-writer", 1);
  private final AtomicInteger unwritten = new AtomicInteger();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong questions = new AtomicLong();
  private final Map<Long, CompletableFuture<Object>> unanswered = new ConcurrentHashMap<>();
  private volatile long framesHeard;
  private volatile long progressNanos = System.nanoTime();
  private volatile long frameNanos = progressNanos - Duration.ofDays(1).toNanos();
  private volatile long partNanos = frameNanos;
  private long pongNanos = progressNanos;
  private volatile String ending = "this end closed it";

  private Link(Socket socket) {
    this.socket = socket;
  }

  /** Starts to connect. Messages that are sent meanwhile are queued. */
  public static Link dial(String host, int port, byte[] secret, Receiver receiver) {
    Link link = new Link(new Socket(Proxy.NO_PROXY));
    link.start(
        receiver,
        () -> {
          link.socket.connect(new InetSocketAddress(host, port), CONNECT_MILLIS);
          return new Wire(link.socket, secret, Wire.Role.CALLER, Release.OWN);
        });
    return link;
  }

  static Link accept(Socket socket, byte[] secret, Receiver receiver) {
    Link link = new Link(socket);
    link.start(receiver, () -> new Wire(socket, secret, Wire.Role.LISTENER, Release.OWN));
    return link;
  }

  /** Sends a message. It is serialized at once, so that a failure to do so is the caller's. */
  public void send(Serializable message) {
    write(Kind.MESSAGE, 0, message);
  }

  /** Sends a question. If the link closes first, the answer is a {@link ClosedChannelException}. */
  public CompletableFuture<Object> ask(Serializable question) {
    long number = questions.incrementAndGet();
    CompletableFuture<Object> answer = new CompletableFuture<>();
    unanswered.put(number, answer);
    write(Kind.QUESTION, number, question);
    if (isClosed()) {
      failQuestions();
    }
    return answer;
  }

  /** Asks for a sign of life. */
  public void ping() {
    write(Kind.PING, 0, NOTHING);
  }

  /** Returns a number that changes whenever a whole frame has come. */
  public long framesHeard() {
    return framesHeard;
  }

  /** Returns whether a frame, or a part of a long one, has come within so much time. */
  public boolean hasHeardWithin(Duration time) {
    return System.nanoTime() - frameNanos < time.toNanos() || hasHeardAPartWithin(time);
  }

  /** Returns whether a long frame has been coming in within so much time. */
  public boolean hasHeardAPartWithin(Duration time) {
    return System.nanoTime() - partNanos < time.toNanos();
  }

  /** Returns how much has yet to be written. */
  public long queuedBytes() {
    return queuedBytes.get();
  }

  /** Returns whether something has waited so long, and no frame has been written meanwhile. */
  public boolean hasWrittenNothingFor(Duration time) {
    return unwritten.get() > 0 && System.nanoTime() - progressNanos > time.toNanos();
  }

  /** Returns whether the other end has yet to prove itself. */
  boolean isUnproven() {
    return !wire.isDone();
  }

  public boolean isClosed() {
    return socket.isClosed();
  }

  /** Returns why it is closed. */
  public String ending() {
    return ending;
  }

  /** Drops what has not been written yet. */
  @Override
  public synchronized void close() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Cannot close a link.", e);
    }
    writer.shutdown();
    wire.cancel(false);
  }

  private void write(Kind kind, long number, Serializable body) {
    long tag = number << (KIND_BITS + 1) | kind.ordinal();
    Wire.Frame frame =
        body instanceof byte[] raw
            ? new Wire.Frame(tag | RAW, raw)
            : new Wire.Frame(tag, MessageCodec.encode(body));
    synchronized (this) {
      if (!writer.isShutdown()) {
        if (unwritten.getAndIncrement() == 0) {
          progressNanos = System.nanoTime();
        }
        queuedBytes.addAndGet(frame.bytes().length);
        try {
          writer.execute(() -> writeNow(frame));
        } catch (OutOfMemoryError noThread) {
          // No frame may be left out of an open link.
          fail(noThread);
        }
      }
    }
  }

  private void writeNow(Wire.Frame frame) {
    try {
      Wire open = wire.join();
      open.write(frame);
      progressNanos = System.nanoTime();
      queuedBytes.addAndGet(-frame.bytes().length);
      if (unwritten.decrementAndGet() == 0) {
        open.flush();
      }
    } catch (IOException | RuntimeException | Error e) {
      fail(e);
    }
  }

  private void start(Receiver receiver, Greeting greeting) {
    try {
      Daemons.start("link-reader", () -> read(receiver, greeting));
    } catch (OutOfMemoryError noThread) {
      close();
      throw noThread;
    }
  }

  private void read(Receiver receiver, Greeting greeting) {
    try {
      Wire open = greeting.make();
      wire.complete(open);
      for (long frames = 1; ; frames++) {
        Wire.Frame frame = open.read(this::hearPart);
        frameNanos = System.nanoTime();
        framesHeard = frames;
        deliver(frame, receiver);
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    } finally {
      close();
      failQuestions();
      receiver.closed(this);
    }
  }

  private void hearPart() {
    long now = System.nanoTime();
    partNanos = now;
    if (now - pongNanos > BETWEEN_PONGS.toNanos() && unwritten.get() == 0) {
      pongNanos = now;
      write(Kind.PONG, 0, NOTHING);
    }
  }

  private void deliver(Wire.Frame frame, Receiver receiver) throws IOException {
    long number = frame.tag() >>> (KIND_BITS + 1);
    Object body = (frame.tag() & RAW) != 0 ? frame.bytes() : MessageCodec.decode(frame.bytes());
    switch (KINDS[(int) (frame.tag() & (RAW - 1))]) {
      case PING -> write(Kind.PONG, 0, NOTHING);
      case PONG -> {}
      case MESSAGE -> receiver.receive(this, body);
      case QUESTION -> receiver.receive(this, new Question(number, body));
      case ANSWER -> answerTo(number).complete(body);
      case FAILURE -> answerTo(number).completeExceptionally((Throwable) body);
    }
  }

  private CompletableFuture<Object> answerTo(long number) {
    return Objects.requireNonNullElseGet(unanswered.remove(number), CompletableFuture::new);
  }

  private void failQuestions() {
    for (long number : unanswered.keySet()) {
      answerTo(number).completeExceptionally(new ClosedChannelException());
    }
  }

  private void fail(Throwable cause) {
    if (!isClosed()) {
      ending = cause instanceof EOFException ? "the other end closed it" : cause.toString();
    }
    boolean isUsual =
        isClosed()
            || !socket.isConnected()
            || cause instanceof EOFException
            || cause instanceof SocketException;
    close();
    if (!isUsual) {
      LOG.warn("The link with {} is closed: {}", socket.getRemoteSocketAddress(), cause.toString());
    }
  }
}
