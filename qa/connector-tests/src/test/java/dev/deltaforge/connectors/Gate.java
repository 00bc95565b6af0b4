package dev.deltaforge.connectors;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Forwards connections to a port, and can hold one message of a client's, as if that client had
 * frozen.
 */
final class Gate implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private Predicate<String> isToBeHeld = message -> false;
  private Hold hold;

  /**
   * A message that is to be held.
   *
   * @param reached is completed when the message arrives
   * @param isDelivered completing it delivers the message, or else cuts its connection
   */
  record Hold(CompletableFuture<Void> reached, CompletableFuture<Boolean> isDelivered) {}

  Gate(int target) throws IOException {
    var unused =
        threads.submit(
            () -> {
              while (true) {
                Socket client = listener.accept();
                connect(client, target);
              }
            });
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Holds the message after so many more, or none if that is negative. */
  Hold holdAfter(int messages) {
    var left = new AtomicInteger(messages);
    return holdFirst(message -> left.getAndDecrement() == 0);
  }

  /** Holds the message with which the clients have sent more than so many further bytes. */
  Hold holdAfterBytes(int bytes) {
    var left = new AtomicInteger(bytes);
    return holdFirst(message -> left.addAndGet(-message.length()) < 0);
  }

  /** Looks for a message with each regular expression in turn, and holds the last of those. */
  Hold holdAt(List<String> expressions) {
    var left = new ArrayDeque<>(expressions.stream().map(Pattern::compile).toList());
    return holdFirst(
        message -> {
          if (left.getFirst().matcher(message).find()) {
            left.removeFirst();
          }
          return left.isEmpty();
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }

  private synchronized Hold holdFirst(Predicate<String> fits) {
    isToBeHeld = fits;
    hold = new Hold(new CompletableFuture<>(), new CompletableFuture<>());
    return hold;
  }

  private synchronized Optional<Hold> holdOf(String message) {
    if (!isToBeHeld.test(message)) {
      return Optional.empty();
    }
    isToBeHeld = later -> false;
    return Optional.of(hold);
  }

  private void connect(Socket client, int target) throws IOException {
    try {
      var server = new Socket(InetAddress.getLoopbackAddress(), target);
      threads.execute(() -> forward(client, server, true));
      threads.execute(() -> forward(server, client, false));
    } catch (IOException serverIsDown) {
      client.close();
    }
  }

  private void forward(Socket from, Socket to, boolean isFromClient) {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        Optional<Hold> held =
            isFromClient ? holdOf(new String(buffer, 0, length, ISO_8859_1)) : Optional.empty();
        if (held.isPresent()) {
          held.get().reached().complete(null);
          if (!held.get().isDelivered().join()) {
            return;
          }
        }
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException closed) {
      // Both ends see that.
    }
  }
}
