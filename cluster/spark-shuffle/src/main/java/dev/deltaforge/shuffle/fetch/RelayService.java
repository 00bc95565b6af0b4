package dev.deltaforge.shuffle.fetch;

import dev.deltaforge.shuffle.fetch.RelayRequest.Status;
import dev.deltaforge.shuffle.fetch.RelayRequest.Step;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.util.Utils;
import org.slf4j.LoggerFactory;

/**
 * The relay's side of each {@link RelayRequest}. Blocks pass through its disk, so that relaying
 * takes no memory from its own tasks. Thread-safe, and no call blocks.
 */
public final class RelayService {
  /** A result is deleted when nobody has asked about it for this long. */
  private static final Duration KEPT = Duration.ofMinutes(1);

  private final Transport transport;
  private final Executor threads;
  private final Replicas replicas;
  private final Map<Long, Running> byTicket = new ConcurrentHashMap<>();

  private static final class Running {
    final Peer holder;
    final CompletableFuture<Download> result = new CompletableFuture<>();
    volatile long askedNanos = System.nanoTime();

    Running(Peer holder) {
      this.holder = holder;
    }
  }

  RelayService(Transport transport, Executor threads, Replicas replicas) {
    this.transport = transport;
    this.threads = threads;
    this.replicas = replicas;
  }

  /** Returns whether {@code block} is part of a request, and not of any real shuffle. */
  public static boolean handles(BlockId block) {
    return RelayRequest.isStep(block);
  }

  /** Takes the upload of a request, and starts the request when it is complete. */
  public StreamCallbackWithID receive(BlockId block) {
    return new UploadBuffer(
        block,
        order ->
            start(
                ((ShuffleBlockId) block).mapId(),
                Utils.deserialize(order, RelayRequest.class.getClassLoader())));
  }

  /** Returns a request's status or its result. */
  public ManagedBuffer serve(BlockId block) {
    long ticket = ((ShuffleBlockId) block).mapId();
    Running request = byTicket.get(ticket);
    if (request == null) {
      throw new IllegalStateException("The request of %s has expired.".formatted(block));
    }
    request.askedNanos = System.nanoTime();
    return block.equals(Step.RESULT.block(ticket))
        ? request.result.getNow(null).data()
        : new NioManagedBuffer(ByteBuffer.wrap(new byte[] {(byte) statusOf(request).ordinal()}));
  }

  /** Deletes old results. One that is still being sent is an open file, and so is not harmed. */
  public void expire() {
    byTicket.forEach(
        (ticket, request) -> {
          if (request.result.isDone() && System.nanoTime() - request.askedNanos > KEPT.toNanos()) {
            byTicket.remove(ticket);
            var unused = request.result.thenAccept(Download::discard);
          }
        });
  }

  private void start(long ticket, RelayRequest request) {
    Running running = new Running(request.holder());
    byTicket.put(ticket, running);
    threads.execute(
        () -> {
          try {
            running.result.complete(
                request.isReplica()
                    ? replicas.keep(request, transport)
                    : transport.fetch(request.holder(), request.block(), transport.newFile()));
          } catch (Exception e) {
            LoggerFactory.getLogger(RelayService.class)
                .warn("Cannot fetch {} for another executor: {}", request.block(), e.toString());
            running.result.completeExceptionally(e);
          }
        });
  }

  private Status statusOf(Running request) {
    if (request.result.isDone()) {
      return request.result.isCompletedExceptionally() ? Status.FAILED : Status.DONE;
    }
    return transport.isReceivingFrom(request.holder) ? Status.MOVING : Status.SILENT;
  }
}
