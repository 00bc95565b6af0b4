package dev.deltaforge.hdfs;

import java.net.InetSocketAddress;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.DatanodeID;

/** The DataNodes that a write asks for, in order. {@link Pipelines} guards its state. */
final class Pipeline {
  /** Empty until the NameNode has chosen them. */
  volatile List<InetSocketAddress> nodes;

  /** Whether it is one of those that lead to the readers of uploads. */
  final boolean isToReaders;

  boolean isBusy;
  long bytes;

  /** Whether a write on it has ended. */
  boolean isWarm;

  /** How often the readers were named anew during its last write, which never ends if it failed. */
  int renewalsMissed;

  Pipeline(List<InetSocketAddress> nodes, boolean isToReaders) {
    this.isToReaders = isToReaders;
    this.nodes = nodes;
  }

  /** Names a DataNode as Hadoop's client does, which would otherwise warn at every write. */
  static InetSocketAddress addressOf(DatanodeID node) {
    return InetSocketAddress.createUnresolved(node.getHostName(), node.getXferPort());
  }
}
