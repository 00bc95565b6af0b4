package dev.deltaforge.shuffle.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.shuffle.fetch.RelayRequest.Status;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.spark.network.buffer.NioManagedBuffer;
import org.apache.spark.network.client.StreamCallbackWithID;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.util.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A reader, a holder and three relays, on a network in memory whose links the tests damage. */
@Timeout(120)
class TransfersTest {
  private static final Peer READER = peer("reader");
  private static final Peer HOLDER = peer("holder");
  private static final Peer REPLICA = peer("replica");
  private static final List<Peer> RELAYS =
      IntStream.range(0, 3).mapToObj(i -> peer("relay" + i)).toList();
  private static final byte[] BLOCK = {1, 2, 3};

  private enum Fault {
    REFUSES,
    SILENT,
    TRICKLES
  }

  private record Link(Peer from, Peer to) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<Link, Fault> faults = new ConcurrentHashMap<>();
  private final Map<Peer, RelayService> requests = new ConcurrentHashMap<>();
  private final Queue<Link> blockRequests = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> repaired = new CompletableFuture<>();
  private final Peers peers = new Peers();
  private final Transfers transfers = new Transfers(() -> READER, new Wire(READER), peers, threads);

  @BeforeEach
  void introduceRelays() {
    RELAYS.forEach(
        one -> requests.put(one, new RelayService(new Wire(one), threads, new Replicas())));
    peers.update(RELAYS, List.of());
  }

  @AfterEach
  void stop() {
    repaired.complete(null);
    threads.shutdown();
  }

  @Test
  void aRelayIsFoundPastSeveralMissingLinksAndIsTakenAtOnceTheNextTime() throws Exception {
    faults.put(new Link(READER, HOLDER), Fault.SILENT);
    faults.put(new Link(READER, RELAYS.get(0)), Fault.SILENT);
    faults.put(new Link(RELAYS.get(1), HOLDER), Fault.REFUSES);

    assertThat(fetch(HOLDER)).isEqualTo(BLOCK);
    assertThat(fetch(HOLDER)).isEqualTo(BLOCK);

    assertThat(blockRequests).containsOnlyOnce(new Link(READER, HOLDER));
  }

  @Test
  void theReplicaServesWhenTheHolderHasDeparted() throws Exception {
    peers.update(RELAYS, List.of(HOLDER.executor()));

    assertThat(fetch(HOLDER, REPLICA)).isEqualTo(BLOCK);
    assertThat(blockRequests).extracting(Link::to).containsOnly(REPLICA);
  }

  @Test
  void theHolderIsBlamedWhenTheRelaysCannotReachItEither() {
    faults.put(new Link(READER, HOLDER), Fault.REFUSES);
    RELAYS.forEach(relay -> faults.put(new Link(relay, HOLDER), Fault.REFUSES));

    assertThatThrownBy(() -> fetch(HOLDER))
        .isInstanceOf(Transfers.Lost.class)
        .hasMessageContaining("Of 3 relays, 3 answered");
  }

  @Test
  void theReaderIsBlamedWhenItReachesFewOfItsRelays() {
    List.of(HOLDER, RELAYS.get(0), RELAYS.get(1))
        .forEach(peer -> faults.put(new Link(READER, peer), Fault.REFUSES));
    faults.put(new Link(RELAYS.get(2), HOLDER), Fault.REFUSES);

    assertThatThrownBy(() -> fetch(HOLDER)).isInstanceOf(ExecutorIsolatedException.class);
  }

  @Test
  void aFetchFromAFrozenHolderEndsWhenTheDriverGivesThatHolderUp() throws Exception {
    faults.put(new Link(READER, HOLDER), Fault.SILENT);
    RELAYS.forEach(relay -> faults.put(new Link(relay, HOLDER), Fault.SILENT));
    Future<byte[]> fetch = threads.submit(() -> fetch(HOLDER));
    while (peers.awaited().isEmpty()) {
      Thread.sleep(10);
    }

    peers.update(RELAYS, peers.awaited());

    assertThatThrownBy(fetch::get).hasCauseInstanceOf(Transfers.Lost.class);
    assertThat(peers.awaited()).isEmpty();
  }

  @Test
  void aHolderThatIsSlowForEveryoneIsAskedOnlyTwice() throws Exception {
    faults.put(new Link(READER, HOLDER), Fault.TRICKLES);
    RELAYS.forEach(relay -> faults.put(new Link(relay, HOLDER), Fault.TRICKLES));
    Future<byte[]> fetch = threads.submit(() -> fetch(HOLDER));
    while (blockRequests.size() < 2) {
      Thread.sleep(10);
    }

    // Time for two more hedges, if there were any.
    Thread.sleep(2500);
    repaired.complete(null);

    assertThat(fetch.get()).isEqualTo(BLOCK);
    assertThat(blockRequests).hasSize(2);
  }

  @Test
  void aRelayThatAnswersButCannotFetchAReplicaIsAskedLastTheNextTime() throws Exception {
    // Each relay says at once that it is done, but for the first, which never hears from us.
    Transport wire =
        new Wire(READER) {
          @Override
          public void upload(Peer to, BlockId block, byte[] bytes) {}

          @Override
          public Download fetch(Peer from, BlockId block, File into) {
            Status status = from.equals(RELAYS.get(0)) ? Status.SILENT : Status.DONE;
            byte[] answer = {(byte) status.ordinal()};
            return new Download(new NioManagedBuffer(ByteBuffer.wrap(answer)), null);
          }
        };

    assertThat(new Transfers(() -> READER, wire, peers, threads).replicate(0, 0, new long[] {3}))
        .isPresent();

    assertThat(peers.relays()).endsWith(RELAYS.get(0));
  }

  @Test
  void aLargeReplicaIsAskedOnlyOfARelayThatHasJustFetchedFromThisExecutor() throws Exception {
    faults.put(new Link(READER, RELAYS.get(0)), Fault.SILENT);
    faults.put(new Link(RELAYS.get(1), READER), Fault.SILENT);
    Queue<Peer> askedToKeep = new ConcurrentLinkedQueue<>();
    Transport wire =
        new Wire(READER) {
          @Override
          public void upload(Peer to, BlockId block, byte[] bytes) throws IOException {
            if (Utils.<RelayRequest>deserialize(bytes).isReplica()) {
              askedToKeep.add(to);
            } else {
              super.upload(to, block, bytes);
            }
          }

          @Override
          public Download fetch(Peer from, BlockId block, File into) throws IOException {
            byte[] done = {(byte) Status.DONE.ordinal()};
            return askedToKeep.contains(from)
                ? new Download(new NioManagedBuffer(ByteBuffer.wrap(done)), null)
                : super.fetch(from, block, into);
          }
        };
    long[] partitionBytes = {0, 100 << 20, BLOCK.length};

    assertThat(new Transfers(() -> READER, wire, peers, threads).replicate(0, 0, partitionBytes))
        .contains(RELAYS.get(2));

    assertThat(askedToKeep).containsExactly(RELAYS.get(2));
  }

  private byte[] fetch(Peer... holders) throws IOException, InterruptedException {
    var block = new ShuffleBlockBatchId(0, 0, 0, 1);
    BlockRequest wanted =
        new BlockRequest(ReplicaLocations.encode(List.of(holders)), block, 0, BLOCK.length);
    return transfers.fetch(wanted).data().createInputStream().readAllBytes();
  }

  private static Peer peer(String name) {
    return new Peer(name, name + ".example", 7);
  }

  private class Wire implements Transport {
    private final Peer self;

    Wire(Peer self) {
      this.self = self;
    }

    @Override
    public Download fetch(Peer from, BlockId block, File into) throws IOException {
      if (RelayService.handles(block)) {
        cross(from);
        return new Download(requests.get(from).serve(block), null);
      }
      blockRequests.add(new Link(self, from));
      cross(from);
      return new Download(new NioManagedBuffer(ByteBuffer.wrap(BLOCK)), null);
    }

    @Override
    public void upload(Peer to, BlockId block, byte[] bytes) throws IOException {
      cross(to);
      StreamCallbackWithID stream = requests.get(to).receive(block);
      stream.onData("", ByteBuffer.wrap(bytes));
      stream.onComplete("");
    }

    @Override
    public boolean isReceivingFrom(Peer peer) {
      return faults.getOrDefault(new Link(self, peer), Fault.TRICKLES) == Fault.TRICKLES;
    }

    @Override
    public File newFile() {
      return null;
    }

    private void cross(Peer to) throws IOException {
      Fault fault = faults.get(new Link(self, to));
      if (fault == Fault.REFUSES) {
        throw new IOException("Connection refused");
      } else if (fault != null) {
        repaired.join();
      }
    }
  }
}
