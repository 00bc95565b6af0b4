package dev.deltaforge.shuffle.fetch;

import dev.deltaforge.shuffle.fetch.Hedged.Delays;
import dev.deltaforge.shuffle.fetch.Hedged.End;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves map output to and from one executor by whichever path works. Thread-safe.
 *
 * <p>Say that A cannot reach B. After a second of silence A also asks B's replica, if there is one,
 * and then its relays, one after another, to fetch from B on its behalf. Nobody is blamed if any of
 * that works. Otherwise the relays' answers decide. If most of them answered, and could not reach B
 * either, then B's output is {@link Lost}. If they did not, then A is cut off, and throws {@link
 * ExecutorIsolatedException}.
 */
final class Transfers {
  private static final Logger LOG = LoggerFactory.getLogger(Transfers.class);

  private static final Duration LEAST_HEDGE_DELAY = Duration.ofSeconds(1);
  private static final Duration MOST_SILENT_DELAY = Duration.ofSeconds(5);

  /** A fetch is slow when it takes so many times as long as recent ones, and more if it is big. */
  private static final int SLOW_FACTOR = 4;

  /** At most so many of an executor's transfers are hedged before that longest delay is over. */
  private static final int EARLY_HEDGES = 8;

  private static final long SLOW_BYTES_A_SECOND = 8 << 20;
  private static final long MOST_BYTES_IN_MEMORY = 24 << 20;

  private static final int STRIPES_AT_ONCE = 8;

  /** Long enough for the driver to say that peers which refuse connections have died. */
  private static final Duration TIME_FOR_NEWS = Duration.ofSeconds(2);

  /** No holder of a map output can serve it, so it has to be made again. */
  static final class Lost extends IOException {
    private static final long serialVersionUID = 1;

    Lost(String message) {
      super(message);
    }
  }

  private final Supplier<Peer> self;
  private final Transport transport;
  private final Peers peers;
  private final Executor threads;
  private final Semaphore earlyHedges = new Semaphore(EARLY_HEDGES);

  /** In local mode an executor has no address yet when this is made. */
  Transfers(Supplier<Peer> self, Transport transport, Peers peers, Executor threads) {
    this.self = self;
    this.transport = transport;
    this.peers = peers;
    this.threads = threads;
  }

  Download fetch(BlockRequest wanted) throws Lost, InterruptedException {
    List<Peer> holders = ReplicaLocations.holdersOf(wanted.location(), wanted.partition());
    BooleanSupplier isHeld = () -> !peers.present(holders).isEmpty();
    Hedged hedged = newHedged(wanted.bytes());
    peers.await(hedged, holders);
    try {
      List<Attempt> attempts = attempts(wanted, peers.present(holders));
      Optional<End> winner = hedged.run(attempts, isHeld);
      if (winner.isEmpty()) {
        // The first connection may merely have been stale, or the network down for a moment.
        winner = newHedged(wanted.bytes()).run(direct(wanted, peers.present(holders)), isHeld);
      }
      if (winner.isPresent()) {
        // A relay that answered may have been silent only because the holder is.
        suspectOvertaken(
            attempts,
            winner.get().attempt(),
            attempt ->
                attempt instanceof RelayedAttempt && transport.isReceivingFrom(attempt.peer()));
        return winner.get().download();
      }
      throw verdict(wanted, holders, hedged.failures());
    } finally {
      peers.ended(hedged);
    }
  }

  /**
   * Returns a page, or an empty one if the keeper fails or is slow. To give up costs a request for
   * each block, so a page may take as long as all that a task fetches at once.
   */
  KeptStripes.Page fetchPage(Peer keeper, BlockId name) throws InterruptedException {
    if (peers.present(List.of(keeper)).isEmpty() || peers.isSuspect(keeper)) {
      return KeptStripes.Page.EMPTY;
    }
    var page =
        new FutureTask<>(
            () -> KeptStripes.Page.read(fetchFrom(keeper, name, null).data().nioByteBuffer()));
    threads.execute(page);
    try {
      return page.get(slowAfter(MOST_BYTES_IN_MEMORY).toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException e) {
      if (peers.suspect(keeper)) {
        LOG.warn(
            "The link to {} is missing or slow. Fetching its blocks from their makers.", keeper);
      }
      return KeptStripes.Page.EMPTY;
    }
  }

  /**
   * Sends each stripe of an output to the first of its candidates that takes it, and returns those.
   */
  List<Optional<Peer>> scatter(
      List<Stripe> stripes, List<List<Peer>> candidates, File output, long[] partitionBytes)
      throws InterruptedException, ExecutionException {
    long[] offsets = new long[partitionBytes.length];
    Arrays.setAll(offsets, i -> i == 0 ? 0 : offsets[i - 1] + partitionBytes[i - 1]);
    Semaphore room = new Semaphore(STRIPES_AT_ONCE);
    List<FutureTask<Optional<Peer>>> uploads = new ArrayList<>();
    for (Stripe stripe : stripes) {
      List<Attempt> attempts =
          peers.bestFirst(candidates.get(uploads.size())).stream()
              .filter(keeper -> stripe.bytes() > 0)
              .<Attempt>map(
                  keeper -> new StripeUpload(transport, keeper, stripe, output, i -> offsets[i]))
              .toList();
      uploads.add(
          new FutureTask<>(
              () -> {
                try {
                  return race(attempts, STRIPES_AT_ONCE * stripe.bytes())
                      .map(end -> end.attempt().peer());
                } finally {
                  room.release();
                }
              }));
    }
    try {
      // Tasks end in waves, and must not all start with the same row of the grid.
      int first = ThreadLocalRandom.current().nextInt(uploads.size());
      for (int i = 0; i < uploads.size(); i++) {
        room.acquire();
        threads.execute(uploads.get((first + i) % uploads.size()));
      }
      List<Optional<Peer>> keepers = new ArrayList<>();
      for (FutureTask<Optional<Peer>> upload : uploads) {
        keepers.add(upload.get());
      }
      return keepers;
    } finally {
      uploads.forEach(upload -> upload.cancel(true));
    }
  }

  /** Has a relay keep a replica of an output of this executor, and returns it if one did. */
  Optional<Peer> replicate(int shuffle, long mapId, long[] partitionBytes)
      throws InterruptedException {
    long bytes = LongStream.of(partitionBytes).sum();
    if (bytes > SLOW_BYTES_A_SECOND) {
      probeRelays(shuffle, mapId, partitionBytes, bytes);
    }
    var all = new ShuffleBlockBatchId(shuffle, mapId, 0, partitionBytes.length);
    RelayRequest request =
        new RelayRequest(self.get(), all, LongStream.of(partitionBytes).boxed().toList());
    return askRelays(request, bytes).map(end -> end.attempt().peer());
  }

  /**
   * Has a relay fetch the smallest block of an output, so that one with both links whole is asked
   * first for the replica. A needless hedge of the probe costs little, so it need not wait long.
   */
  private void probeRelays(int shuffle, long mapId, long[] partitionBytes, long bytes)
      throws InterruptedException {
    int smallest =
        IntStream.range(0, partitionBytes.length)
            .filter(partition -> partitionBytes[partition] > 0)
            .boxed()
            .min(Comparator.comparingLong(partition -> partitionBytes[partition]))
            .orElseThrow();
    if (partitionBytes[smallest] <= Math.min(SLOW_BYTES_A_SECOND, bytes / 8)) {
      var block = new ShuffleBlockBatchId(shuffle, mapId, smallest, smallest + 1);
      askRelays(new RelayRequest(self.get(), block, List.of()), partitionBytes[smallest])
          .ifPresent(end -> end.download().discard());
    }
  }

  private Optional<End> askRelays(RelayRequest request, long bytes) throws InterruptedException {
    List<Attempt> attempts = new ArrayList<>();
    peers
        .relays()
        .forEach(relay -> attempts.add(new RelayedAttempt(transport, relay, request, null)));
    return race(attempts, bytes);
  }

  private Optional<End> race(List<Attempt> attempts, long bytes) throws InterruptedException {
    Optional<End> winner = newHedged(bytes).run(attempts, () -> true);
    winner.ifPresent(end -> suspectOvertaken(attempts, end.attempt(), overtaken -> false));
    return winner;
  }

  /** Returns the direct attempts and then the relayed fetches, but those through suspects last. */
  private List<Attempt> attempts(BlockRequest wanted, List<Peer> holders) {
    List<Attempt> attempts = new ArrayList<>(direct(wanted, holders));
    for (Peer relay : peers.relays()) {
      if (!holders.isEmpty() && !holders.contains(relay)) {
        RelayRequest request =
            new RelayRequest(
                holders.get(attempts.size() % holders.size()), wanted.block(), List.of());
        attempts.add(new RelayedAttempt(transport, relay, request, fileFor(wanted)));
      }
    }
    List<Attempt> suspects =
        attempts.stream().filter(attempt -> peers.isSuspect(attempt.peer())).toList();
    attempts.removeAll(suspects);
    attempts.addAll(suspects);
    return attempts;
  }

  private List<Direct> direct(BlockRequest wanted, List<Peer> holders) {
    return holders.stream()
        .sorted(Comparator.comparing(holder -> !holder.equals(self.get())))
        .map(holder -> new Direct(holder, wanted))
        .toList();
  }

  private File fileFor(BlockRequest wanted) {
    return wanted.bytes() > MOST_BYTES_IN_MEMORY ? transport.newFile() : null;
  }

  private Hedged newHedged(long bytes) {
    return new Hedged(threads, new Delays(slowAfter(bytes), MOST_SILENT_DELAY), earlyHedges);
  }

  private Download fetchFrom(Peer holder, BlockId block, File into) throws IOException {
    long start = System.nanoTime();
    Download download = transport.fetch(holder, block, into);
    peers.fetched(holder, Duration.ofNanos(System.nanoTime() - start));
    return download;
  }

  /** A needless hedge costs as much as the block is big, so a big one waits longer. */
  private Duration slowAfter(long bytes) {
    Duration usual =
        Collections.max(List.of(LEAST_HEDGE_DELAY, peers.usualFetch().multipliedBy(SLOW_FACTOR)));
    return usual.plusMillis(1000 * bytes / SLOW_BYTES_A_SECOND);
  }

  /** Later transfers then skip the wait. */
  private void suspectOvertaken(
      List<Attempt> attempts, Attempt winner, Predicate<Attempt> isExcused) {
    for (Attempt attempt : attempts.subList(0, Math.max(0, attempts.indexOf(winner)))) {
      if (!isExcused.test(attempt) && peers.suspect(attempt.peer())) {
        LOG.warn(
            "The link to {} is missing or slow. Using {} instead.", attempt.peer(), winner.peer());
      }
    }
  }

  private Lost verdict(BlockRequest wanted, List<Peer> holders, List<End> failures)
      throws InterruptedException {
    List<End> relayed =
        failures.stream().filter(end -> end.attempt() instanceof RelayedAttempt).toList();
    long confirmations =
        relayed.stream().filter(end -> end.failure() instanceof RelayedAttempt.RelayFailed).count();
    String account =
        "Cannot fetch %s from %s. Of %d relays, %d answered, and could not fetch it either. %s"
            .formatted(
                wanted.block(),
                holders,
                relayed.size(),
                confirmations,
                failures.isEmpty() ? "" : failures.get(0).failure().getMessage());
    if (!peers.present(holders).isEmpty()
        && !relayed.isEmpty()
        && 2 * confirmations <= relayed.size()) {
      Thread.sleep(TIME_FOR_NEWS.toMillis());
      if (!peers.present(holders).isEmpty()) {
        throw new ExecutorIsolatedException(account);
      }
    }
    return new Lost(
        peers.present(holders).isEmpty()
            ? "%s was lost with %s.".formatted(wanted.block(), holders)
            : account);
  }

  private final class Direct implements Attempt {
    private final Peer holder;
    private final BlockRequest block;

    Direct(Peer holder, BlockRequest block) {
      this.holder = holder;
      this.block = block;
    }

    @Override
    public Peer peer() {
      return holder;
    }

    @Override
    public Download take(BooleanSupplier wanted) throws IOException {
      return fetchFrom(holder, block.block(), fileFor(block));
    }

    @Override
    public boolean isMoving() {
      return transport.isReceivingFrom(holder);
    }
  }
}
