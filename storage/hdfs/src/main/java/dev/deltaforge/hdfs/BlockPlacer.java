package dev.deltaforge.hdfs;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.Client;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.ipc.RpcInvocationHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps new blocks away from slow DataNodes, but never at the cost of a replica or of a zone.
 * Hadoop's streams let a writer neither see nor shun DataNodes, so this stands between them and the
 * NameNode, and adds to the exclusions of each request for a block. It also notes where each file
 * went, so that its writer need not ask. Thread-safe.
 */
final class BlockPlacer implements RpcInvocationHandler {
  /** At the level {@code debug}, it has a line for each call to the NameNode. */
  private static final Logger LOG = LoggerFactory.getLogger(BlockPlacer.class);

  private static final int MOST_AVOIDED = 24;
  private static final int MOST_RIVALS = 2;
  private static final Duration ROOM_KNOWN_FOR = Duration.ofSeconds(30);
  private static final Set<String> OF_A_WRITER = Set.of("addBlock", "fsync", "complete");

  // The places of the arguments of ClientProtocol.addBlock.
  private static final int PATH = 0;
  private static final int CLIENT = 1;
  private static final int EXCLUDED = 3;
  private static final int PREVIOUS = 2;
  private static final int FILE_ID = 4;

  // And of ClientProtocol.complete.
  private static final int LAST = 2;
  private static final int COMPLETED_ID = 3;

  /** The DataNodes of a file's latest block. */
  static final class Pipeline {
    /** Those of the attempts that this file's is meant to overtake. */
    private volatile List<Pipeline> rivals = List.of();

    private volatile List<DatanodeInfo> nodes = List.of();

    /** Leaves the choice to the NameNode alone. */
    private volatile boolean avoidsNone;

    /** Null, unless the latest block is the first too. */
    private volatile ExtendedBlock onlyBlock;

    /** Null until the DataNodes have acknowledged the file's end. */
    private volatile End end;

    List<DatanodeInfo> nodes() {
      return nodes;
    }

    /** Returns whether its writer waits for the NameNode, as that of any other pipeline would. */
    boolean awaitsNameNode() {
      return nodes.isEmpty() || end != null;
    }

    Optional<End> end() {
      return Optional.ofNullable(end);
    }

    /** A pipeline that loses a DataNode goes on under a new stamp. */
    private void endWith(ExtendedBlock last, long fileId) {
      boolean isIntact =
          last != null
              && last.equals(onlyBlock)
              && last.getGenerationStamp() == onlyBlock.getGenerationStamp();
      end = new End(fileId, isIntact ? nodes : List.of());
    }

    void keepOff(List<Pipeline> stalled) {
      rivals = List.copyOf(stalled);
      // Many are away, as with a zone. To exclude more would drive the NameNode to the silent ones.
      avoidsNone = stalled.size() > MOST_RIVALS;
    }
  }

  /**
   * What a writer knows of its file without asking.
   *
   * @param holders DataNodes that have each acknowledged all of it. There may be others
   */
  record End(long fileId, List<DatanodeInfo> holders) {}

  /** How many DataNodes the cluster can do without, as the last short pipeline has shown. */
  private record Room(int nodes, long untilNanos) {}

  private final ClientProtocol nameNode;
  private final SlowDataNodes slow;
  private final int replicas;

  /** The most zones that a pipeline has crossed, up to one for each replica that a file needs. */
  private final AtomicInteger zonesWanted;

  private final Map<String, Pipeline> byPath = new ConcurrentHashMap<>();
  private volatile Room room = new Room(MOST_AVOIDED, System.nanoTime());

  private BlockPlacer(Hdfs hdfs, SlowDataNodes slow) {
    this.slow = slow;
    nameNode = hdfs.client().getClient().getNamenode();
    replicas = SyncedFile.replicasNeeded(hdfs);
    zonesWanted = new AtomicInteger(SyncedFile.zonesNeeded(hdfs));
  }

  static BlockPlacer installIn(Hdfs hdfs, SlowDataNodes slow) {
    var placer = new BlockPlacer(hdfs, slow);
    try {
      Field field = DFSClient.class.getDeclaredField("namenode");
      field.setAccessible(true);
      field.set(
          hdfs.client().getClient(),
          Proxy.newProxyInstance(
              ClientProtocol.class.getClassLoader(),
              new Class<?>[] {ClientProtocol.class},
              placer));
    } catch (ReflectiveOperationException e) {
      LOG.warn("With this release of Hadoop, writes cannot keep away from slow DataNodes.", e);
    }
    return placer;
  }

  /** Places the blocks of the file at this absolute path, until {@link #forget}. */
  void watch(String path, Pipeline pipeline) {
    byPath.put(path, pipeline);
  }

  void forget(String path, Pipeline pipeline) {
    byPath.remove(path, pipeline);
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    Pipeline pipeline = OF_A_WRITER.contains(method.getName()) ? byPath.get(arguments[PATH]) : null;
    if (pipeline == null) {
      return call(method, arguments);
    } else if (method.getName().equals("fsync")) {
      // A block's first flush has it journalled, which addBlock has done already.
      return null;
    } else if (method.getName().equals("complete")) {
      pipeline.endWith((ExtendedBlock) arguments[LAST], (Long) arguments[COMPLETED_ID]);
      return call(method, arguments);
    }
    LocatedBlock block =
        addBlock(method, arguments, pipeline.avoidsNone ? List.of() : toAvoid(pipeline));
    pipeline.onlyBlock = arguments[PREVIOUS] == null ? new ExtendedBlock(block.getBlock()) : null;
    zonesWanted.accumulateAndGet(Math.min(replicas, zonesOf(block)), Math::max);
    pipeline.nodes = List.of(block.getLocations());
    return block;
  }

  @Override
  public Client.ConnectionId getConnectionId() {
    return RPC.getConnectionIdForProxy(nameNode);
  }

  @Override
  public void close() {
    RPC.stopProxy(nameNode);
  }

  private LocatedBlock addBlock(Method method, Object[] arguments, List<DatanodeInfo> suspects)
      throws Throwable {
    DatanodeInfo[] failed = (DatanodeInfo[]) arguments[EXCLUDED];
    for (int count = Math.min(suspects.size(), room()); count > 0; ) {
      Object[] avoiding = arguments.clone();
      avoiding[EXCLUDED] =
          Stream.concat(
                  Stream.ofNullable(failed).flatMap(Stream::of), suspects.stream().limit(count))
              .toArray(DatanodeInfo[]::new);
      int lacking = replicas;
      try {
        LocatedBlock block = (LocatedBlock) call(method, avoiding);
        lacking = lackOf(block);
        if (lacking <= 0) {
          return block;
        }
        nameNode.abandonBlock(
            block.getBlock(),
            (Long) arguments[FILE_ID],
            (String) arguments[PATH],
            (String) arguments[CLIENT]);
      } catch (RemoteException e) {
        // A NameNode that finds no DataNode at all has no more exact class to say so with.
        if (!e.getClassName().equals(IOException.class.getName())) {
          throw e;
        }
      }
      count = Math.max(0, count - lacking);
      room = new Room(count, System.nanoTime() + ROOM_KNOWN_FOR.toNanos());
    }
    return (LocatedBlock) call(method, arguments);
  }

  private int room() {
    Room known = room;
    return known.untilNanos - System.nanoTime() > 0 ? known.nodes : MOST_AVOIDED;
  }

  private int lackOf(LocatedBlock block) {
    return Math.max(replicas - block.getLocations().length, zonesWanted.get() - zonesOf(block));
  }

  private static int zonesOf(LocatedBlock block) {
    return (int)
        Stream.<DatanodeInfo>of(block.getLocations())
            .map(DatanodeInfo::getNetworkLocation)
            .distinct()
            .count();
  }

  /** Returns the likeliest culprits first. Equals are shuffled, since only some may be avoided. */
  private List<DatanodeInfo> toAvoid(Pipeline pipeline) {
    Map<DatanodeInfo, Integer> strikes = slow.avoided();
    pipeline.rivals.forEach(it -> it.nodes.forEach(node -> strikes.merge(node, 1, Integer::sum)));
    List<DatanodeInfo> suspects = new ArrayList<>(strikes.keySet());
    Collections.shuffle(suspects);
    suspects.sort(Comparator.comparing(strikes::get).reversed());
    return suspects;
  }

  private Object call(Method method, Object[] arguments) throws Throwable {
    long start = System.nanoTime();
    try {
      return method.invoke(nameNode, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    } finally {
      if (LOG.isDebugEnabled()) {
        long micros = (System.nanoTime() - start) / 1000;
        LOG.debug("{} {} {} us", method.getName(), arguments == null ? "" : arguments[0], micros);
      }
    }
  }
}
