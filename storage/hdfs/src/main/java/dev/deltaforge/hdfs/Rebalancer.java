package dev.deltaforge.hdfs;

import static org.apache.hadoop.hdfs.protocol.datatransfer.DataTransferProtoUtil.checkBlockOpStatus;

import java.io.DataOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.Socket;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hadoop.hdfs.client.BlockReportOptions;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocol.datatransfer.Sender;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.BlockOpResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DataTransferProtos.Status;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.NetUtils;

/**
 * Passes once over all blocks, and moves a replica wherever that evens out the DataNodes. HDFS
 * deletes the old replica only once the new one is there. It runs on the launcher's HDFS, and so
 * may use no other module.
 */
public final class Rebalancer {
  /** No replica moves between DataNodes whose fills differ by a smaller share. */
  private static final double TOLERANCE = 0.1;

  private static final int TIMEOUT_MILLIS = 120_000;
  private static final int MOVES_AT_ONCE = 64;

  private final DistributedFileSystem hdfs;
  private final Map<DatanodeInfo, Long> bytesOn = new HashMap<>();
  private final Semaphore turns = new Semaphore(MOVES_AT_ONCE);
  private final AtomicLong moved = new AtomicLong();
  private final AtomicLong failed = new AtomicLong();

  Rebalancer(DistributedFileSystem hdfs) {
    this.hdfs = hdfs;
  }

  public static void main(String[] unused) throws IOException {
    var hdfs = (DistributedFileSystem) FileSystem.get(new HdfsConfiguration());
    System.exit(new Rebalancer(hdfs).run() ? 0 : 1);
  }

  /** Returns whether most moves worked. Clean-up may delete a block meanwhile. */
  boolean run() throws IOException {
    for (DatanodeInfo node : hdfs.getDataNodeStats(DatanodeReportType.LIVE)) {
      if (node.isInService()) {
        bytesOn.put(node, 0L);
        askForBlockReport(node);
      }
    }
    // The DataNodes' own counts are up to ten minutes old.
    forEachBlock(new Path("/"), block -> holdersOf(block).forEach(it -> add(it, block, 1)));
    forEachBlock(new Path("/"), this::balance);
    turns.acquireUninterruptibly(MOVES_AT_ONCE);
    System.out.printf("Replicas moved: %d. Failed moves: %d.%n", moved.get(), failed.get());
    return failed.get() <= moved.get();
  }

  /** After a failover, HDFS deletes no surplus replica until then, which can take six hours. */
  private void askForBlockReport(DatanodeInfo node) throws IOException {
    var dataNode =
        DFSUtilClient.createClientDatanodeProtocolProxy(node, hdfs.getConf(), TIMEOUT_MILLIS, true);
    try {
      dataNode.triggerBlockReport(new BlockReportOptions.Factory().build());
    } finally {
      RPC.stopProxy(dataNode);
    }
  }

  private void balance(LocatedBlock block) {
    List<DatanodeInfo> holders = holdersOf(block).toList();
    for (DatanodeInfo from : holders.stream().sorted(byFill().reversed()).toList()) {
      List<String> otherZones =
          holders.stream()
              .filter(it -> !it.equals(from))
              .map(DatanodeInfo::getNetworkLocation)
              .toList();
      Optional<DatanodeInfo> emptier =
          bytesOn.keySet().stream()
              .filter(it -> !holders.contains(it))
              .filter(
                  it ->
                      it.getNetworkLocation().equals(from.getNetworkLocation())
                          || !otherZones.contains(it.getNetworkLocation()))
              .min(byFill())
              .filter(to -> fill(to, block.getBlockSize()) < (1 - TOLERANCE) * fill(from, 0));
      if (emptier.isPresent()) {
        add(from, block, -1);
        add(emptier.get(), block, 1);
        turns.acquireUninterruptibly();
        new Thread(() -> move(block, from, emptier.get())).start();
        return;
      }
    }
  }

  private void move(LocatedBlock block, DatanodeInfo from, DatanodeInfo to) {
    try (Socket socket = new Socket()) {
      socket.connect(NetUtils.createSocketAddr(to.getXferAddr(true)), TIMEOUT_MILLIS);
      socket.setSoTimeout(TIMEOUT_MILLIS);
      new Sender(new DataOutputStream(socket.getOutputStream()))
          .replaceBlock(
              block.getBlock(),
              StorageType.DEFAULT,
              block.getBlockToken(),
              from.getDatanodeUuid(),
              from,
              null);
      BlockOpResponseProto reply;
      do {
        reply = BlockOpResponseProto.parseDelimitedFrom(socket.getInputStream());
      } while (reply != null && reply.getStatus() == Status.IN_PROGRESS);
      if (reply == null) {
        throw new IOException("the DataNode hung up");
      }
      checkBlockOpStatus(reply, "");
      moved.incrementAndGet();
    } catch (IOException e) {
      failed.incrementAndGet();
      System.out.printf("%s stays on %s: %s%n", block.getBlock(), from.getHostName(), e);
    } finally {
      turns.release();
    }
  }

  private void forEachBlock(Path folder, Consumer<LocatedBlock> action) throws IOException {
    try {
      for (var children = hdfs.listLocatedStatus(folder); children.hasNext(); ) {
        var child = children.next();
        if (child.isDirectory()) {
          forEachBlock(child.getPath(), action);
        } else if (child instanceof HdfsLocatedFileStatus file
            && !file.getLocatedBlocks().isUnderConstruction()) {
          file.getLocatedBlocks().getLocatedBlocks().forEach(action);
        }
      }
    } catch (FileNotFoundException cleanedUp) {
      // Its blocks are gone too.
    }
  }

  /** Leaves out those that are being retired. */
  private Stream<DatanodeInfo> holdersOf(LocatedBlock block) {
    return Stream.<DatanodeInfo>of(block.getLocations()).filter(bytesOn::containsKey);
  }

  private void add(DatanodeInfo node, LocatedBlock block, int replicas) {
    bytesOn.merge(node, replicas * block.getBlockSize(), Long::sum);
  }

  private Comparator<DatanodeInfo> byFill() {
    return Comparator.comparingDouble(node -> fill(node, 0));
  }

  private double fill(DatanodeInfo node, long moreBytes) {
    return (double) (bytesOn.get(node) + moreBytes) / Math.max(1, node.getCapacity());
  }
}
