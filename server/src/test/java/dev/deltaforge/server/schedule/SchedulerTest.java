package dev.deltaforge.server.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.deltaforge.engine.task.NoExecutorException;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.server.election.Activity.Failure;
import dev.deltaforge.server.election.LeaderRequest;
import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import dev.deltaforge.store.io.NoThreads;
import dev.deltaforge.store.io.Watch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The time limit only turns a hang into a failure. */
@Timeout(60)
class SchedulerTest {
  private static final LeaderRequest RUN = new LeaderRequest.Run(Mode.AUTO);

  private final Cluster cluster = new Cluster();

  @Test
  void anAdminTaskThatGotNoThreadDoesNotTakeTheNextOnesTurn() throws Exception {
    try (Scheduler leader = lead()) {
      NoThreads.forAMoment(() -> leader.handle(new LeaderRequest.Explain()));

      leader.handle(new LeaderRequest.ListWorkers()).get(20, TimeUnit.SECONDS);
    }
  }

  @Test
  void leaderOutlivesCheckedExceptionsThatScalaNeverDeclares() throws Exception {
    cluster.trouble = new Exception("Spark has stopped");
    try (Scheduler leader = lead()) {
      assertFails(leader, RUN, "Spark has stopped");
      assertFails(leader, new LeaderRequest.Explain(), "Spark has stopped");
      cluster.trouble = null;

      assertThat(leader.handle(RUN).get().asText()).isEqualTo("done");
    }
  }

  @Test
  void leaderOutlivesAnErrorWhileItHandlesAFailure() throws Exception {
    try (Scheduler leader = lead()) {
      leader.handle(RUN).get();
      cluster.trouble =
          new DeltaForgeException(ErrorCode.UNAVAILABLE, "") {
            @Override
            public String getMessage() {
              throw new OutOfMemoryError("unable to create native thread");
            }
          };
      assertThatThrownBy(() -> leader.handle(RUN).get()).isInstanceOf(CancellationException.class);

      cluster.trouble = null;

      assertThat(leader.handle(RUN).get().asText()).isEqualTo("done");
    }
  }

  /** Such a leader soon resigns, so it never lasts until the clean-up of an idle store. */
  @Test
  void runThatFailsOnAFullDiskIsFollowedByACleanUp() throws Exception {
    cluster.trouble = new DiskFullException("The disk is full.", new IOException());
    try (Scheduler leader = lead()) {
      assertFails(leader, RUN, "The disk is full");

      cluster.cleaned.get();
    }
  }

  /** A leader that slept through each would take half an hour. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void idleLeaderHearsOfEveryDeploymentByAnotherProcess(@TempDir Path folder) throws Exception {
    try (Store other = Store.create(new LocalStorage(folder), 1);
        Store own = Store.open(new LocalStorage(folder))) {
      cluster.store = own;
      try (Scheduler unused = lead()) {
        for (byte job = 0; job < 70; job++) {
          other.deploy(new byte[] {job});

          byte seen;
          do {
            seen = cluster.seen.take();
          } while (seen < job);
          assertThat(seen).isEqualTo(job);
        }
      }
    }
  }

  @Test
  @Timeout(30)
  void leaderThatNoExecutorReachesResignsAfterOneRun() throws Exception {
    cluster.trouble = new NoExecutorException("no executor");
    try (Scheduler leader =
        new Scheduler(
            cluster,
            Schedule.OFF,
            new SingleServerElection(),
            new Signal(),
            new CompletableFuture<>(),
            () -> true)) {
      assertFails(leader, new LeaderRequest.Run(Mode.AUTO), "no executor");

      leader.resignation().get();
    }
  }

  @Test
  void aBatchThatComesDuringARunThatPublishesOneAndIsThenHeldStartsAnother() throws Exception {
    var secondRun = new CompletableFuture<Void>();
    cluster.accepted = 2;
    cluster.duringRun =
        () -> {
          cluster.duringRun = () -> secondRun.complete(null);
          cluster.published = 1;
          cluster.accepted = 3;
          throw new DeltaForgeException(ErrorCode.CHECK_FAILED, "held");
        };

    try (Scheduler unused =
        new Scheduler(
            cluster,
            Schedule.NOW,
            new SingleServerElection(),
            new Signal(),
            new CompletableFuture<>())) {
      secondRun.get();
    }
  }

  @Test
  void checkAfterAFullRunFailsOnlyItsCaller() throws Exception {
    cluster.duringMending = () -> Cluster.throwUndeclared(new Exception("Spark has stopped"));
    try (Scheduler leader = lead()) {
      assertFails(leader, new LeaderRequest.Run(Mode.FULL), "Spark has stopped");

      assertThat(leader.handle(RUN).get().asText()).isEqualTo("done");
      cluster.cleaned.get();
    }
  }

  @Test
  void termThatEndsDuringTheCheckAfterAFullRunReleasesItsCaller() {
    var mending = new CompletableFuture<Void>();
    var release = new CompletableFuture<Void>();
    cluster.duringMending =
        () -> {
          mending.complete(null);
          release.join();
        };
    CompletableFuture<JsonNode> answer;
    try (Scheduler leader = lead()) {
      answer = leader.handle(new LeaderRequest.Run(Mode.FULL));
      mending.join();
      leader.handle(RUN).join();
    }

    assertThat(answer).isCancelled();
    release.complete(null);
  }

  private Scheduler lead() {
    return new Scheduler(
        cluster, Schedule.OFF, new SingleServerElection(), new Signal(), new CompletableFuture<>());
  }

  private static void assertFails(Scheduler leader, LeaderRequest request, String message) {
    assertThatThrownBy(() -> leader.handle(request).get())
        .isInstanceOf(ExecutionException.class)
        .cause()
        .isInstanceOf(DeltaForgeException.class)
        .hasMessageContaining(message);
  }

  /** Fails at all that needs a runner, for as long as it has trouble. */
  private static final class Cluster implements LeaderWork {
    final CompletableFuture<Void> cleaned = new CompletableFuture<>();
    final BlockingQueue<Byte> seen = new LinkedBlockingQueue<>();
    volatile long accepted;
    volatile long published;
    volatile Runnable duringRun = () -> {};
    volatile Runnable duringMending = () -> {};
    volatile Store store;
    volatile Exception trouble;

    @Override
    public Optional<Instant> connect() {
      throwUndeclared(trouble);
      return Optional.empty();
    }

    @Override
    public long seemsPending() {
      return accepted - published;
    }

    @Override
    public long seemsPublished() {
      return published;
    }

    @Override
    public Watch watchBatches(Runnable listener) {
      return Watch.NONE;
    }

    @Override
    public Optional<String> approval() {
      return Optional.empty();
    }

    @Override
    public boolean seemsToBuild() {
      Optional.ofNullable(store).flatMap(Store::peekDeployment).ifPresent(job -> seen.add(job[0]));
      return false;
    }

    @Override
    public Watch watchDeployment(Runnable listener) {
      return store == null ? Watch.NONE : store.watchDeployment(listener);
    }

    @Override
    public JsonNode execute(LeaderRequest request, Progress progress) {
      duringRun.run();
      throwUndeclared(trouble);
      return TextNode.valueOf("done");
    }

    @Override
    public Optional<Duration> lastFreshness() {
      return Optional.empty();
    }

    @Override
    public boolean buildDeployment(Progress progress) {
      return false;
    }

    @Override
    public void noteFailure(Failure failure) {}

    @Override
    public void mendBefore(long version) {
      duringMending.run();
    }

    @Override
    public void compact() {}

    @Override
    public void clean() {
      cleaned.complete(null);
    }

    @Override
    public void close() {}

    @SuppressWarnings("unchecked")
    private static <E extends Exception> void throwUndeclared(Exception trouble) throws E {
      if (trouble != null) {
        throw (E) trouble;
      }
    }
  }
}
