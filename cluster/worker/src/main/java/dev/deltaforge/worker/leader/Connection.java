package dev.deltaforge.worker.leader;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.Messages;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A leader's link to one worker, which any number of workflows and uploads share. Thread-safe. */
public final class Connection implements AutoCloseable {
  /** Suspicion ends nothing and passes with the next answer, so it can come this soon. */
  private static final Duration SILENT_AFTER = Duration.ofMillis(750);

  private static final Duration PING_AFTER = Duration.ofMillis(250);
  private static final Duration CLOSED_AFTER = Duration.ofSeconds(30);

  /** Is the last message on a channel whose link has closed. */
  public record Closed(Connection connection) {}

  private final String name = UUID.randomUUID().toString();
  private final Map<Long, Consumer<Object>> channels = new ConcurrentHashMap<>();
  private final CompletableFuture<String> retirement = new CompletableFuture<>();
  private final Address address;
  private final Link link;
  private final Standing standing;
  private long framesSeen;

  /** When it was last heard or, while it owes an answer, since when it does. */
  private long sinceNanos = System.nanoTime();

  private boolean owesAnswer = true;
  private boolean isDoubted;

  /**
   * Starts to connect. One that {@code isDoubted} does not answer until it has been heard, and
   * begins on probation.
   */
  public Connection(Address address, byte[] secret, long term, boolean isDoubted) {
    standing = new Standing(isDoubted);
    this.address = address;
    this.isDoubted = isDoubted;
    link = Link.dial(address.host(), address.port(), secret, new Router());
    link.send(new Messages.Leads(term));
    link.ping();
  }

  public Address address() {
    return address;
  }

  /** Returns whether the worker shows signs of life. To ask is also to probe it. */
  public synchronized boolean answers() {
    return keepsUp() || (!link.isClosed() && link.hasHeardAPartWithin(SILENT_AFTER));
  }

  /** As {@link #answers}, but a parcel that is still coming in does not count. */
  synchronized boolean keepsUp() {
    long now = System.nanoTime();
    if (link.framesHeard() != framesSeen) {
      framesSeen = link.framesHeard();
      sinceNanos = now;
      owesAnswer = false;
      isDoubted = false;
    } else if (!owesAnswer && now - sinceNanos > PING_AFTER.toNanos()) {
      link.ping();
      sinceNanos = now;
      owesAnswer = true;
    }
    return !link.isClosed()
        && !isDoubted
        && !(owesAnswer && now - sinceNanos > SILENT_AFTER.toNanos());
  }

  /** Returns for how long it has owed an answer. To ask is also to probe it. */
  synchronized long owedNanos() {
    return keepsUp() ? 0 : System.nanoTime() - sinceNanos;
  }

  /** As {@link #answers}, but it must not owe an answer. */
  synchronized boolean hasJustAnswered() {
    return answers() && !owesAnswer;
  }

  /** Closes it if it has long been silent, so that its attempts count as lost. */
  synchronized void closeIfLongSilent() {
    if (!answers() && System.nanoTime() - sinceNanos > CLOSED_AFTER.toNanos()) {
      close();
    }
  }

  Standing standing() {
    return standing;
  }

  /** Returns whether it would begin a task now. */
  boolean isFree() {
    return !retirement.isDone() && !standing.isBehind();
  }

  /** Returns whether it would begin a task now, and is likely to finish it. */
  boolean isSound() {
    return isFree() && !standing.isFailing();
  }

  /** Returns whether a run may depend on it. */
  boolean isFit() {
    return isFree() && !standing.isOnProbation();
  }

  /** Returns a name that no other connection has. */
  public String name() {
    return name;
  }

  public Link link() {
    return link;
  }

  /** Returns the worker's reason, once it has asked to be replaced. */
  public CompletionStage<String> retirement() {
    return retirement;
  }

  /** Has a channel's messages and questions go to a receiver that does not wait. */
  public void listen(long channel, Consumer<Object> receiver) {
    channels.put(channel, receiver);
    if (link.isClosed()) {
      receiver.accept(new Closed(this));
    }
  }

  public void forget(long channel) {
    channels.remove(channel);
  }

  @Override
  public void close() {
    link.close();
  }

  private final class Router implements Link.Receiver {
    @Override
    public void receive(Link from, Object message) {
      if (message instanceof Messages.Retires retires) {
        retirement.complete(retires.reason());
        return;
      } else if (message instanceof Messages.Done || message instanceof Messages.Failed) {
        standing.hear((Messages.Report) message);
      }

      Object content = message instanceof Link.Question question ? question.asked() : message;
      Consumer<Object> receiver = channels.get(((Messages.Addressed) content).channel());
      if (receiver != null) {
        receiver.accept(message);
      } else if (message instanceof Link.Question question) {
        question.answer(
            () -> {
              throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "Nobody waits for this work.");
            });
      }
    }

    @Override
    public void closed(Link link) {
      channels.values().forEach(receiver -> receiver.accept(new Closed(Connection.this)));
    }
  }
}
