package dev.deltaforge.hdfs;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.net.NetUtils;

/**
 * Finds out whether a DataNode is still there, since the NameNode goes on listing the replicas of a
 * lost one for a minute or more. Thread-safe.
 */
final class DataNodeProbe {
  private static final int TIMEOUT_MILLIS = 2_000;
  private static final Duration TRUST = Duration.ofSeconds(5);

  /** To doubt a DataNode costs only a copy, while to ask it again may cost the timeout. */
  private static final Duration DOUBT = Duration.ofSeconds(30);

  private record Answer(boolean isThere, long untilNanos) {}

  private final Hdfs hdfs;
  private final Map<String, Answer> byAddress = new ConcurrentHashMap<>();

  DataNodeProbe(Hdfs hdfs) {
    this.hdfs = hdfs;
  }

  boolean isThere(DatanodeInfo node) {
    String address =
        node.getXferAddr(hdfs.client().getClient().getConf().isConnectToDnViaHostname());
    Answer last = byAddress.get(address);
    if (last == null || System.nanoTime() - last.untilNanos > 0) {
      boolean isThere = accepts(address);
      last = new Answer(isThere, System.nanoTime() + (isThere ? TRUST : DOUBT).toNanos());
      byAddress.put(address, last);
    }
    return last.isThere;
  }

  private boolean accepts(String address) {
    try (Socket socket = NetUtils.getDefaultSocketFactory(hdfs.client().getConf()).createSocket()) {
      socket.connect(NetUtils.createSocketAddr(address), TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
