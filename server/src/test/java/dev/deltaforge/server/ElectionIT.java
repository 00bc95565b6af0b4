package dev.deltaforge.server;

import static dev.deltaforge.server.Rig.submit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Status;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Machines;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunStatus;
import dev.deltaforge.server.election.Activity;
import dev.deltaforge.server.election.Candidate;
import dev.deltaforge.server.election.Election;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.election.StoreElection;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers of one store. The first leads. */
class ElectionIT extends ServerCase {

  private StoreElection firstElection;
  private Election secondElection;
  private Server first;
  private Server second;
  private Client viaSecond;

  @BeforeEach
  void electTheFirst() throws Exception {
    firstElection = rig.election();
    first = rig.start(firstElection);
    await(firstElection::leads);
    secondElection = rig.election();
    second = rig.start(secondElection);
    await(() -> secondElection.members().size() == 2);
    viaSecond = Rig.client(second);
    submit(viaSecond, "1", "a");
  }

  @Test
  void leaderRunsWhatAnyServerIsAsked() throws IOException {
    assertThat(viaSecond.run("auto").get("version").asLong()).isEqualTo(1);
    assertThat(viaSecond.verify(1, Progress.IGNORED).ok()).isTrue();
    assertThat(viaSecond.explain().steps()).isNotEmpty();

    assertThat(Rig.raw(first, "GET /metrics").body()).contains("deltaforge_runs_seconds");
    assertThat(Rig.raw(second, "GET /metrics").body()).doesNotContain("deltaforge_runs_seconds");
    assertThat(secondElection.members())
        .containsExactly(new Candidate(first.url(), true), new Candidate(second.url(), false));
  }

  @Test
  void aFollowerReadsANewVersionThoughNobodyAsksIt() throws Exception {
    var reads = new AtomicInteger();
    rig.onStorage =
        method -> {
          if (Arrays.toString(new Throwable().getStackTrace()).contains("FollowerWarmer")
              && method.equals("open")) {
            reads.incrementAndGet();
          }
        };

    Rig.client(first).run("auto");

    await(() -> reads.get() > 0);
  }

  @Test
  void leaderCommitsWhatAFollowerHasRead() {
    Queue<Boolean> areForAPeer = new ConcurrentLinkedQueue<>();
    rig.onStorage =
        method -> {
          String stack = Arrays.toString(new Throwable().getStackTrace());
          if (method.equals("putIfAbsent") && stack.contains("GroupCommitter")) {
            areForAPeer.add(stack.contains("Peers.answer"));
          }
        };

    submit(viaSecond, "2", "b");

    assertThat(areForAPeer).contains(true);
  }

  @Test
  void leaderThatStopsLogsNoError() {
    viaSecond.run("auto");

    List<String> errors =
        errorsLoggedBy(
            () -> {
              first.close();
              viaSecond.run("full");
            });

    assertThat(errors).isEmpty();
  }

  @Test
  void damageThatAReaderMeetsAtAnyServerIsRepaired() throws IOException {
    viaSecond.run("auto");
    rig.damageWords();

    assertThat(Rig.raw(second, "GET /v1/tables/words/rows").status()).isEqualTo(500);

    viaSecond.awaitAfter(1);
    assertThat(words(viaSecond)).containsOnlyKeys("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whoeverWaitsForARunIsToldThatTheServerStops(boolean atTheLeader) throws Exception {
    Rig.Raw answer = answerToARunCutShortAt(atTheLeader ? first : second);

    assertThat(answer.status()).isEqualTo(503);
    assertThat(answer.body()).contains("stopping");
  }

  @Test
  void everyArrivalAtOneServerIsHeardAtAnother() throws InterruptedException {
    var heard = new Semaphore(0);
    firstElection.listen(heard::release);

    for (int batch = 2; batch < 10; batch++) {
      submit(viaSecond, "document " + batch, "a");
      heard.acquire();
    }
  }

  @Test
  void anUploadAtOneServerIsCountedAtAnotherUntilItEndsOrBreaksOff() throws Exception {
    URI url = URI.create(second.url());
    String start =
        "PUT /v1/inputs/documents/batches/%s HTTP/1.1\r\nHost: %s\r\nContent-Length: 2\r\n\r\n\n";
    try (var ending = new Socket(url.getHost(), url.getPort());
        var broken = new Socket(url.getHost(), url.getPort())) {
      ending.getOutputStream().write(start.formatted("a", url.getAuthority()).getBytes(UTF_8));
      broken.getOutputStream().write(start.formatted("b", url.getAuthority()).getBytes(UTF_8));
      await(() -> firstElection.uploads() == 2);

      ending.getOutputStream().write('\n');
      await(() -> firstElection.uploads() == 1);
    }
    await(() -> firstElection.uploads() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queuedUploadsLeaveAStalledServerOnlyIfTheirClientKnowsAnother(boolean knowsAnother)
      throws Exception {
    int backlog = 32;
    int queued = 20;
    var storage = new CompletableFuture<Void>();
    var stalled = new CompletableFuture<Set<Thread>>();
    rig.onStorage =
        method -> {
          if (method.equals("create")
              && (!stalled.isDone() || stalled.join().contains(Thread.currentThread()))) {
            storage.join();
          }
        };
    List<CompletableFuture<Void>> uploads = new ArrayList<>();
    try {
      upload(backlog, Rig.client(first), uploads);
      await(() -> threadsThatStoreUploads().size() == backlog);
      stalled.complete(threadsThatStoreUploads());
      upload(queued, knowsAnother ? Rig.client(first, second) : Rig.client(first), uploads);
      if (knowsAnother) {
        await(() -> uploads.stream().anyMatch(CompletableFuture::isDone));
      } else {
        await(firstElection::hasLongQueue);
        // Longer than any upload has to stay.
        Thread.sleep(1000);
      }
    } finally {
      storage.complete(null);
    }
    uploads.forEach(CompletableFuture::join);

    assertThat(Rig.raw(first, "GET /metrics").body().contains("\"429\"")).isEqualTo(knowsAnother);
    assertThat(viaSecond.status().accepted()).isEqualTo(1 + backlog + queued);
    await(() -> secondElection.uploads() == 0 && !firstElection.hasLongQueue());
  }

  @Test
  void manyUploadsShareACall() throws Exception {
    var heard = new AtomicInteger();
    firstElection.listen(heard::incrementAndGet);
    long start = System.nanoTime();
    for (int i = 0; i < 400; i++) {
      secondElection.countUploads(1);
      Thread.sleep(5);
    }
    await(() -> firstElection.uploads() == 400);

    // A slower machine only allows more. The constant is for the leader's own announcements and
    // calls.
    assertThat((long) heard.get()).isLessThan(10 + (System.nanoTime() - start) / 50_000_000);
  }

  @Test
  void theUploadsOfAServerThatHasGoneAreNotCounted() throws Exception {
    secondElection.countUploads(1);
    await(() -> firstElection.uploads() == 1);

    second.close();

    await(() -> firstElection.uploads() == 0);
  }

  @Test
  void anyServerCancelsTheLeadersRunOrVerification() throws Exception {
    Runnable run = () -> viaSecond.run("auto");
    assertCancels("run", run);
    assertThat(viaSecond.status())
        .isEqualTo(new Status(0, "0".repeat(16), 0, 1, null, null, null, null, null, null, null));

    run.run();
    assertCancels("verify", () -> viaSecond.verify(1, Progress.IGNORED));
    assertThat(viaSecond.cancel()).isEmpty();
    await(() -> viaSecond.activity().get("verifying").isEmpty());
  }

  @Test
  void anyServerShowsARunAndAVerificationThatAreUnderWayAtOnce() throws Exception {
    viaSecond.run("auto");
    submit(viaSecond, "2", "b");
    var verified = rig.holdMapsOf(new Thread(() -> viaSecond.verify(1, Progress.IGNORED))::start);
    var ran = rig.holdMapsOf(new Thread(() -> viaSecond.run("incremental"))::start);

    await(() -> viaSecond.activity().at("/running/tasks/running").asInt() == 1);
    await(() -> viaSecond.activity().at("/verifying/0/tasks/running").asInt() == 1);
    JsonNode both = viaSecond.activity();
    assertThat(both.at("/running/version").asLong()).isEqualTo(2);
    assertThat(both.at("/verifying/0/version").asLong()).isEqualTo(1);
    assertThat(both.at("/running/tasks").toString()).contains("\"total\":1,\"done\":0");
    assertThat(Rig.raw(second, "GET /metrics").body().lines())
        .contains(
            "deltaforge_progress_tasks{operation=\"run\"} 1.0",
            "deltaforge_progress_attempts_running{operation=\"verify\"} 1.0");

    ran.complete(null);
    await(() -> viaSecond.activity().get("running").isNull());
    assertThat(viaSecond.activity().get("verifying")).hasSize(1);
    verified.complete(null);
    await(() -> viaSecond.activity().get("verifying").isEmpty());
  }

  @Test
  void workOfALeaderThatHasGoneIsNotShown() throws Exception {
    viaSecond.run("auto");
    var verified =
        rig.holdMapsOf(
            new Thread(new FutureTask<>(() -> firstElection.ask(new LeaderRequest.Verify(1))))
                ::start);
    await(() -> !secondElection.activity().verifying().isEmpty());

    first.close();
    verified.complete(null);

    await(() -> secondElection.activity().verifying().isEmpty());
    assertThat(firstElection.activity().verifying()).isEmpty();
  }

  @Test
  void announcementIsEqualAfterItsTripToAnotherServer() throws Exception {
    var slow = new Machines.Slow("a", 3, 2, 0.1 + 0.2, new Machines.Straggler("map", 1e7, 0));
    var machines = Machines.of(List.of(slow), List.of(new Machines.Excluded("b", "why", true)));
    var status = new RunStatus(1, Instant.now(), 2, 3, "map", RunStatus.Tasks.NONE, machines);
    var activity = new Activity(status, status, List.of(status), null, 1.5);
    viaSecond.run("auto");

    firstElection.announce(activity);

    await(() -> secondElection.activity().equals(activity));
  }

  /** The map is held by a wait that ignores interrupts, and is never released. */
  private void assertCancels(String name, Runnable work) {
    var asked = new FutureTask<>(work, null);
    var unused = rig.holdMapsOf(new Thread(asked)::start);
    rig.onMap = text -> {};

    assertThat(viaSecond.cancel()).containsExactly(name);
    assertThatThrownBy(asked::get).hasMessageContaining("The " + name + " was cancelled");
  }

  @Test
  void failureReachesEveryServerAndOutlivesItsLeader() throws Exception {
    rig.onMap =
        text -> {
          throw new IllegalStateException("poisoned".repeat(200_000));
        };

    assertRefused(ErrorCode.USER_CODE, () -> viaSecond.run("auto"))
        .hasMessageContaining("poisoned");
    await(() -> viaSecond.status().lastFailure() != null);
    first.close();
    await(secondElection::leads);

    assertThat(viaSecond.status().lastFailure().get("message").asText()).contains("poisoned");
  }

  @Test
  void runOutlivesALeaderThatLosesTheLeadInIt() throws Exception {
    var frozen = new CompletableFuture<Void>();
    var thaw = new CompletableFuture<Void>();
    rig.onMap =
        text -> {
          if (frozen.complete(null)) {
            firstElection.resign();
            thaw.join();
          }
        };

    JsonNode report = Rig.raw(second, "POST /v1/runs").json();

    assertThat(frozen).isDone();
    assertThat(report.get("version").asLong()).isEqualTo(1);
    assertThat(secondElection.leads()).isTrue();

    thaw.complete(null);
    await(() -> !firstElection.leads() && secondElection.members().size() == 2);
    Client viaFirst = Rig.client(first);
    submit(viaFirst, "2", "a");
    assertThat(viaFirst.run("auto").get("version").asLong()).isEqualTo(2);
    assertThat(words(viaFirst)).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void aLongAnswerIsPassedOn() throws Exception {
    first.close();
    rig.step = "count".repeat(300_000);
    Election thirdElection = rig.election();
    rig.start(thirdElection);
    second.close();
    await(thirdElection::leads);

    assertThat(Rig.client(rig.start(rig.election())).explain().toString()).contains(rig.step);
  }

  @Test
  void clientsCannotMakeTheServersCalls() throws IOException {
    assertThat(Rig.raw(first, "POST /peer/status").status()).isEqualTo(403);
    assertThat(Rig.raw(first, "POST /peer/request").status()).isEqualTo(403);
  }

  @Test
  void serversWithCertificatesThatNobodyTrustsReachEachOther() throws Exception {
    first.close();
    second.close();
    useTls();
    Election leading = rig.election();
    rig.start(leading);
    await(leading::leads);
    Election asking = rig.election();
    rig.start(asking);

    assertThat(asking.ask(new LeaderRequest.Run(Mode.AUTO)).get("version").asLong()).isEqualTo(1);
    assertThat(leading.leads()).isTrue();
  }

  /** Uploads share packs, so the calls to the storage do not tell how many wait for it. */
  private static Set<Thread> threadsThatStoreUploads() {
    Map<Thread, StackTraceElement[]> stacks = Thread.getAllStackTraces();
    stacks
        .values()
        .removeIf(
            stack -> !Arrays.toString(stack).matches(".*(PackWriter.write|Admission.takeTurn).*"));
    return stacks.keySet();
  }

  /** Starts uploads that are too long to be read without a turn. */
  private static void upload(int count, Client client, List<CompletableFuture<Void>> uploads) {
    for (int i = 0; i < count; i++) {
      Runnable upload = () -> submit(client, "long", "b".repeat(1_000_000));
      uploads.add(CompletableFuture.runAsync(upload, work -> new Thread(work).start()));
    }
  }
}
