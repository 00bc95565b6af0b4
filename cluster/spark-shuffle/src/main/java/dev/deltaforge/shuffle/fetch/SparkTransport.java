package dev.deltaforge.shuffle.fetch;

import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.DownloadFile;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.SimpleDownloadFile;
import org.apache.spark.network.util.TransportConf;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.StorageLevel;
import scala.Option;
import scala.jdk.javaapi.FutureConverters;
import scala.reflect.ClassTag;

/** Moves blocks with Spark's block transfer service. Thread-safe. */
final class SparkTransport implements Transport {
  private final BlockManager blocks;
  private final Links links;
  private final Map<Peer, Connector> connectors = new ConcurrentHashMap<>();

  SparkTransport(BlockManager blocks, Links links) {
    this.blocks = blocks;
    this.links = links;
  }

  @Override
  public Download fetch(Peer from, BlockId block, File into) throws IOException {
    if (from.executor().equals(blocks.executorId())) {
      return new Download(blocks.getLocalBlockData(block), null);
    }
    try {
      return call(from, () -> startFetch(from, block, into));
    } catch (IOException e) {
      new Download(null, into).discard();
      throw e;
    }
  }

  @Override
  public void upload(Peer to, BlockId block, byte[] bytes) throws IOException {
    call(to, () -> startUpload(to, block, new NioManagedBuffer(ByteBuffer.wrap(bytes))));
  }

  @Override
  public boolean isReceivingFrom(Peer peer) {
    return links.isReceivingFrom(new InetSocketAddress(peer.host(), peer.port()));
  }

  @Override
  public File newFile() {
    return blocks.diskBlockManager().createTempLocalBlock()._2();
  }

  private CompletableFuture<Download> startFetch(Peer from, BlockId block, File into) {
    Receiver receiver = new Receiver(into, new CompletableFuture<>());
    String[] names = {block.name()};
    blocks
        .blockTransferService()
        .fetchBlocks(
            from.host(),
            from.port(),
            from.executor(),
            names,
            receiver,
            into == null ? null : receiver);
    return receiver.result();
  }

  private CompletableFuture<?> startUpload(Peer to, BlockId block, ManagedBuffer data) {
    return FutureConverters.asJava(
            blocks
                .blockTransferService()
                .uploadBlock(
                    to.host(),
                    to.port(),
                    to.executor(),
                    block,
                    data,
                    StorageLevel.DISK_ONLY(),
                    ClassTag.Any(),
                    Option.empty(),
                    false))
        .toCompletableFuture();
  }

  private <T> T call(Peer peer, Supplier<CompletableFuture<T>> start) throws IOException {
    try {
      return connectors.computeIfAbsent(peer, first -> new Connector()).connect(start).join();
    } catch (CompletionException e) {
      throw new IOException("%s: %s".formatted(peer, e.getCause()), e.getCause());
    }
  }

  /**
   * Lets all calls that wait for one connection fail together. Spark would have each of them try to
   * connect in turn, so that thirty calls over a missing link took thirty timeouts.
   */
  private static final class Connector {
    private volatile CompletableFuture<?> lastFailure;

    <T> CompletableFuture<T> connect(Supplier<CompletableFuture<T>> connectAndStart) {
      CompletableFuture<?> before = lastFailure;
      synchronized (this) {
        if (lastFailure != before) {
          return lastFailure.thenApply(never -> null);
        }
        CompletableFuture<T> call;
        try {
          call = connectAndStart.get();
        } catch (Exception e) {
          // Scala throws checked exceptions without declaring them.
          call = CompletableFuture.failedFuture(e);
        }
        if (call.isCompletedExceptionally()) {
          lastFailure = call;
        }
        return call;
      }
    }
  }

  private record Receiver(File into, CompletableFuture<Download> result)
      implements BlockFetchingListener, DownloadFileManager {
    @Override
    public void onBlockFetchSuccess(String block, ManagedBuffer data) {
      try {
        result.complete(new Download(into == null ? copy(data) : data, into));
      } catch (IOException e) {
        result.completeExceptionally(e);
      }
    }

    @Override
    public void onBlockFetchFailure(String block, Throwable failure) {
      result.completeExceptionally(failure);
    }

    @Override
    public DownloadFile createTempFile(TransportConf conf) {
      return new SimpleDownloadFile(into, conf);
    }

    @Override
    public boolean registerTempFileToClean(DownloadFile file) {
      return true;
    }

    /** Netty takes its buffer back when the listener returns. */
    private static ManagedBuffer copy(ManagedBuffer data) throws IOException {
      byte[] bytes = new byte[Math.toIntExact(data.size())];
      data.createInputStream().readNBytes(bytes, 0, bytes.length);
      return new NioManagedBuffer(ByteBuffer.wrap(bytes));
    }
  }
}
