package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.submit;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.api.costly.CostlyMap;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.task.ExecutorWait;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.server.election.Candidate;
import dev.deltaforge.server.election.StoreElection;
import dev.deltaforge.server.standby.Standby;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Servers that stand by, each with threads in place of Spark. */
class StandbyIT extends ServerCase {
  private final List<Standby> standbys = new ArrayList<>();

  @AfterEach
  void stopStandbys() {
    standbys.forEach(Standby::close);
  }

  @Test
  void theNextInLineRehearsesWithoutPublishingAndThenLeadsOnTheSameRunner() throws Exception {
    Node leader = leaderWithTwoVersions();
    Node next = new Node();
    Node last = new Node();
    await(() -> leader.election.members().contains(new Candidate(next.server.url(), false, true)));

    assertThat(next.runners).hasSize(1);
    assertThat(next.runners.get(0).workflows).hasValueGreaterThan(1);
    assertThat(next.runners.get(0).owner.standsBy()).isTrue();
    assertThat(last.runners).isEmpty();
    Client client = Rig.client(next.server);
    assertThat(client.status().version()).isEqualTo(2);

    leader.server.close();
    submit(client, "2", "b");

    assertThat(client.run("incremental").get("version").asLong()).isEqualTo(3);
    assertThat(words(client)).isEqualTo(Map.of("b", 2L));
    assertThat(next.runners).hasSize(1);
    assertThat(next.runners.get(0).owner.standsBy()).isFalse();
    await(() -> last.runners.size() == 1);
  }

  @Test
  void aLeaderThatIsCutOffFromItsWorkersGivesWayOnlyToAWarmStandby() throws Exception {
    Node leader = leaderWithTwoVersions();
    leader.runners.get(0).isCutOff = true;
    Node next = new Node();

    await(next.election::leads);

    assertThat(next.runners.get(0).workflows).hasValueGreaterThan(1);
    await(() -> leader.runners.get(0).closed);
  }

  @Test
  void aStandbyRehearsesAgainAtOnceIfManyOfItsWorkersAreNew() throws Exception {
    Node leader = leaderWithTwoVersions();
    Node next = new Node();
    await(() -> leader.election.members().contains(new Candidate(next.server.url(), false, true)));
    WatchedRunner spare = next.runners.get(0);
    int before = spare.workflows.get();

    spare.workers = List.of("worker", "new worker");

    await(() -> spare.workflows.get() > before);
  }

  @Test
  void aStandbyComparesThePendingKeysBesideARunAndPublishesNothing() throws Exception {
    Node leader = leaderWithTwoVersions();
    Node next = new Node();
    await(() -> leader.election.members().contains(new Candidate(next.server.url(), false, true)));
    WatchedRunner spare = next.runners.get(0);
    int before = spare.workflows.get();
    Client client = Rig.client(leader.server);
    submit(client, "2", "b");
    var version = new CompletableFuture<Long>();
    var held =
        rig.holdMapsOf(
            () -> {
              var unused =
                  version.completeAsync(() -> client.run("incremental").get("version").asLong());
            });

    await(() -> spare.workflows.get() > before);
    assertThat(client.status().version()).isEqualTo(2);
    held.complete(null);

    assertThat(version.join()).isEqualTo(3);
    assertThat(words(client)).isEqualTo(Map.of("b", 2L));
  }

  @Test
  void aStandbyThatLosesItsWorkersLeavesItsPlaceToAnother() throws Exception {
    leaderWithTwoVersions();
    Node next = new Node();
    Node last = new Node();
    await(() -> next.runners.size() == 1);

    next.runners.get(0).workers = List.of();

    await(() -> next.runners.get(0).closed && last.runners.size() == 1);
  }

  @Test
  void aJobWithACostlyMapIsNeverRehearsed() throws Exception {
    rig.moreSteps =
        pipeline ->
            pipeline.output(
                "asked",
                pipeline
                    .input(Input.of("questions", Rig.Document.class, "id"))
                    .costlyMap(
                        CostlyMap.of("ask", String.class, String.class, text -> text).version("1"),
                        Rig.Document::text,
                        Rig.Document.class,
                        (question, answer) -> question),
                "id");
    Node leader = leaderWithTwoVersions();
    Node next = new Node();

    await(() -> leader.election.members().stream().anyMatch(Candidate::standby));

    assertThat(next.runners.get(0).workflows).hasValue(0);
  }

  private Node leaderWithTwoVersions() {
    Node leader = new Node();
    Client client = Rig.client(leader.server);
    for (String text : List.of("a", "b")) {
      submit(client, "1", text);
      client.run("incremental");
    }
    return leader;
  }

  private final class Node {
    final List<WatchedRunner> runners = new CopyOnWriteArrayList<>();
    final StoreElection election = rig.election();
    final Server server = rig.start(election, this::standingBy);

    private Server.Backend standingBy(Server.Backend plain) {
      var standby =
          new Standby(
              election,
              plain.store(),
              plain.job(),
              owner -> {
                var runner = new WatchedRunner(plain.runners().apply(owner), owner);
                runners.add(runner);
                return runner;
              });
      standbys.add(standby);
      return new Server.Backend(
          plain.store(), plain.files(), plain.ingest(), plain.job(), standby::runnerFor);
    }
  }

  private static final class WatchedRunner implements Runner {
    final Runner threads;
    final ExecutorWait owner;
    final AtomicInteger workflows = new AtomicInteger();
    volatile List<String> workers = List.of("worker");
    volatile boolean isCutOff;
    volatile boolean closed;

    WatchedRunner(Runner threads, ExecutorWait owner) {
      this.threads = threads;
      this.owner = owner;
    }

    @Override
    public int shards(long inputBytes, int partitions) {
      return threads.shards(inputBytes, partitions);
    }

    @Override
    public Workflow open(JobCode job, int shards) {
      workflows.incrementAndGet();
      return threads.open(job, shards);
    }

    @Override
    public List<String> workers() {
      return workers;
    }

    @Override
    public boolean isCutOff() {
      return isCutOff;
    }

    @Override
    public void close() {
      threads.close();
      closed = true;
    }
  }
}
