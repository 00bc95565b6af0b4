package dev.deltaforge.hdfs;

import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.BlockReader;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.client.impl.BlockReaderFactory;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.InvalidEncryptionKeyException;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.slf4j.LoggerFactory;

/** Reads one chosen replica of a block, which Hadoop's streams do not let their callers do. */
record ReplicaReader(Hdfs hdfs) {
  /** Returns so many bytes from a position within the block, having verified their checksums. */
  byte[] read(String path, LocatedBlock block, DatanodeInfo holder, long position, int length)
      throws IOException {
    DFSClient client = hdfs.client().getClient();
    String address = holder.getXferAddr(client.getConf().isConnectToDnViaHostname());
    try (BlockReader reader =
        new BlockReaderFactory(client.getConf())
            .setConfiguration(hdfs.client().getConf())
            .setClientName(client.getClientName())
            .setClientCacheContext(client.getClientContext())
            .setUserGroupInformation(UserGroupInformation.getCurrentUser())
            .setCachingStrategy(client.getDefaultReadCachingStrategy())
            .setRemotePeerFactory(client)
            .setAllowShortCircuitLocalReads(true)
            .setVerifyChecksum(true)
            .setDatanodeInfo(holder)
            .setInetSocketAddress(NetUtils.createSocketAddr(address))
            .setStorageType(StorageType.DEFAULT)
            .setFileName(path)
            .setBlock(block.getBlock())
            .setBlockToken(block.getBlockToken())
            .setStartOffset(position)
            .setLength(length)
            .build()) {
      byte[] bytes = new byte[length];
      reader.readFully(bytes, 0, length);
      return bytes;
    } catch (InvalidEncryptionKeyException expired) {
      client.clearDataEncryptionKey();
      throw expired;
    }
  }

  /** Has the NameNode replace these replicas. Another one must have just been read. */
  void reportCorrupt(LocatedBlock block, List<DatanodeInfo> holders) {
    if (holders.isEmpty()) {
      return;
    }
    var corrupt = new LocatedBlock(block.getBlock(), holders.toArray(DatanodeInfo[]::new));
    try {
      hdfs.client().getClient().reportBadBlocks(new LocatedBlock[] {corrupt});
    } catch (IOException e) {
      LoggerFactory.getLogger(ReplicaReader.class)
          .warn(
              "Cannot report that {} is corrupt on {}: {}",
              block.getBlock(),
              holders,
              e.toString());
    }
  }
}
