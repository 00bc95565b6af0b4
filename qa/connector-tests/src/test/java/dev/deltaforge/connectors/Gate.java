package dev.deltaforge.connectors;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Forwards connections to a port, and can hold one message of a client's, as if that client had
 * frozen.
 */
final class Gate implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final AtomicInteger untilHeld = new AtomicInteger(-1);
  private volatile Hold hold;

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
    hold = new Hold(new CompletableFuture<>(), new CompletableFuture<>());
    untilHeld.set(messages);
    return hold;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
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
        if (isFromClient && untilHeld.getAndDecrement() == 0) {
          Hold held = hold;
          held.reached().complete(null);
          if (!held.isDelivered().join()) {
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
