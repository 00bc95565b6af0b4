package dev.deltaforge.hdfs;

import dev.deltaforge.errors.Usage;
import java.io.IOException;
import org.apache.hadoop.ha.protocolPB.HAServiceProtocolPB;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.ipc.ProtocolTranslator;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RpcClientUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Refuses to use a store's logs through an HDFS Router. A Router fails over by itself, unseen by
 * {@link CountedFailovers}, so a barrier on the active NameNode would confirm what a deposed one
 * had answered. Batches and exports may still lie behind a Router.
 */
final class RouterCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RouterCheck.class);

  private volatile boolean hasPassed;

  /**
   * Every NameNode serves the protocol for high availability on its clients' port. No Router does.
   */
  void requireNameNode(DistributedFileSystem client) {
    if (hasPassed) {
      return;
    }
    Object server = client.getClient().getNamenode();
    try {
      hasPassed =
          RpcClientUtil.isMethodSupported(
              server instanceof ProtocolTranslator plain
                  ? plain.getUnderlyingProxyObject()
                  : server,
              HAServiceProtocolPB.class,
              RPC.RpcKind.RPC_PROTOCOL_BUFFER,
              RPC.getProtocolVersion(HAServiceProtocolPB.class),
              "getServiceStatus");
    } catch (IOException e) {
      // This call cannot fail over, and so is made again for the next entry.
      LOG.debug("HDFS did not say which protocols it serves.", e);
      return;
    }
    Usage.require(
        hasPassed,
        """
          %s is an HDFS Router or another proxy, which hides failovers, so a store there could \
          lose an accepted batch. Nothing was changed. Name the store by the name service that holds \
          it, which `hdfs dfsrouteradmin -ls` shows."""
            .formatted(client.getUri()));
  }
}
