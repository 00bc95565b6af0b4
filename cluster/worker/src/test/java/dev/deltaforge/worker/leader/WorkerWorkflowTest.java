package dev.deltaforge.worker.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.LostBlockException;
import dev.deltaforge.engine.task.ShuffleBlock;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import dev.deltaforge.engine.task.TaskContext;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.engine.watch.JobHooks;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.zset.io.FileIO;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Four workers on real links. No two attempts send the same, so any mix of them shows in a sum. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerWorkflowTest {
  private static final Messages.Work WORK =
      new Messages.Work(
          new JobName("", "job", "", null, null, List.of(), List.of(), List.of()),
          true,
          false,
          true,
          Duration.ofSeconds(20),
          FaultInjection.NONE,
          "");

  /** What a task does besides. It is static, since tasks are copied. */
  private static volatile BiConsumer<Adder, TaskContext> during;

  private static volatile int shards;

  @TempDir Path folder;
  private final List<Machine> machines = new ArrayList<>();
  private volatile List<Member> members;
  private WorkerPool pool;
  private long term;

  private record Sums(long received, long sent) implements Serializable {}

  /** Adds up its inbox, and sends a random number to each shard of the next stage. */
  private record Adder(int stage, int shard, boolean hasExternalEffects) implements Task<Sums> {
    @Override
    public Sums run(TaskContext context) {
      during.accept(this, context);
      long received = 0;
      for (ShuffleBlock block : context.inbox()) {
        byte[] bytes = new byte[Long.BYTES];
        block.read(0, bytes, 0, bytes.length);
        received += ByteBuffer.wrap(bytes).getLong();
      }

      long sent = 0;
      for (int to = 0; to < shards; to++) {
        long number = ThreadLocalRandom.current().nextLong();
        context.send(stage + 1, to, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
        sent += number;
      }
      return new Sums(received, sent);
    }
  }

  @BeforeEach
  void start() throws IOException {
    during = (task, context) -> {};
    growTo(4);
    pool = newLeader();
  }

  private void growTo(int count) throws IOException {
    shards = count;
    while (machines.size() < count) {
      machines.add(new Machine(folder, "machine-" + machines.size()));
    }
    members = machines.stream().map(Machine::member).toList();
  }

  private void addSpares(int count) throws IOException {
    growTo(shards + count);
    shards -= count;
  }

  @AfterEach
  void stop() throws IOException {
    pool.close();
    for (Machine machine : machines) {
      machine.close();
    }
  }

  @Test
  void aWorkerThatIsKilledBetweenStagesCostsNoNewStart() {
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);

      sent = run(workflow, 1, sent);
      awaitPushes();
      machines.get(1).restart();

      run(workflow, 3, run(workflow, 2, sent));
    }
  }

  @Test
  void aFrozenWorkersTasksGoToItsPartner() {
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      awaitPushes();
      machines.get(2).freeze(true);
      Set<FileIO> ranOn = ConcurrentHashMap.newKeySet();
      during =
          (task, context) ->
              ranOn.add(task.shard() == 2 ? context.files() : machines.get(3).files());

      run(workflow, 2, run(workflow, 1, sent));

      assertThat(ranOn).contains(machines.get(3).files()).doesNotContain(machines.get(2).files());
    }
  }

  @Test
  void theLeaderCarriesWhatWorkersCannotSendEachOther() {
    awaitWorkers();
    machines.forEach(Machine::refuseNewLinks);

    try (Workflow workflow = open()) {
      run(workflow, 2, run(workflow, 1, run(workflow, 0, 0)));
    }
  }

  @Test
  void aLongRunWaitsForTheSilentHolderOfItsBlocks() {
    awaitWorkers();
    machines.forEach(Machine::refuseNewLinks);
    try (var workflow = (WorkerWorkflow) open()) {
      workflow.openedNanos -= Duration.ofHours(1).toNanos();
      long sent = run(workflow, 0, 0);
      machines.forEach(it -> it.freeze(it != machines.get(0)));
      CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS)
          .execute(() -> machines.forEach(it -> it.freeze(false)));

      run(workflow, 1, sent);
    }
  }

  @Test
  void holdersWhoseParcelsAllTakeLongAreWaitedFor() {
    sendToTheOtherPair(/* senders= */ 2, /* blocks= */ 1);
    machines.forEach(Machine::refuseNewLinks);
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      machines.subList(0, 2).forEach(it -> it.slowTo(120_000));

      run(workflow, 1, sent);
    }
  }

  @Test
  void aLoneHolderOnACrawlingLinkIsNot() {
    sendToTheOtherPair(/* senders= */ 1, /* blocks= */ 20);
    machines.forEach(Machine::refuseNewLinks);
    try (var workflow = (WorkerWorkflow) open()) {
      long sent = run(workflow, 0, 0);
      machines.stream()
          .filter(it -> it.member().address().equals(makerOf(workflow, 0).address()))
          .forEach(it -> it.slowTo(30_000));

      assertThatThrownBy(() -> run(workflow, 1, sent)).isInstanceOf(LostBlockException.class);
    }
  }

  @Test
  void aLongRunGivesUpOnASilentHolderBeforeItsReaderDoes() {
    try (var workflow = (WorkerWorkflow) open()) {
      workflow.openedNanos -= Duration.ofHours(1).toNanos();
      Connection holder = pool.to(members.get(0).address());

      assertThat(workflow.waitsFor(holder, Duration.ofSeconds(25).toNanos())).isTrue();
      assertThat(workflow.waitsFor(holder, Duration.ofSeconds(45).toNanos())).isFalse();
    }
  }

  @Test
  void aLongRunDoesNotWaitForAWholeZone() throws IOException {
    growTo(6);
    spreadOverThreeZones();
    try (var workflow = (WorkerWorkflow) open()) {
      workflow.openedNanos -= Duration.ofHours(1).toNanos();
      run(workflow, 0, 0);
      Connection holder = pool.to(members.get(0).address());
      long waited = Duration.ofSeconds(5).toNanos();

      machines.get(0).freeze(true);
      awaitThat(() -> !holder.answers() && workflow.waitsFor(holder, waited));
      machines.get(3).freeze(true);
      awaitThat(() -> !workflow.waitsFor(holder, waited));
    }
  }

  @Test
  void aWorkerWithoutATaskIsToldToKeepItsPieces() {
    try (Workflow workflow = open()) {
      workflow.run(new Stage<>(0, "one task", List.of(1), List.of(new Adder(0, 0, false))));

      awaitThat(() -> machines.stream().allMatch(Machine::holdsAWorkflow));
    }
    awaitThat(() -> machines.stream().noneMatch(Machine::holdsAWorkflow));
  }

  private void sendToTheOtherPair(int senders, int blocks) {
    awaitWorkers();
    during =
        (task, context) -> {
          for (int n = 0; n < blocks && task.stage() == 0 && task.shard() < senders; n++) {
            context.send(1, (task.shard() + 2) % shards, new byte[500_000]);
          }
        };
  }

  private static Connection makerOf(WorkerWorkflow workflow, int shard) {
    return workflow.winners.values().stream()
        .filter(it -> it.shard() == shard)
        .findAny()
        .orElseThrow()
        .maker();
  }

  private void spreadOverThreeZones() {
    members =
        IntStream.range(0, shards)
            .mapToObj(n -> new Member(members.get(n).address(), "zone-" + n % 3, 1, 0))
            .toList();
  }

  @Test
  void aSlowTaskIsHedged() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    during =
        (task, context) -> {
          if (task.stage() == 0 && task.shard() == 0 && !context.isRetry()) {
            end.join();
          }
        };

    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      end.complete(null);

      run(workflow, 1, sent);
      assertThat(workflow.counts().speculated()).isPositive();
    }
  }

  @Test
  void tasksThatAreAllLongAreNotAllRepeated() throws IOException {
    addSpares(4);
    CompletableFuture<Void> end = new CompletableFuture<>();
    CompletableFuture<Void> nearly = new CompletableFuture<>();
    AtomicInteger lateAttempts = new AtomicInteger();
    during =
        (task, context) -> {
          // On a busy machine a worker may seem silent before, which is another matter.
          lateAttempts.addAndGet(
              nearly.completeOnTimeout(null, 9, TimeUnit.SECONDS).isDone() ? 1 : 0);
          end.completeOnTimeout(null, 11, TimeUnit.SECONDS).join();
        };

    try (Workflow workflow = open()) {
      run(workflow, 0, 0);

      assertThat(lateAttempts).hasValueLessThan(2);
    }
  }

  @Test
  void aSpareTakesALongTaskThatQueuesOnThePartner() throws IOException {
    addSpares(1);
    CompletableFuture<Integer> onTheSpare = bounded();
    during =
        (task, context) -> {
          if (machineOf(context) == 4) {
            onTheSpare.complete(task.shard());
          }
          onTheSpare.join();
        };

    try (Workflow workflow = open()) {
      // As after a restart. A spare has no shadows that would end its probation.
      pool.to(members.get(4).address()).standing().putOnProbation();
      machines.get(2).close();
      awaitThat(() -> !pool.hears(members.get(2).address()));
      run(workflow, 1, run(workflow, 0, 0));

      assertThat(onTheSpare).isCompletedWithValue(2);
    }
  }

  @Test
  void secondAttemptsThatFailDoNotFailASoundFirstOne() throws IOException {
    addSpares(8);
    AtomicInteger failures = new AtomicInteger();
    during =
        (task, context) -> {
          if (task.shard() == 0 && machineOf(context) != 0) {
            failures.incrementAndGet();
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No route to the store");
          } else if (task.shard() == 0) {
            awaitThat(() -> failures.get() >= 5);
            LockSupport.parkNanos(2_000_000_000);
          }
        };

    try (Workflow workflow = open()) {
      run(workflow, 0, 0);
    }
  }

  @Test
  void anOwnerThatWasBusyForAMomentTakesItsQueuedTaskBack() {
    CompletableFuture<Void> onTheOwner = bounded();
    try (Workflow workflow = open()) {
      Standing owner = pool.to(members.get(2).address()).standing();
      owner.began(0, 0);
      owner.expect(0, 0, System.nanoTime(), System.nanoTime());
      during =
          (task, context) -> {
            owner.hear(new Messages.Retries(0, 0));
            if (machineOf(context) == 2) {
              onTheOwner.complete(null);
            }
            onTheOwner.join();
          };

      run(workflow, 0, 0);
    }
  }

  @Test
  void aFirstRetryNeedsNoOrder() {
    during =
        (task, context) -> {
          if (!context.isRetry()) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The store is busy.");
          }
        };
    try (Workflow workflow = open()) {
      run(workflow, 1, run(workflow, 0, 0));

      assertThat(workflow.counts().retried()).isPositive();
      assertThat(((WorkerWorkflow) workflow).winners.keySet()).anyMatch(it -> it < shards);
    }
  }

  @Test
  void aShadowThatIsFirstCountsAndItsPartnerIsNotBlamed() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    during =
        (task, context) -> {
          if (task.shard() == 2 && machineOf(context) != 2 && task.stage() == 0) {
            end.join();
          }
        };

    try (Workflow workflow = open()) {
      pool.to(members.get(2).address()).standing().putOnProbation();
      long sent = run(workflow, 0, 0);
      assertThat(pool.to(members.get(3).address()).isFit()).isTrue();

      machines.get(2).restart();
      run(workflow, 1, sent);
    } finally {
      end.complete(null);
    }
  }

  @Test
  void aWorkerWhoseTasksFailCausesNoMoreRetries() {
    during =
        (task, context) -> {
          if (context.files().equals(machines.get(0).files())) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No space left on device");
          }
        };

    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      long retried = workflow.counts().retried();
      run(workflow, 2, run(workflow, 1, sent));

      assertThat(workflow.counts().retried()).isPositive().isEqualTo(retried);
    }
  }

  @Test
  void injectedFailuresStrikeRetriesToo() {
    var failing = new FaultInjection(1, 0);
    var work = new Messages.Work(WORK.job(), true, false, true, WORK.recordBudget(), failing, "");

    try (Workflow workflow = open(work)) {
      assertThatThrownBy(() -> run(workflow, 0, 0)).hasMessageContaining("on purpose");
    }
  }

  @Test
  void aTaskMayFailNineTimes() {
    AtomicInteger failuresLeft = new AtomicInteger(9);
    during =
        (task, context) -> {
          if (task.shard() == 0 && failuresLeft.getAndDecrement() > 0) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "The store is busy.");
          }
        };

    try (Workflow workflow = open()) {
      run(workflow, 1, run(workflow, 0, 0));
    }

    assertThat(failuresLeft).hasNegativeValue();
  }

  @Test
  void aLackOfMemoryThatTheJobHasCaughtFailsTheTask() {
    during = (task, context) -> JobHooks.caught(new OutOfMemoryError("Java heap space"));

    try (Workflow workflow = open()) {
      assertThatThrownBy(() -> run(workflow, 0, 0)).isInstanceOf(OutOfMemoryError.class);
    }
  }

  @Test
  void soDoesOneForWhichTheJobThrowsItsOwnException() {
    during =
        (task, context) -> {
          JobHooks.caught(new OutOfMemoryError("Java heap space"));
          throw new DeltaForgeException(ErrorCode.USER_CODE, "The job failed in a step.");
        };

    try (Workflow workflow = open()) {
      assertThatThrownBy(() -> run(workflow, 0, 0)).isInstanceOf(OutOfMemoryError.class);
    }
  }

  @Test
  void soDoesOneThatAFutureReportsOnAnotherThread() {
    var report = new ExecutionException(new OutOfMemoryError("Java heap space"));
    during = (task, context) -> CompletableFuture.runAsync(() -> JobHooks.caught(report)).join();

    try (Workflow workflow = open()) {
      assertThatThrownBy(() -> run(workflow, 0, 0)).isInstanceOf(OutOfMemoryError.class);
    }
  }

  @Test
  void aPairThatFailsIsPassedOver() {
    during =
        (task, context) -> {
          if (machineOf(context) < 2) {
            throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "No route to the store");
          }
        };
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);

      run(workflow, 2, run(workflow, 1, sent));

      assertThat(members.subList(0, 2)).noneMatch(it -> pool.to(it.address()).isSound());
    }
  }

  @Test
  void aTaskWhoseLinksBreakGivesUpAfterTwoWorkersAndBlamesNoRecord() {
    Set<Integer> struck = ConcurrentHashMap.newKeySet();
    during =
        (task, context) -> {
          struck.add(machineOf(context));
          pool.to(members.get(machineOf(context)).address()).close();
        };
    try (Workflow workflow = open()) {
      var maps = new Stage<>(0, "maps", List.of(), List.of(new Adder(0, 0, false)));

      assertThatThrownBy(() -> workflow.run(maps)).hasMessageContaining("lost two workers");
      assertThat(struck).hasSize(2);
    }
  }

  @Test
  void aFailedStageDoesNotWaitForAWorkerWhoseDiskHangs() {
    CompletableFuture<Void> hangs = new CompletableFuture<>();
    CompletableFuture<Void> disk = new CompletableFuture<>();
    during =
        (task, context) -> {
          if (task.shard() == 0) {
            hangs.complete(null);
            disk.join();
          }
          hangs.join();
          throw new DeltaForgeException(ErrorCode.USER_CODE, "The job threw.");
        };
    try (Workflow workflow = open()) {
      assertThatThrownBy(() -> run(workflow, 0, 0)).hasMessage("The job threw.");
      assertThat(pool.to(members.get(0).address()).isFree()).isFalse();
    } finally {
      disk.complete(null);
    }
  }

  @Test
  void blocksWithoutRoomFailTheirTask() {
    during =
        (task, context) -> {
          if (task.stage() == 0 && task.shard() == 0) {
            context.send(1, 2, new byte[Machine.TASK_BYTES]);
          }
        };
    machines.subList(1, 4).forEach(Machine::loseScratchFolder);
    try (Workflow workflow = open()) {
      run(workflow, 1, run(workflow, 0, 0));

      assertThat(((WorkerWorkflow) workflow).winners.values())
          .filteredOn(it -> it.done().reached().containsKey(2))
          .filteredOn(it -> it.maker().address().equals(members.get(0).address()))
          .hasSizeGreaterThan(1);
    }
  }

  private record Calls(boolean hasFailedCalls, boolean savesAnswers)
      implements Serializable, Workflow.Caller {}

  /** Its calls fail on some machines. */
  private record Caller(int shard, Set<String> failsOn, boolean savesAnswers)
      implements Task<Calls> {
    @Override
    public boolean hasExternalEffects() {
      return true;
    }

    @Override
    public Calls run(TaskContext context) {
      return new Calls(failsOn.contains(((Storage) context.files()).location()), savesAnswers);
    }
  }

  @Test
  void callsThatFailGoToOtherWorkersUnlessAnswersWouldBeLost() {
    try (Workflow workflow = open()) {
      assertThat(callsFail(workflow, 0, /* machinesThatFail= */ 1, /* saves= */ true)).isTrue();
      assertThat(callsFail(workflow, 1, /* machinesThatFail= */ 4, /* saves= */ false)).isTrue();
      assertThat(workflow.counts().retried()).isEqualTo(2);
      assertThat(members).allMatch(it -> pool.to(it.address()).standing().mayCall());

      assertThat(callsFail(workflow, 2, /* machinesThatFail= */ 2, /* saves= */ false)).isFalse();
      assertThat(members.subList(0, 2)).noneMatch(it -> pool.to(it.address()).standing().mayCall());
    }
  }

  private boolean callsFail(Workflow workflow, int stage, int machinesThatFail, boolean saves) {
    Set<String> failing = new HashSet<>();
    machines
        .subList(0, machinesThatFail)
        .forEach(it -> failing.add(((Storage) it.files()).location()));
    var calls = new Stage<>(stage, "calls", List.of(), List.of(new Caller(0, failing, saves)));
    return workflow.run(calls).get(0).hasFailedCalls();
  }

  @Test
  void aWorkerThatHasNeverAnsweredIsNotInReach() {
    machines.get(0).refuseNewLinks();

    assertThat(pool.reaches(members.get(0).address())).isFalse();
  }

  private int machineOf(TaskContext context) {
    return machines.stream().map(Machine::files).toList().indexOf(context.files());
  }

  @Test
  void blocksThatDieWithAPairStartTheRunAgain() {
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      machines.forEach(Machine::restart);

      assertThatThrownBy(() -> run(workflow, 1, sent)).isInstanceOf(LostBlockException.class);
    }
  }

  @Test
  void aTaskThatCallsAServiceNeverRunsTwiceAtOnce() {
    AtomicInteger newest = new AtomicInteger();
    AtomicInteger overlaps = new AtomicInteger();
    CompletableFuture<Void> firstHasEnded = new CompletableFuture<>();
    during =
        (task, context) -> {
          int own = newest.incrementAndGet();
          if (own > 1) {
            firstHasEnded.join();
            return;
          }
          machines.stream()
              .filter(it -> it.files().equals(context.files()))
              .forEach(it -> it.freeze(true));
          try {
            while (overlaps.get() == 0) {
              boolean hasSuccessor = newest.get() > own;
              context.checkWanted();
              overlaps.addAndGet(hasSuccessor ? 1 : 0);
              LockSupport.parkNanos(10_000_000);
            }
          } finally {
            firstHasEnded.complete(null);
          }
        };

    try (Workflow workflow = open()) {
      workflow.run(new Stage<>(0, "calls", List.of(), List.of(new Adder(0, 0, true))));
    }

    assertThat(newest).hasValue(2);
    assertThat(overlaps).hasValue(0);
  }

  @Test
  void workersThatAreOnlySlowStartARunAgainJustOnce() {
    for (boolean isFirst : List.of(true, false)) {
      try (Workflow workflow = open()) {
        long sent = run(workflow, 0, 0);
        awaitPushes();
        List<Machine> pair = machines.subList(0, 2);
        pair.forEach(it -> it.freeze(true));

        if (isFirst) {
          assertThatThrownBy(() -> run(workflow, 1, sent)).isInstanceOf(LostBlockException.class);
          pair.forEach(it -> it.freeze(false));
        } else {
          CompletableFuture.delayedExecutor(6, TimeUnit.SECONDS)
              .execute(() -> pair.forEach(it -> it.freeze(false)));
          run(workflow, 1, sent);
        }
      }
    }
  }

  @Test
  void ownersThatHaveLongBeenGoneFailNoTask() throws IOException {
    growTo(6);
    List<Member> listed = members.subList(4, 6);
    Pairs outdated = new Pairs(members.stream().map(Member::address).toList());
    machines.subList(0, 4).forEach(it -> it.freeze(true));
    CompletableFuture<Void> tending =
        CompletableFuture.runAsync(
            () -> {
              while (members != null) {
                pool.tend(Pairs.NONE, listed);
                LockSupport.parkNanos(50_000_000);
              }
            });

    try (Workflow workflow =
        new WorkerWorkflow(
            pool.crewOf(outdated, () -> listed, shards, 8),
            WORK,
            shards,
            shards,
            failure -> failure)) {
      run(workflow, 1, run(workflow, 0, 0));
    } finally {
      members = null;
      tending.join();
    }
  }

  @Test
  void aFailedStageEndsOnlyOnceItsSilentCallsHave() {
    AtomicBoolean hasReturned = new AtomicBoolean();
    CompletableFuture<Boolean> calledAfterwards = new CompletableFuture<>();
    try (Workflow workflow = open()) {
      during =
          (task, context) -> {
            machines.get(0).freeze(true);
            workflow.abandon();
            try {
              for (boolean isLate = false; !isLate; LockSupport.parkNanos(10_000_000)) {
                isLate = hasReturned.get();
                context.checkWanted();
              }
              calledAfterwards.complete(true);
            } finally {
              calledAfterwards.complete(false);
            }
          };
      var calls = new Stage<>(0, "calls", List.of(), List.of(new Adder(0, 0, true)));

      assertThatThrownBy(() -> workflow.run(calls)).isInstanceOf(CancellationException.class);
      hasReturned.set(true);

      assertThat(calledAfterwards.join()).isFalse();
    }
  }

  @Test
  void aLeaderThatHasBeenReplacedLosesItsWorkers() {
    try (WorkerPool old = pool;
        Workflow itsRun = open()) {
      long sent = run(itsRun, 0, 0);
      pool = newLeader();

      try (Workflow workflow = open()) {
        assertThatThrownBy(() -> run(itsRun, 1, sent)).isInstanceOf(DeltaForgeException.class);
        run(workflow, 1, run(workflow, 0, 0));
      }
      assertThat(old.hears(members.get(0).address())).isFalse();
    }
  }

  @Test
  void aWorkerThatComesBackAndCannotPushCountsOnlyOnceItHasKeptUp() {
    awaitWorkers();
    machines.get(0).refuseNewLinks();
    Connection before = pool.to(members.get(2).address());
    machines.get(2).restart();
    awaitThat(before.link()::isClosed);
    Map<Integer, Set<FileIO>> ranOn = new ConcurrentHashMap<>();
    during =
        (task, context) -> {
          if (task.shard() == 2) {
            ranOn
                .computeIfAbsent(task.stage(), any -> ConcurrentHashMap.newKeySet())
                .add(context.files());
          }
        };

    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      assertThat(((WorkerWorkflow) workflow).winners.values())
          .noneMatch(it -> it.maker().address().equals(before.address()));
      awaitThat(() -> ranOn.get(0).contains(machines.get(2).files()));

      for (int stage = 1; pool.to(before.address()).standing().isOnProbation(); stage++) {
        sent = run(workflow, stage, sent);
      }
    }
  }

  @Test
  void manyWorkersSendOverAGridThatOutlastsALoss() throws IOException {
    growTo(14);
    try (Workflow workflow = open()) {
      long sent = run(workflow, 1, run(workflow, 0, 0));
      awaitPushes();
      assertThat(((WorkerWorkflow) workflow).winners.values())
          .allMatch(it -> it.routes().places().size() == 4);

      machines.get(5).restart();
      sent = run(workflow, 2, sent);
      awaitPushes();
      // Not one whose relay is 5: to lose both places of a piece starts the run again.
      machines.get(11).freeze(true);

      run(workflow, 4, run(workflow, 3, sent));
    }
  }

  @Test
  void aGridOutlastsTheLossOfAZone() throws IOException {
    growTo(18);
    spreadOverThreeZones();
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);
      awaitPushes();

      IntStream.range(0, shards / 3).forEach(n -> machines.get(3 * n).freeze(true));

      run(workflow, 2, run(workflow, 1, sent));
    }
  }

  @Test
  void relaysPassPiecesOnBeforeTheNextStageStarts() throws IOException {
    growTo(16);
    int bytes = 200_000;
    during =
        (task, context) -> {
          if (task.stage() == 0 && task.shard() == 1) {
            context.send(1, 9, new byte[bytes]);
            context.send(1, 10, new byte[bytes]);
          }
        };
    try (Workflow workflow = open()) {
      long sent = run(workflow, 0, 0);

      // At most one of the two is the relay.
      awaitThat(() -> machines.subList(9, 11).stream().allMatch(it -> it.bytesCarried() > bytes));
      run(workflow, 1, sent);
    }
  }

  @Test
  void piecesOfManyParcelsArriveByPushAndThroughTheLeader() {
    during =
        (task, context) -> {
          for (int block = 0; block < 40; block++) {
            context.send(task.stage() + 1, (task.shard() + 2) % shards, new byte[200_000]);
          }
          assertThat(context.inbox()).hasSize(task.stage() == 0 ? 0 : 40 + shards);
        };
    awaitWorkers();
    machines.get(0).refuseNewLinks();

    try (Workflow workflow = open()) {
      run(workflow, 2, run(workflow, 1, run(workflow, 0, 0)));
    }
  }

  @Test
  void randomFaultsAndLeadersNeverMixAttempts() {
    Random random = new Random(73);
    int finished = 0;
    long repeated = 0;
    for (int round = 0; round < 25; round++) {
      Machine victim = machines.get(random.nextInt(shards));
      int stageOfFault = random.nextInt(4);
      Runnable fault = random.nextBoolean() ? victim::restart : () -> victim.freeze(true);
      AtomicBoolean hasStruck = new AtomicBoolean();
      during =
          (task, context) -> {
            if (task.stage() == stageOfFault && !hasStruck.getAndSet(true)) {
              CompletableFuture.runAsync(fault, work -> new Thread(work).start()).join();
            }
          };

      try (Workflow workflow = open()) {
        long sent = 0;
        for (int stage = 0; stage < 5; stage++) {
          sent = run(workflow, stage, sent);
        }
        finished++;
        repeated += workflow.counts().retried() + workflow.counts().speculated();
      } catch (LostBlockException allowed) {
        repeated++;
      }
      victim.freeze(false);
      if (random.nextInt(5) == 0) {
        pool.close();
        pool = newLeader();
      }
    }

    assertThat(finished).isGreaterThan(12);
    assertThat(repeated).isGreaterThan(5);
  }

  private WorkerPool newLeader() {
    return WorkerPool.ofTerm(++term, Machine.SECRET);
  }

  private void awaitWorkers() {
    awaitThat(() -> members.stream().filter(it -> !pool.hears(it.address())).count() == 0);
  }

  private Workflow open() {
    return open(WORK);
  }

  private Workflow open(Messages.Work work) {
    awaitWorkers();
    Pairs pairs = new Pairs(members.stream().limit(shards).map(Member::address).toList());
    return new WorkerWorkflow(
        pool.crewOf(pairs, () -> members, shards, 8), work, shards, shards, failure -> failure);
  }

  /**
   * Runs a stage, checks that it got what the last one's winners sent, and returns what it sent.
   */
  private static long run(Workflow workflow, int stage, long sentBefore) {
    List<Adder> tasks =
        IntStream.range(0, shards).mapToObj(shard -> new Adder(stage, shard, false)).toList();
    List<Sums> sums = workflow.run(new Stage<>(stage, "stage " + stage, List.of(stage + 1), tasks));
    assertThat(sums.stream().mapToLong(Sums::received).sum()).isEqualTo(sentBefore);
    return sums.stream().mapToLong(Sums::sent).sum();
  }

  /** Pushes have no acknowledgement, so this waits until the links have fallen quiet. */
  private void awaitPushes() {
    for (long before = -1, now;
        (now = machines.stream().mapToLong(Machine::bytesCarried).sum()) != before;
        before = now) {
      LockSupport.parkNanos(1_000_000_000);
    }
  }

  /** Returns one that fails the tasks that wait for it in vain, so that the machines can close. */
  private static <T> CompletableFuture<T> bounded() {
    return new CompletableFuture<T>().orTimeout(200, TimeUnit.SECONDS);
  }

  private static void awaitThat(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(10_000_000);
    }
  }
}
