package dev.deltaforge.shuffle.fetch;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.reflect.Field;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.client.TransportClientBootstrap;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.slf4j.LoggerFactory;

/**
 * The connections over which this executor fetches. One is alive for as long as bytes come, however
 * slowly; Spark alone counts only whole messages, and so ends a long fetch as idle. Thread-safe.
 */
final class Links implements TransportClientBootstrap {
  private static final Duration RECENTLY = Duration.ofSeconds(1);

  private final Set<Link> links = ConcurrentHashMap.newKeySet();

  /** Spark has no setting for this. With one whose insides differ, its own timeout holds. */
  @SuppressWarnings("unchecked")
  void install() {
    try {
      Field factory = BlockStoreClient.class.getDeclaredField("clientFactory");
      Field bootstraps = TransportClientFactory.class.getDeclaredField("clientBootstraps");
      factory.setAccessible(true);
      bootstraps.setAccessible(true);
      Object clients = factory.get(SparkEnv.get().blockManager().blockTransferService());
      ((List<TransportClientBootstrap>) bootstraps.get(clients)).add(this);
    } catch (ReflectiveOperationException e) {
      LoggerFactory.getLogger(Links.class).warn("A broken link will take longer to find", e);
    }
  }

  @Override
  public void doBootstrap(TransportClient client, Channel channel) {
    Link link = new Link(client);
    channel.pipeline().addFirst(link);
    links.add(link);
  }

  /** Notes that this process has listened for so long, and ends the links that owe too long. */
  void listened(Duration time, Duration timeout) {
    links.removeIf(link -> !link.client.isActive());
    for (Link link : links) {
      if (!link.client.getHandler().hasOutstandingRequests()) {
        link.silentMillis.set(0);
      } else if (link.silentMillis.addAndGet(time.toMillis()) > timeout.toMillis()) {
        LoggerFactory.getLogger(Links.class)
            .warn("Nothing has come from {} for {}", link.client.getSocketAddress(), timeout);
        link.client.close();
      }
    }
  }

  /** Returns whether a byte has come from that address in the last second. */
  boolean isReceivingFrom(SocketAddress peer) {
    long now = System.nanoTime();
    return links.stream()
        .anyMatch(
            link ->
                now - link.heardNanos < RECENTLY.toNanos()
                    && peer.equals(link.client.getSocketAddress()));
  }

  private static final class Link extends ChannelInboundHandlerAdapter {
    final TransportClient client;
    final AtomicLong silentMillis = new AtomicLong();
    volatile long heardNanos = System.nanoTime();

    Link(TransportClient client) {
      this.client = client;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      silentMillis.set(0);
      heardNanos = System.nanoTime();
      client.getHandler().updateTimeOfLastRequest();
      context.fireChannelRead(bytes);
    }
  }
}
