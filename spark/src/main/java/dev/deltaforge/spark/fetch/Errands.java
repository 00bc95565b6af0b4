package dev.deltaforge.spark.fetch;

import dev.deltaforge.spark.fetch.Errand.Status;
import dev.deltaforge.spark.fetch.Errand.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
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
 * The helper's side of each {@link Errand}. Blocks pass through its disk, so that helping takes no
 * memory from its own tasks. Thread-safe, and no call blocks.
 */
public final class Errands {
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

  Errands(Transport transport, Executor threads, Replicas replicas) {
    this.transport = transport;
    this.threads = threads;
    this.replicas = replicas;
  }

  /** Returns whether {@code block} is part of an errand, and not of any real shuffle. */
  public static boolean handles(BlockId block) {
    return Errand.isStep(block);
  }

  /** Takes the upload of an errand, and starts the errand when it is complete. */
  public StreamCallbackWithID receive(BlockId block) {
    ByteArrayOutputStream order = new ByteArrayOutputStream();
    return new StreamCallbackWithID() {
      @Override
      public String getID() {
        return block.name();
      }

      @Override
      public void onData(String stream, ByteBuffer bytes) throws IOException {
        Channels.newChannel(order).write(bytes);
      }

      @Override
      public void onComplete(String stream) {
        Errand errand = Utils.deserialize(order.toByteArray(), Errand.class.getClassLoader());
        start(((ShuffleBlockId) block).mapId(), errand);
      }

      @Override
      public void onFailure(String stream, Throwable cause) {
        // The asker hears of it too, and nothing has been started.
      }
    };
  }

  /** Returns an errand's status or its result. */
  public ManagedBuffer serve(BlockId block) {
    long ticket = ((ShuffleBlockId) block).mapId();
    Running errand = byTicket.get(ticket);
    if (errand == null) {
      throw new IllegalStateException("The errand of %s has expired.".formatted(block));
    }
    errand.askedNanos = System.nanoTime();
    return block.equals(Step.RESULT.block(ticket))
        ? errand.result.getNow(null).data()
        : new NioManagedBuffer(ByteBuffer.wrap(new byte[] {(byte) statusOf(errand).ordinal()}));
  }

  /** Deletes old results. One that is still being sent is an open file, and so is not harmed. */
  public void expire() {
    byTicket.forEach(
        (ticket, errand) -> {
          if (errand.result.isDone() && System.nanoTime() - errand.askedNanos > KEPT.toNanos()) {
            byTicket.remove(ticket);
            var unused = errand.result.thenAccept(Download::discard);
          }
        });
  }

  private void start(long ticket, Errand errand) {
    Running running = new Running(errand.holder());
    byTicket.put(ticket, running);
    threads.execute(
        () -> {
          try {
            running.result.complete(
                errand.isReplica()
                    ? replicas.keep(errand, transport)
                    : transport.fetch(errand.holder(), errand.block(), transport.newFile()));
          } catch (Exception e) {
            LoggerFactory.getLogger(Errands.class)
                .warn("Cannot fetch {} for another executor: {}", errand.block(), e.toString());
            running.result.completeExceptionally(e);
          }
        });
  }

  private Status statusOf(Running errand) {
    if (errand.result.isDone()) {
      return errand.result.isCompletedExceptionally() ? Status.FAILED : Status.DONE;
    }
    return transport.isReceivingFrom(errand.holder) ? Status.MOVING : Status.SILENT;
  }
}
