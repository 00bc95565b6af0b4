package dev.deltaforge.server.election;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.server.election.ElectionFolder.Member;
import dev.deltaforge.server.election.RequestForwarder.Call;
import dev.deltaforge.server.election.RequestForwarder.Reply;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.store.Store;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Servers that find each other and elect their leader through their store. */
public final class StoreElection implements Election {
  private static final Logger LOG = LoggerFactory.getLogger(StoreElection.class);
  private static final Duration BETWEEN_STEPS = Duration.ofMillis(250);
  private static final Duration BETWEEN_ASKS = Duration.ofMillis(50);
  private static final Duration LONGEST_WITHOUT_LEADER = Duration.ofSeconds(20);
  private static final Duration LONGEST_ISOLATION = Duration.ofSeconds(15);

  private static final Duration LONGEST_WITHDRAWAL = Duration.ofSeconds(2);

  /** Counts arrive late, so servers that acted on small differences would pass uploads round. */
  private static final double TOLERATED_FACTOR = 1.25;

  private static final int TOLERATED_UPLOADS = 4;

  /** Sorts by age, so that the follower which has run longest is next in line. */
  private final String id =
      "%012x%08x".formatted(System.currentTimeMillis(), new SecureRandom().nextInt());

  private final ElectionFolder folder;
  private final PeerChannel channel;
  private final RequestForwarder forwarder;
  private final OtherServers peers;
  private final Terms terms = new Terms(this::newLeader, this::tellOthers);
  private final Semaphore wakeUp = new Semaphore(0);
  private final AtomicInteger uploads = new AtomicInteger();
  private final AtomicInteger queued = new AtomicInteger();
  private final AtomicLong news = new AtomicLong();
  private final Stopwatch isolation = new Stopwatch();
  private long sequence;
  private volatile Member self;
  private volatile Candidacy candidacy;
  private volatile Thread stepping;
  private volatile Supplier<Leader> leaders;
  private volatile Runnable listener = () -> {};
  private volatile Activity announced = Activity.NONE;
  private volatile long lastPublishedIn;
  private volatile boolean closed;
  private boolean hasWithdrawn;

  public StoreElection(Store store) {
    folder = ElectionFolder.of(store);
    channel = new PeerChannel(id);
    forwarder = new RequestForwarder(channel);
    peers = new OtherServers(channel, id, this::status, this::onNews);
  }

  @Override
  public void join(String url, Peers transport, Supplier<Leader> term) {
    leaders = term;
    self = new Member(id, url);
    candidacy = new Candidacy(folder, self, peers, terms, this::isBusy);
    channel.open(transport);
    channel.serve(Peer.TOPIC, PeerStatus.class, this::exchange);
    channel.serve(RequestForwarder.TOPIC, Call.class, this::execute);
    stepping = RepeatingThread.start("election", () -> !hasWithdrawn, this::step);
  }

  @Override
  public JsonNode ask(LeaderRequest request) {
    Call call = forwarder.open(request);
    var withoutLeader = new Stopwatch();
    try {
      while (!closed) {
        try {
          Optional<JsonNode> result = askOnce(call);
          if (result.isPresent()) {
            return result.get();
          }
          withoutLeader.stop();
        } catch (IOException e) {
          withoutLeader.startIfStopped();
          if (withoutLeader.exceeds(LONGEST_WITHOUT_LEADER)) {
            throw new DeltaForgeException(
                ErrorCode.UNAVAILABLE,
                """
                This server reaches no leader. Accepted batches are safe. Ask again, and check that \
                the servers reach the store and each other's ports, with the same tokens, and releases that fit.""",
                e);
          }
        }
        Thread.sleep(BETWEEN_ASKS.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      forwarder.close(call);
    }
    throw LeaderRequest.serverStopping();
  }

  private Optional<JsonNode> askOnce(Call call) throws IOException, InterruptedException {
    Optional<Leader> here = terms.own().leader();
    return here.isPresent()
        ? call.request().awaitResultFrom(here.get())
        : forwarder.ask(
            otherLeader().orElseThrow(() -> new IOException("no leader is heard")), call);
  }

  private PeerStatus exchange(String sender, PeerStatus theirs) {
    requireListed(sender).heard(theirs);
    return status();
  }

  private Reply execute(String sender, Call call) {
    requireListed(sender);
    return terms
        .own()
        .leader()
        .map(leader -> forwarder.answer(sender, call, leader))
        .orElse(Reply.NOT_YET);
  }

  /** A server of a copy of the store has the same key, but this store does not list it. */
  private Peer requireListed(String sender) {
    if (closed) {
      throw LeaderRequest.serverStopping();
    }
    Optional<Peer> known = peers.withId(sender);
    if (known.isEmpty()) {
      candidacy.listSoon();
      wakeUp.release();
    }
    return known.orElseThrow(
        () -> new DeltaForgeException(ErrorCode.NOT_FOUND, "This store lists no such server."));
  }

  @Override
  public void announce(Activity activity) {
    announced = activity;
    tellOthers();
  }

  /** Without a leader, nobody would say that the work which was last heard of has ended. */
  @Override
  public Activity activity() {
    return leads()
        ? announced
        : otherLeader().map(leader -> leader.status().activity()).orElseGet(announced::withoutWork);
  }

  @Override
  public void countUploads(int change) {
    uploads.addAndGet(change);
    if (leads()) {
      // Only the leader waits for uploads, so the others can learn of these with the next status.
      news.incrementAndGet();
      listener.run();
    } else {
      tellOthers();
    }
  }

  @Override
  public void published() {
    lastPublishedIn = terms.own().term();
    tellOthers();
  }

  @Override
  public int uploads() {
    // A leader that was replaced for its silence still counts as live, but ends no upload.
    return uploads.get()
        + peers
            .live()
            .map(Peer::status)
            .filter(it -> it.activity() == null || it.leadsIn(terms.current()))
            .mapToInt(PeerStatus::uploads)
            .sum();
  }

  @Override
  public void countQueued(int change) {
    queued.addAndGet(change);
    peers.live().forEach(Peer::tell);
  }

  @Override
  public boolean hasLongQueue() {
    int own = queued.get();
    var all = peers.live().mapToInt(peer -> peer.status().queued()).summaryStatistics();
    all.accept(own);
    return own > all.getAverage() * TOLERATED_FACTOR + TOLERATED_UPLOADS;
  }

  @Override
  public void listen(Runnable newListener) {
    listener = newListener;
  }

  /** Only a command that writes to the store itself is not announced. */
  @Override
  public Duration pollInterval() {
    return Duration.ofMillis(500);
  }

  @Override
  public List<Candidate> members() {
    Map<String, Candidate> byAge = new TreeMap<>();
    peers.live().forEach(it -> byAge.put(it.member().id(), candidate(it.member(), it.status())));
    if (self != null) {
      byAge.put(id, candidate(self, status()));
    }
    return List.copyOf(byAge.values());
  }

  @Override
  public boolean hasRivals() {
    return Election.super.hasRivals() || (candidacy != null && candidacy.isChallenged());
  }

  @Override
  public boolean hasTermAfter(long term) {
    return folder.list().term() > term;
  }

  @Override
  public long term() {
    return terms.current();
  }

  @Override
  public boolean leads() {
    return terms.leads();
  }

  /** Returns whether another server leads, and this one would be the first to take over. */
  public boolean isNextInLine() {
    return otherLeader().isPresent() && !isBehindAnother();
  }

  /** Returns whether another follower would take over sooner. */
  public boolean isBehindAnother() {
    return !leads() && peers.aheadOf(terms.hasJustLost()) > 0;
  }

  /** Ends this server's term, if it leads. */
  public void resign() {
    terms.own().leader().ifPresent(leader -> leader.resignation().complete(null));
  }

  @Override
  public void close() {
    closed = true;
    wakeUp.release();
    peers.close();
    terms.close();
    try {
      if (stepping != null) {
        stepping.join(LONGEST_WITHDRAWAL.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void step() throws InterruptedException {
    wakeUp.drainPermits();
    if (closed) {
      hasWithdrawn = true;
      folder.remove(self);
    } else {
      candidacy.step();
      Thread.sleep(BETWEEN_ASKS.toMillis());
      Duration rest = candidacy.awaitsAnswer() ? Duration.ZERO : BETWEEN_STEPS.minus(BETWEEN_ASKS);
      var unused = wakeUp.tryAcquire(rest.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private Leader newLeader() {
    announced = announced.withoutWork();
    return leaders.get();
  }

  private Optional<Peer> otherLeader() {
    return peers.live().filter(peer -> peer.status().leadsIn(terms.current())).findFirst();
  }

  private Candidate candidate(Member member, PeerStatus status) {
    return new Candidate(member.url(), status.leadsIn(terms.current()));
  }

  private boolean isBusy() {
    return uploads() > 0 || announced.workSeconds(Instant.now()) > 0;
  }

  private PeerStatus status() {
    boolean lacksStorage = candidacy != null && candidacy.lacksStorage();
    resignIfIsolated(lacksStorage);
    synchronized (this) {
      Terms.Own own = terms.own();
      return new PeerStatus(
          ++sequence,
          news.get(),
          terms.current(),
          own.term(),
          lastPublishedIn,
          lacksStorage,
          candidacy != null && candidacy.missesLeader(),
          terms.hasJustLost(),
          uploads.get(),
          queued.get(),
          announced.workSeconds(Instant.now()),
          own.leader().isPresent() ? announced : null);
    }
  }

  /** Nobody could tell such a leader of its successor, whose executors it might later take. */
  private void resignIfIsolated(boolean lacksStorage) {
    if (isIsolated(lacksStorage) && leads()) {
      LOG.warn("This server reaches neither the store nor another server.");
      resign();
    }
  }

  @Override
  public boolean isCutOff() {
    return candidacy != null && isIsolated(candidacy.lacksStorage());
  }

  private boolean isIsolated(boolean lacksStorage) {
    isolation.runWhile(
        lacksStorage && peers.live().findAny().isEmpty() && !peers.all().allMatch(Peer::isGone));
    return isolation.exceeds(LONGEST_ISOLATION);
  }

  private void tellOthers() {
    news.incrementAndGet();
    peers.live().forEach(Peer::tell);
    listener.run();
  }

  private void onNews() {
    peers.all().forEach(peer -> terms.learn(peer.status().term()));
    Optional<Peer> other = otherLeader();
    if (!leads()) {
      // Kept, so that the last failure outlasts its leader.
      other
          .map(it -> it.status().activity())
          .ifPresentOrElse(it -> announced = it, wakeUp::release);
    } else if (other.isPresent() && other.get().member().id().compareTo(id) < 0) {
      LOG.warn("Another server has won this term too, since the store lost the term's file.");
      resign();
    }
    listener.run();
  }
}
