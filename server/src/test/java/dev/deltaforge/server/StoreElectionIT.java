package dev.deltaforge.server;

import static dev.deltaforge.server.ServerCase.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.deltaforge.engine.job.Release;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.server.election.Activity;
import dev.deltaforge.server.election.Leader;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.http.AccessRole;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.http.Listener;
import dev.deltaforge.server.http.Route;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.server.peer.Peers;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.faults.Intercepted;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.Storage;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads, when links and the storage fail. Each server is an election behind a bare port. */
@Timeout(120)
class StoreElectionIT {
  /** Longer than a follower takes to depose a leader that does not answer. */
  private static final int A_CHALLENGE_MILLIS = 7000;

  private final List<Node> nodes = new ArrayList<>();
  private final List<String> terms = new CopyOnWriteArrayList<>();
  private final List<LeaderRequest> executed = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  @TempDir Path folder;
  private Node first;
  private Node second;

  @BeforeEach
  void electTheFirst() throws Exception {
    Store.create(new LocalStorage(folder.resolve("store")), 2).close();
    first = new Node("first", "store", "secret");
    await(first.election::leads);
    second = new Node("second", "store", "secret");
    assertThat(second.leader()).isEqualTo("first");
    int before = first.statuses.get();
    await(() -> first.statuses.get() > before + 1);
  }

  @AfterEach
  void stop() {
    end.complete(null);
    nodes.forEach(Node::close);
  }

  @Test
  void aLeaderWhosePortClosesIsReplacedWithoutAChallenge() throws Exception {
    // It would still answer a challenge.
    first.port.close();

    await(() -> second.election.leads() && !first.election.leads());
    assertThat(first.leader()).isEqualTo("second");
  }

  @Test
  void aLeaderWhosePortClosesIsReplacedThoughItCallsBeforeTheClaim() throws Exception {
    second.storageWorks = new CompletableFuture<>();
    second.linkWorks = new CompletableFuture<>();
    first.port.close();
    await(() -> second.election.members().size() == 1);
    second.linkWorks.complete(null);
    await(() -> second.election.members().size() == 2);
    second.storageWorks.complete(null);

    await(() -> second.election.leads() && !first.election.leads());
    assertThat(terms).containsExactly("first", "second");
  }

  @Test
  void aLeaderThatRefusesOneCallStaysTheLeader() throws Exception {
    first.refusesOnce.set(true);
    await(() -> !first.refusesOnce.get());
    int before = first.statuses.get();
    await(() -> first.statuses.get() > before + 3);

    assertThat(terms).containsExactly("first");
  }

  @Test
  void aNameThatCannotBeResolvedIsNoRefusal() {
    try (Store store = Store.open(new LocalStorage(folder.resolve("store")))) {
      var peers = new Peers(store, new Tokens(Map.of()), Release.OWN);

      // An unknown interface fails without a lookup.
      assertThatThrownBy(peers.call("http://[::1%25unknown]:1", "any", new byte[0])::join)
          .cause()
          .isInstanceOfSatisfying(
              Peers.NoReplyException.class, e -> assertThat(e.isRefused()).isFalse());
    }
  }

  @Test
  void aFrozenLeaderIsReplacedAndFollowsWhenItWakes() throws Exception {
    var thaw = new CompletableFuture<Void>();
    first.storageWorks = thaw;
    first.linkWorks = thaw;
    second.linkWorks = thaw;
    assertThat(second.leader()).isEqualTo("second");

    thaw.complete(null);
    await(() -> !first.election.leads());
    assertThat(first.leader()).isEqualTo("second");
    assertThat(terms).containsExactly("first", "second");
  }

  @Test
  void aServerIsCutOffWhileItReachesNeitherTheStoreNorAnother() throws Exception {
    var healed = new CompletableFuture<Void>();
    first.linkWorks = healed;
    second.linkWorks = healed;
    second.storageWorks = healed;

    await(second.election::isCutOff);
    assertThat(first.election.isCutOff()).isFalse();

    healed.complete(null);
    await(() -> !second.election.isCutOff());
  }

  @Test
  void aLeaderThatNeitherFollowerHearsIsReplacedOnlyOnce() throws Exception {
    Node third = new Node("third", "store", "secret");
    await(() -> nodes.stream().allMatch(node -> node.election.members().size() == 3));

    first.election.countUploads(1);
    await(() -> second.election.uploads() == 1);

    var thaw = new CompletableFuture<Void>();
    // It needs this lock to make a status.
    synchronized (first.election) {
      first.storageWorks = thaw;
      await(second.election::leads);
      assertThat(second.election.uploads()).isZero();
    }
    thaw.complete(null);

    await(() -> !first.election.leads());
    assertThat(third.leader()).isEqualTo("second");
    assertThat(terms).containsExactly("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPauseDoesNotCostALeaderItsLongRunOrBuild(boolean isRun) throws Exception {
    Instant started = Instant.now().minusSeconds(3600);
    var work = new RunStatus(1, started, 0, 1, "map", RunStatus.Tasks.NONE, Machines.NONE);
    var activity = new Activity(isRun ? work : null, isRun ? null : work, List.of(), null, null);
    first.election.announce(activity);
    await(() -> second.election.activity().equals(activity));

    var thaw = new CompletableFuture<Void>();
    first.storageWorks = thaw;
    first.linkWorks = thaw;
    second.linkWorks = thaw;
    Thread.sleep(A_CHALLENGE_MILLIS);
    thaw.complete(null);

    assertThat(second.leader()).isEqualTo("first");
    assertThat(terms).containsExactly("first");
  }

  @Test
  void aLeaderWhoseCallsToTheStorageHangGivesWay() throws Exception {
    first.storageWorks = end;

    await(() -> second.election.leads() && !first.election.leads());
  }

  @Test
  void aLeaderWhoseWritesHangGivesWayThoughItCanList() throws Exception {
    first.writesWork = end;
    first.election.countUploads(1);

    while (!second.election.leads() || first.election.leads()) {
      Thread.sleep(100);
    }
  }

  @Test
  void writesThatHangOnEveryServerChangeNothing() throws Exception {
    first.writesWork = end;
    second.writesWork = end;
    first.election.countUploads(1);

    second.hasWritten.get();
    Thread.sleep(A_CHALLENGE_MILLIS);
    assertThat(terms).containsExactly("first");
  }

  @Test
  void aLeaderThatReachesNothingStepsDown() throws Exception {
    first.storageWorks = end;
    first.linkWorks = end;
    second.linkWorks = end;

    await(() -> !first.election.leads());
  }

  @Test
  void aBrokenLinkBetweenServersChangesNothing() throws Exception {
    first.linkWorks = end;
    second.linkWorks = end;
    Thread.sleep(A_CHALLENGE_MILLIS);

    assertThat(terms).containsExactly("first");
  }

  @Test
  void aLeaderBehindABrokenLinkKnowsOfItsRivalAndCanGiveWayToIt() throws Exception {
    first.linkWorks = end;
    second.linkWorks = end;
    await(() -> first.election.members().size() == 1 && first.election.hasRivals());

    first.election.resign();

    await(() -> terms.size() > 1);
    assertThat(terms).containsExactly("first", "second");
  }

  @Test
  void twoThatHaveResignedInTurnGiveWayToARivalThatNeitherHears() throws Exception {
    Node third = new Node("third", "store", "another");
    first.awaitAnswerToAChallenge();
    third.storageWorks = new CompletableFuture<>();
    first.election.resign();
    await(second.election::leads);
    assertThat(first.leader()).isEqualTo("second");
    third.storageWorks.complete(null);
    second.awaitAnswerToAChallenge();

    second.election.resign();

    await(() -> terms.size() > 2);
    assertThat(terms).containsExactly("first", "second", "third");
  }

  @Test
  void anOutageOfTheStorageChangesNothingEvenIfTheLeaderRecoversLast() throws Exception {
    first.storageWorks = new CompletableFuture<>();
    second.storageWorks = new CompletableFuture<>();
    Thread.sleep(A_CHALLENGE_MILLIS);
    second.storageWorks.complete(null);
    Thread.sleep(A_CHALLENGE_MILLIS);
    first.storageWorks.complete(null);

    assertThat(second.leader()).isEqualTo("first");
    assertThat(terms).containsExactly("first");
  }

  @Test
  void theOldestFollowerTakesOverFromALeaderThatResigns() throws Exception {
    Node third = new Node("third", "store", "secret");
    await(() -> second.election.isNextInLine() && third.election.isBehindAnother());

    first.election.resign();

    await(second.election::leads);
    assertThat(terms).containsExactly("first", "second");
  }

  /** The other store's successor has published nothing, and freezes sooner. */
  @Test
  void aServerThatLostTheLeadRetakesItSoonerFromASuccessorThatHasPublished() throws Exception {
    Store.create(new LocalStorage(folder.resolve("other")), 2).close();
    Node reluctant = new Node("reluctant", "other", "secret");
    await(reluctant.election::leads);
    Node barren = new Node("barren", "other", "secret");
    handOver(reluctant, barren);
    handOver(first, second);
    second.election.published();
    int before = first.statuses.get();
    await(() -> first.statuses.get() > before + 1);

    freeze(barren, reluctant);
    Thread.sleep(2000);
    freeze(second, first);

    await(() -> first.election.leads() && reluctant.election.leads());
    assertThat(terms).endsWith("barren", "second", "first", "reluctant");
  }

  private static void handOver(Node leader, Node follower) throws Exception {
    await(() -> follower.election.isNextInLine() && leader.election.members().size() == 2);
    leader.election.resign();
    await(follower.election::leads);
  }

  private void freeze(Node leader, Node follower) {
    leader.storageWorks = end;
    leader.linkWorks = end;
    follower.linkWorks = end;
  }

  @Test
  void aLoneLeaderThatResignsLeadsAgainAndLeavesFewFiles() throws Exception {
    second.close();
    for (int term = 1; term < 6; term++) {
      first.election.resign();
      await(first.election::leads);
    }
    first.election.close();
    await(() -> electionFolder().list().length == 2);

    assertThat(electionFolder().list()).containsOnly("term-5", "term-6");
  }

  @Test
  void twoWinnersOfATermWhoseFileWasLostDoNotBothStay() throws Exception {
    second.close();
    first.storageWorks = new CompletableFuture<>();
    first.linkWorks = first.storageWorks;
    Files.delete(electionFolder().toPath().resolve("term-1"));
    Node third = new Node("third", "store", "secret");
    await(third.election::leads);

    first.storageWorks.complete(null);

    await(() -> first.election.leads() != third.election.leads());
  }

  /** The copy has the original's key, and lists its servers. */
  @Test
  void aCopyHasItsOwnLeaderAndALinkDoesNot() throws Exception {
    Path store = folder.resolve("store");
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file : files.toList()) {
        Files.copy(file, folder.resolve("copy").resolve(store.relativize(file)));
      }
    }
    Files.createSymbolicLink(folder.resolve("link"), store);

    assertThat(new Node("copy", "copy", "secret").leader()).isEqualTo("copy");
    assertThat(new Node("link", "link", "secret").leader()).isEqualTo("first");
    assertThat(terms).containsExactly("first", "copy");
  }

  @Test
  void aBackupInItsOriginalsPlaceHasItsOwnLeader() throws Exception {
    Path place = folder.resolve("store");
    try (Store store = Store.open(new LocalStorage(place))) {
      store.copyTo(new LocalStorage(folder.resolve("backup")));
    }
    Files.move(place, folder.resolve("elsewhere"));
    Files.move(folder.resolve("backup"), place);
    await(() -> Files.exists(place.resolve("servers")));
    first.election.resign();
    assertThat(second.leader()).isEqualTo("second");

    assertThat(new Node("restored", "store", "secret").leader()).isEqualTo("restored");
  }

  /** Otherwise a firewall in front of every server would cause one election after another. */
  @Test
  void aLeaderWhosePortHasAlwaysRefusedStaysTheLeader() throws Exception {
    second.close();
    first.port.close();
    Node third = new Node("third", "store", "secret");
    await(third.election::isNextInLine);
    Thread.sleep(A_CHALLENGE_MILLIS);

    assertThat(terms).containsExactly("first");
  }

  @Test
  void aServerWithAnotherTokenCanNeitherGiveOrdersNorReadTheStatus() throws Exception {
    executed.clear();
    first.election.announce(new Activity(null, null, List.of(), null, 1.5));
    Node stranger = new Node("stranger", "store", "another");

    assertThatThrownBy(stranger::leader).hasMessageContaining("with the same tokens");
    assertThat(executed).isEmpty();
    assertThat(stranger.election.activity()).isEqualTo(Activity.NONE);
    assertThat(second.election.activity().lastFreshnessS()).isEqualTo(1.5);
    assertThat(terms).containsExactly("first");
  }

  private File electionFolder() {
    return folder.resolve("store/servers").toFile().listFiles()[0];
  }

  private final class Node {
    final AtomicInteger statuses = new AtomicInteger();
    final AtomicInteger deletes = new AtomicInteger();
    final AtomicBoolean refusesOnce = new AtomicBoolean();
    final Listener port;
    private boolean closed;
    final StoreElection election;
    volatile CompletableFuture<Void> storageWorks = CompletableFuture.completedFuture(null);
    final CompletableFuture<Void> hasWritten = new CompletableFuture<>();
    volatile CompletableFuture<Void> writesWork = CompletableFuture.completedFuture(null);
    volatile CompletableFuture<Void> linkWorks = CompletableFuture.completedFuture(null);

    Node(String name, String store, String token) {
      Storage real = new LocalStorage(folder.resolve(store));
      Storage hanging =
          Intercepted.storage(
              (proxy, method, arguments) -> {
                CompletableFuture.anyOf(storageWorks, end).join();
                if (method.getName().equals("putIfAbsent") && ((byte[]) arguments[1]).length > 0) {
                  hasWritten.complete(null);
                  CompletableFuture.anyOf(writesWork, end).join();
                }
                deletes.addAndGet(method.getName().startsWith("delete") ? 1 : 0);
                // A late call must not change files while the test's are deleted.
                synchronized (this) {
                  if (closed) {
                    throw new IllegalStateException("The test is over.");
                  }
                  return method.invoke(real, arguments);
                }
              });
      election = new StoreElection(Store.open(hanging));
      var tokens = new Tokens(Map.of(AccessRole.WRITE.variable(), token));
      var peers = new Peers(Store.open(real), tokens, Release.OWN);
      port =
          new Listener(
              new ListenAddress("127.0.0.1", 0, tokens, Optional.empty(), Optional.empty()),
              List.of(overTheLink(peers.route())),
              new Metrics());
      nodes.add(this);
      election.join(
          port.url(),
          peers,
          () -> {
            terms.add(name);
            return new NamedLeader(name, executed, new CompletableFuture<>());
          });
    }

    String leader() {
      return election.ask(new LeaderRequest.Explain()).asText();
    }

    void awaitAnswerToAChallenge() throws Exception {
      int before = deletes.get();
      await(() -> deletes.get() > before);
    }

    void close() {
      election.close();
      port.close();
      synchronized (this) {
        closed = true;
      }
    }

    private Route overTheLink(Route route) {
      return new Route(
          route.method(),
          route.path(),
          route.role(),
          route.limiter(),
          call -> {
            CompletableFuture.anyOf(linkWorks, end).join();
            if (refusesOnce.getAndSet(false)) {
              throw LeaderRequest.serverStopping();
            }
            route.handler().handle(call);
            statuses.addAndGet(call.path().endsWith("/status") ? 1 : 0);
          });
    }
  }

  private record NamedLeader(
      String name, List<LeaderRequest> executed, CompletableFuture<Void> resignation)
      implements Leader {
    @Override
    public CompletableFuture<JsonNode> handle(LeaderRequest request) {
      executed.add(request);
      return CompletableFuture.completedFuture(new TextNode(name));
    }

    @Override
    public void close() {}
  }
}
