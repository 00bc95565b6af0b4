package dev.deltaforge.server.peer;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.deltaforge.store.Signer;
import dev.deltaforge.store.io.Daemons;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Short questions between the processes of one store, whose answers may be lost. Each is one UDP
 * datagram, so a thousand processes can all ask each other without a connection. Thread-safe.
 *
 * <p>Datagrams are encrypted and authenticated as the calls of {@link Peers} are, and any others
 * are dropped unanswered. An answer fits only its own question.
 */
public final class Datagrams implements AutoCloseable {
  /** With its envelope, a message of this size fits the smallest packet of IPv6. */
  public static final int MOST_BYTES = 1190;

  private static final Logger LOG = LoggerFactory.getLogger(Datagrams.class);
  private static final String PURPOSE = "datagram";
  private static final byte QUESTION = 0;
  private static final byte ANSWER = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES;
  private static final int LARGEST_DATAGRAM = 64 << 10;
  private static final int MOST_QUEUED = 4096;

  private final Signer.Sealer sending;
  private final Signer.Sealer receiving;
  private final DatagramSocket socket;
  private final UnaryOperator<byte[]> handler;
  private final AtomicLong lastId = new AtomicLong(new SecureRandom().nextLong());
  private final Map<Long, CompletableFuture<byte[]>> awaited = new ConcurrentHashMap<>();

  /** A name is resolved again in the background, since a lookup costs more than a question. */
  private final LoadingCache<String, InetSocketAddress> addresses =
      Caffeine.newBuilder()
          .maximumSize(1 << 16)
          .refreshAfterWrite(Duration.ofMinutes(1))
          .build(Datagrams::addressOf);

  /** The handler may block, and answers to this process must still be received meanwhile. */
  private final ExecutorService answering =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MOST_QUEUED),
          Daemons.named("answers"),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  Datagrams(Signer signer, InetSocketAddress address, UnaryOperator<byte[]> handler)
      throws IOException {
    sending = signer.new Sealer(PURPOSE);
    receiving = signer.new Sealer(PURPOSE);
    this.handler = handler;
    socket = new DatagramSocket(address);
    socket.setReceiveBufferSize(MOST_QUEUED * MOST_BYTES);
    Daemons.start("datagrams", this::keepReceiving);
  }

  private static InetSocketAddress addressOf(String url) {
    URI parsed = URI.create(url);
    return new InetSocketAddress(parsed.getHost(), parsed.getPort());
  }

  /** Asks the process at a URL. The caller must complete the result if no answer comes. */
  public CompletableFuture<byte[]> ask(String url, byte[] question) {
    long id = lastId.incrementAndGet();
    var answer = new CompletableFuture<byte[]>();
    awaited.put(id, answer);
    var unused = answer.whenComplete((any, failure) -> awaited.remove(id));
    try {
      send(addresses.get(url), QUESTION, id, question);
    } catch (IOException | IllegalArgumentException unreachable) {
      answer.completeExceptionally(unreachable);
    }
    return answer;
  }

  @Override
  public void close() {
    socket.close();
    answering.shutdownNow();
  }

  private void keepReceiving() {
    byte[] buffer = new byte[LARGEST_DATAGRAM];
    while (!socket.isClosed()) {
      try {
        var packet = new DatagramPacket(buffer, buffer.length);
        socket.receive(packet);
        receiving
            .decrypt(Arrays.copyOf(buffer, packet.getLength()))
            .ifPresent(message -> take(message, packet.getSocketAddress()));
      } catch (IOException | OutOfMemoryError e) {
        LOG.debug("A datagram is lost.", e);
      }
    }
  }

  private void take(byte[] message, SocketAddress sender) {
    long id = ByteBuffer.wrap(message).getLong(1);
    byte[] content = Arrays.copyOfRange(message, HEADER_BYTES, message.length);
    if (message[0] == ANSWER) {
      awaited.getOrDefault(id, new CompletableFuture<>()).complete(content);
      return;
    }
    answering.execute(
        () -> {
          try {
            send(sender, ANSWER, id, handler.apply(content));
          } catch (IOException | RuntimeException e) {
            LOG.debug("{} gets no answer.", sender, e);
          }
        });
  }

  private void send(SocketAddress to, byte kind, long id, byte[] content) throws IOException {
    ByteBuffer message = ByteBuffer.allocate(HEADER_BYTES + content.length);
    byte[] sealed = sending.encrypt(message.put(kind).putLong(id).put(content).array());
    socket.send(new DatagramPacket(sealed, sealed.length, to));
  }
}
