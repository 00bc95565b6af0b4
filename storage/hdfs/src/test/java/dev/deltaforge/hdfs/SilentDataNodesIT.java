package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.Channel;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.datanode.DataNodeTestUtils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * DataNodes that the NameNode takes for healthy do not answer this client, as across a missing
 * link. The client's own deadlines are so long here that only a hedge can end a call.
 */
@Timeout(value = 120, threadMode = ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(OrderAnnotation.class)
@Tag("ordered")
class SilentDataNodesIT {
  private static final int MIB = 1 << 20;
  private static MiniHdfs hdfs;

  private final CompletableFuture<Void> thaw = new CompletableFuture<>();
  private FolderStorage storage;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    hdfs = new MiniHdfs(folder, 5);
  }

  @AfterAll
  static void stop() {
    hdfs.close();
  }

  @BeforeEach
  void connect() {
    hdfs.client.set("deltaforge.hdfs.hedge-read-after", "250ms");
    hdfs.client.set("deltaforge.hdfs.hedge-write-after", "1500ms");
    hdfs.client.set("dfs.client.socket-timeout", "600000");
    hdfs.client.set("dfs.datanode.socket.write.timeout", "600000");
    hdfs.client.set("deltaforge.hdfs.lost-after", "10m");
    hdfs.client.set("deltaforge.hdfs.replicas-within", "1m");
    hdfs.client.setInt("dfs.blocksize", 3 * MIB);
    hdfs.client.unset("dfs.client.read.prefetch.size");
    storage = hdfs.connect("store");
    storage.makeRoot();
    storage.makeFolder("input");
    storage.makeFolder("state");
  }

  @AfterEach
  void repair() {
    thaw.complete(null);
    DataNodeFaultInjector.set(new DataNodeFaultInjector());
    silenceHeartbeats(false);
    storage.delete(List.of("input", "state"));
    storage.close();
  }

  /**
   * If each newly opened file forgot them, the two would be asked some 60 times. They stay down.
   */
  @Test
  @Order(Integer.MAX_VALUE)
  void readGetsPastTwoSilentReplicasAndOtherReadersThenAskThemLast() throws IOException {
    byte[] bytes = write("input/file", 10);
    var holders = blocksOf("input/file").get(0).getLocations();

    try (ServerSocketChannel first = silence(holders[0].getXferAddr());
        ServerSocketChannel second = silence(holders[1].getXferAddr())) {
      for (int reader = 0; reader < 60; reader++) {
        assertThat(read("input/file", bytes.length)).isEqualTo(bytes);
      }
      assertThat(callersOf(first) + callersOf(second)).isBetween(2, 20);
    }
  }

  @Test
  void readerThatReachesNoHolderFailsWithoutWaitingForThemToCountAsLost() {
    write("state/file", 10);
    reconnectWith("dfs.client.socket-timeout", "500");
    freezeReads();

    assertThatThrownBy(() -> read("state/file", 10))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasRootCauseInstanceOf(BlockMissingException.class);
  }

  /** Each read ends just after its hedge has begun, and must count with its whole time. */
  @Test
  void readsAreHedgedLaterWhileEveryDataNodeIsSlow() throws IOException {
    Duration least = Duration.ofMillis(500);
    write("input/file", 10);
    reconnectWith("deltaforge.hdfs.hedge-read-after", least.toMillis() + "ms");
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void throwTooManyOpenFiles() {
            thaw.copy().completeOnTimeout(null, least.toMillis(), TimeUnit.MILLISECONDS).join();
          }
        });
    Hdfs client = Hdfs.connect(storage.location(), hdfs.client);
    try (var unused = client.client()) {
      var reads =
          new HedgedReads(
              client, work -> new Thread(work).start(), new SlowDataNodes(System::nanoTime));
      for (int read = 0; read < 4; read++) {
        reads.read("input/file", blocksOf("input/file").get(0), 0, 10);
      }
      assertThat(reads.hedgeDelay(10)).isEqualTo(least.multipliedBy(4));
    }
  }

  @Test
  void interruptEndsAReadThatNobodyAnswers() {
    write("state/file", 10);
    CompletableFuture<Void> asked = freezeReads();
    FutureTask<byte[]> read = new FutureTask<>(() -> read("state/file", 10));
    Thread reader = new Thread(read);
    reader.start();

    asked.join();
    reader.interrupt();

    assertThatThrownBy(read::get).hasCauseInstanceOf(DeltaForgeException.class);
  }

  /** The second speculative attempt copies from the first, which has a name of its own. */
  @Test
  void largeWriteOutlivesPipelinesThatHangInItsMiddleAndAtItsEnd() {
    byte[] bytes = randomBytes(19 * MIB + 5);
    AtomicBoolean freezeNext = new AtomicBoolean();
    AtomicInteger frozen = new AtomicInteger();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            if (freezeNext.getAndSet(false)) {
              frozen.incrementAndGet();
              thaw.join();
            }
          }
        });

    try (NewFile file = storage.create("input/file")) {
      file.write(bytes, 0, 9 * MIB);
      freezeNext.set(true);
      file.write(bytes, 9 * MIB, bytes.length - 9 * MIB);
      freezeNext.set(true);
      file.finish();
    }

    assertThat(frozen).hasValue(2);
    assertThat(read("input/file", bytes.length)).isEqualTo(bytes);
    thaw.complete(null);
    assertThat(read("input/file", bytes.length)).isEqualTo(bytes);
  }

  /** Three in five pipelines would cross it, if each write had to find that out for itself. */
  @Test
  void writesKeepAwayFromADataNodeWhoseDiskStallsAndStillGetThreeReplicas() throws IOException {
    // The threads of a DataNode's pipelines are in a group of its own.
    AtomicReference<ThreadGroup> victim = new AtomicReference<>();
    Set<Thread> stalled = ConcurrentHashMap.newKeySet();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delayWriteToDisk() {
            Thread receiver = Thread.currentThread();
            victim.compareAndSet(null, receiver.getThreadGroup());
            if (receiver.getThreadGroup().equals(victim.get())) {
              stalled.add(receiver);
              thaw.join();
            }
          }
        });

    for (int file = 0; file < 60; file++) {
      write("state/" + file, 10);
    }

    assertThat(stalled).hasSizeBetween(1, 20);
    for (int file = 0; file < 60; file++) {
      while (blocksOf("state/" + file).get(0).getLocations().length < 3) {
        Hdfs.pause(20);
      }
    }
  }

  /** With no timeout, pieces have speculative attempts, and any attempt may win. */
  @Test
  void losersOfCloseRacesNeitherHarmTheFileNorStayBehind() throws Exception {
    for (int size : List.of(0, 1, 4 * MIB, 4 * MIB + 1, 6 * MIB, 9 * MIB, 13 * MIB + 511)) {
      reconnectWith("deltaforge.hdfs.hedge-write-after", "1ms");
      storage.makeFolder("input/" + size);
      String path = "input/" + size + "/file";

      byte[] bytes = write(path, size);

      assertThat(blocksOf(path)).allMatch(block -> block.getLocations().length >= 3);
      while (storage.list("input/" + size).size() > 1) {
        Thread.sleep(20);
      }
      assertThat(storage.size(path)).hasValue(size);
      assertThat(read(path, size)).isEqualTo(bytes);
    }
  }

  @Test
  void readsAFileLongerThanTheTenBlocksThatTheNameNodeNamesAtFirst() throws IOException {
    reconnectWith("deltaforge.hdfs.hedge-write-after", "5m");

    byte[] bytes = write("input/file", 35 * MIB);

    assertThat(blocksOf("input/file")).hasSize(12);
    assertThat(read("input/file", bytes.length)).isEqualTo(bytes);
  }

  @Test
  void readsThatJumpAboutALongFileLocateEachBlockOnlyOnce() {
    reconnectWith("deltaforge.hdfs.hedge-write-after", "5m");
    reconnectWith("deltaforge.hdfs.hedge-read-after", "5m");
    reconnectWith("dfs.client.read.prefetch.size", "" + 3 * MIB);
    byte[] bytes = write("input/file", 7 * MIB);

    try (OpenFile file = storage.open("input/file")) {
      long before = hdfs.locateCalls();
      for (int i = 0; i < 20; i++) {
        int position = i % 2 == 0 ? i : bytes.length - i;
        assertThat(byteAt(file, position)).isEqualTo(bytes[position]);
      }
      assertThat(hdfs.locateCalls() - before).isBetween(1L, 2L);
    }
  }

  @Test
  void fileThatStaysOpenIsLocatedAgainAfterAReadThatWasHedged() {
    reconnectWith("deltaforge.hdfs.hedge-write-after", "5m");
    write("input/file", 10);
    AtomicBoolean freezeNext = new AtomicBoolean(true);
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void throwTooManyOpenFiles() {
            if (freezeNext.getAndSet(false)) {
              thaw.join();
            }
          }
        });

    try (OpenFile file = storage.open("input/file")) {
      long before = hdfs.locateCalls();
      byteAt(file, 0);
      byteAt(file, 1);
      assertThat(hdfs.locateCalls() - before).isEqualTo(1);
    }
  }

  @Test
  void readAfterTheStorageWasClosedIsAnOutageAndNotDamage() {
    write("state/file", 10);
    OpenFile file = storage.open("state/file");
    reconnectWith("deltaforge.hdfs.lost-after", "0s");

    assertThatThrownBy(() -> byteAt(file, 0))
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void corruptReplicaIsReportedOnceAnotherHasBeenRead() throws IOException {
    reconnectWith("deltaforge.hdfs.hedge-read-after", "5m");
    byte[] bytes = write("input/file", 10);
    LocatedBlock block = blocksOf("input/file").get(0);
    var holder = hdfs.cluster.getDataNode(block.getLocations()[0].getIpcPort());
    var nameNode = hdfs.cluster.getNamesystem(0).getBlockManager();
    // Or the NameNode might replace the replica, and forget it, between two looks.
    silenceHeartbeats(true);
    hdfs.cluster.corruptReplica(holder, block.getBlock());

    while (nameNode.getCorruptReplicas(block.getBlock().getLocalBlock()) == null) {
      assertThat(read("input/file", bytes.length)).isEqualTo(bytes);
    }
  }

  private static byte byteAt(OpenFile file, long position) {
    byte[] one = new byte[1];
    file.read(position, one, 0, 1);
    return one[0];
  }

  private static void silenceHeartbeats(boolean silent) {
    for (var node : hdfs.cluster.getDataNodes()) {
      DataNodeTestUtils.setHeartbeatsDisabledForTests(node, silent);
    }
  }

  private void reconnectWith(String setting, String value) {
    storage.close();
    hdfs.client.set(setting, value);
    storage = hdfs.connect("store");
  }

  /** Returns what completes when the first read has been caught. */
  private CompletableFuture<Void> freezeReads() {
    CompletableFuture<Void> caught = new CompletableFuture<>();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void throwTooManyOpenFiles() {
            caught.complete(null);
            thaw.join();
          }
        });
    return caught;
  }

  /** Replaces a DataNode by a socket that accepts connections and never answers. */
  private ServerSocketChannel silence(String dataNode) throws IOException {
    hdfs.cluster.stopDataNode(dataNode);
    int port = Integer.parseInt(dataNode.substring(dataNode.indexOf(':') + 1));
    return ServerSocketChannel.open().bind(new InetSocketAddress("127.0.0.1", port), 1000);
  }

  private static int callersOf(ServerSocketChannel silent) throws IOException {
    silent.configureBlocking(false);
    int callers = 0;
    for (Channel caller; (caller = silent.accept()) != null; callers++) {
      caller.close();
    }
    return callers;
  }

  private List<LocatedBlock> blocksOf(String path) throws IOException {
    var client = hdfs.cluster.getFileSystem(0).getClient();
    return client.getLocatedBlocks("/store/" + path, 0, Long.MAX_VALUE).getLocatedBlocks();
  }

  private byte[] write(String path, int size) {
    byte[] bytes = randomBytes(size);
    try (NewFile file = storage.create(path)) {
      file.write(bytes, 0, size);
      file.finish();
    }
    hdfs.awaitReports(path);
    return bytes;
  }

  private byte[] read(String path, int size) {
    byte[] bytes = new byte[size];
    try (OpenFile file = storage.open(path)) {
      file.read(0, bytes, 0, size);
    }
    return bytes;
  }

  private static byte[] randomBytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
