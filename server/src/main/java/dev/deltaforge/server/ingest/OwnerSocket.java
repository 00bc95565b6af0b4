package dev.deltaforge.server.ingest;

import dev.deltaforge.server.peer.Datagrams;
import dev.deltaforge.server.peer.Peers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UDP socket by which a process asks for fingerprints, and answers as their owner. A server
 * opens it only for its first question. Thread-safe.
 */
final class OwnerSocket implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OwnerSocket.class);

  private final Peers peers;
  private final String host;
  private Datagrams datagrams;

  OwnerSocket(Peers peers, String host) {
    this.peers = peers;
    this.host = host;
  }

  /** Answers on a port. This must come before any question. */
  synchronized void listen(int port, UnaryOperator<byte[]> handler) {
    try {
      datagrams = peers.datagrams(new InetSocketAddress(host, port), handler);
    } catch (IOException e) {
      LOG.warn("Cannot listen on UDP port {}, so some unchanged records will be written.", port, e);
    }
  }

  CompletableFuture<byte[]> ask(String url, byte[] question) {
    try {
      return opened().ask(url, question);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public synchronized void close() {
    if (datagrams != null) {
      datagrams.close();
    }
  }

  private synchronized Datagrams opened() throws IOException {
    if (datagrams == null) {
      datagrams = peers.datagrams(new InetSocketAddress(host, 0), any -> new byte[0]);
    }
    return datagrams;
  }
}
