package dev.deltaforge.shuffle.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.shuffle.health.ExecutorHealth;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Executors on a network in memory, each of which makes one map output and reads one shard. */
@Timeout(120)
class GridTest {
  private static final int SHUFFLE = 5;
  private static final int RANGES = 2;

  @TempDir Path folder;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ExecutorHealth health = new ExecutorHealth(InstantSource.system(), null);
  private final Map<Peer, KeptStripes> kept = new ConcurrentHashMap<>();
  private final Set<List<Peer>> links = ConcurrentHashMap.newKeySet();
  private final Set<Peer> dead = ConcurrentHashMap.newKeySet();
  private final List<BlockManagerId> locations = new ArrayList<>();
  private List<Peer> peers;
  private int largestBlock;
  private boolean disksAreFull;

  @AfterEach
  void stop() {
    threads.shutdown();
  }

  @Test
  void anExecutorConnectsToOneRowAndOneColumn() throws Exception {
    start(49, 100);
    mapAll();
    readAll();

    assertThat(links).hasSizeLessThanOrEqualTo(49 * 2 * 7);
  }

  @Test
  void stripesSpanChunksAndBlocksSpanPages() throws Exception {
    start(9, 1_200_000);
    mapAll();
    readAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10})
  void noBlockIsLostWithAnyOneExecutor(int executors) throws Exception {
    start(executors, 100);
    mapAll();
    for (Peer victim : peers) {
      dead.add(victim);
      readAll();
      dead.clear();
    }
  }

  @Test
  void aStripeGoesToTheNextOfItsRowIfTheFirstDoesNotAnswer() throws Exception {
    start(16, 100);
    dead.add(peers.get(3));
    mapAll();
    dead.clear();
    dead.add(peers.get(4));

    readAll();
  }

  @Test
  void withoutRoomForStripesBlocksComeFromTheirMakersAlone() throws Exception {
    disksAreFull = true;
    start(5, 100);
    mapAll();
    readAll();

    dead.add(peers.get(0));
    assertThatThrownBy(this::readAll).isInstanceOf(Transfers.Lost.class);
  }

  @Test
  void theBlocksOfAnAttemptThatDoesNotCountAreLeftOut() throws Exception {
    start(9, 100);
    for (Peer peer : peers) {
      map(peer, 100 + peers.indexOf(peer));
    }
    mapAll();
    readAll();
  }

  private void start(int executors, int largest) {
    largestBlock = largest;
    peers = IntStream.range(0, executors).mapToObj(i -> new Peer("" + i, "host" + i, 7)).toList();
    for (Peer peer : peers) {
      health.introduce(peer);
      kept.put(peer, new KeptStripes((shuffle, bytes) -> fileOf(peer)));
    }
  }

  private File fileOf(Peer keeper) throws IOException {
    if (disksAreFull) {
      throw new IOException("no room");
    }
    return folder.resolve(keeper.host()).toFile();
  }

  private void mapAll() throws Exception {
    for (Peer peer : peers) {
      locations.add(map(peer, locations.size()));
    }
  }

  private BlockManagerId map(Peer maker, int mapId) throws Exception {
    long[] sizes = new long[RANGES * peers.size()];
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int partition = 0; partition < sizes.length; partition++) {
      byte[] block = block(mapId, partition);
      sizes[partition] = block.length;
      output.writeBytes(block);
    }
    File file = Files.write(folder.resolve("map" + mapId), output.toByteArray()).toFile();
    List<List<Peer>> rows = health.ring().keepersOf(maker.executor(), Set.of());
    List<Stripe> stripes = Stripe.cut(SHUFFLE, mapId, sizes, peers.size(), rows.size());
    return ReplicaLocations.encode(
        maker, SHUFFLE, peers.size(), transfersOf(maker).scatter(stripes, rows, file, sizes));
  }

  private void readAll() throws Exception {
    for (int partition = 0; partition < RANGES * peers.size(); partition++) {
      List<BlockRequest> wanted = new ArrayList<>();
      for (int map = 0; map < peers.size(); map++) {
        var name = new ShuffleBlockBatchId(SHUFFLE, map, partition, partition + 1);
        wanted.add(new BlockRequest(locations.get(map), name, map, block(map, partition).length));
      }
      wanted.removeIf(block -> block.bytes() == 0);
      assertThat(read(peers.get(partition % peers.size()), wanted))
          .containsExactlyInAnyOrderElementsOf(wanted);
    }
  }

  private List<BlockRequest> read(Peer reader, List<BlockRequest> wanted) throws Exception {
    Transfers transfers = transfersOf(reader);
    List<BlockRequest> arrived = new ArrayList<>();
    for (Queue<Order> orders = new ArrayDeque<>(Order.allFor(wanted)); !orders.isEmpty(); ) {
      Order.Delivery delivery = orders.remove().fetch(transfers);
      orders.addAll(delivery.next());
      for (Order.Block block : delivery.arrived()) {
        assertThat(block.download().data().nioByteBuffer())
            .isEqualTo(made(block.request().block()));
        arrived.add(block.request());
      }
    }
    return arrived;
  }

  /** A tenth of the blocks are empty. */
  private byte[] block(long mapId, int partition) {
    SplittableRandom random = new SplittableRandom(mapId << 20 | partition);
    byte[] bytes = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(largestBlock)];
    random.nextBytes(bytes);
    return bytes;
  }

  private ByteBuffer made(BlockId name) {
    var id = (ShuffleBlockBatchId) name;
    return ByteBuffer.wrap(block(id.mapId(), id.startReduceId()));
  }

  private Transfers transfersOf(Peer self) {
    return new Transfers(() -> self, new Wire(self), new Peers(), threads);
  }

  private final class Wire implements Transport {
    private final Peer self;

    Wire(Peer self) {
      this.self = self;
    }

    @Override
    public Download fetch(Peer from, BlockId block, File into) throws IOException {
      var served = reach(from).serve(block);
      if (served.isEmpty() && ((ShuffleBlockBatchId) block).mapId() != peers.indexOf(from)) {
        throw new IOException("No such block");
      }
      return new Download(served.orElseGet(() -> new NioManagedBuffer(made(block))), null);
    }

    @Override
    public void upload(Peer to, BlockId block, byte[] bytes) throws IOException {
      reach(to).keep(bytes);
    }

    @Override
    public boolean isReceivingFrom(Peer peer) {
      return true;
    }

    @Override
    public File newFile() {
      return null;
    }

    private KeptStripes reach(Peer peer) throws IOException {
      if (dead.contains(peer)) {
        throw new IOException("Connection refused");
      } else if (!peer.equals(self)) {
        links.add(List.of(self, peer));
      }
      return kept.get(peer);
    }
  }
}
