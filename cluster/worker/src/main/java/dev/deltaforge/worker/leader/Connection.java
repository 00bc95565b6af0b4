package dev.deltaforge.worker.leader;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.Messages;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A leader's link to one worker, which any number of workflows and uploads share. Thread-safe. */
public final class Connection implements AutoCloseable {
  /** Is the last message on a channel whose link has closed. */
  public record Closed(Connection connection) {}

  private final String name = UUID.randomUUID().toString();
  private final Map<Long, Consumer<Object>> channels = new ConcurrentHashMap<>();
  private final CompletableFuture<String> retirement = new CompletableFuture<>();
  private final Link link;

  /** Starts to connect. */
  public Connection(String host, int port, byte[] secret) {
    link = Link.dial(host, port, secret, new Router());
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
