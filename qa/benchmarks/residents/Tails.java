package dev.deltaforge.worker.leader;

import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.task.*;
import dev.deltaforge.worker.task.Messages;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.*;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The real scheduler and exchange on 36 owners and 8 spares, whose tasks only sleep. A task takes
 * half as long again outside its pair, and twice as long on a spare. See ./run.
 */
public final class Tails {
  private static final int OWNERS = 36;
  private static final int VICTIM = 7;
  private static final List<Machine> MACHINES = new ArrayList<>();
  private static final Map<Object, Integer> NUMBERS = new HashMap<>();
  private static final List<Lock> CORES = new ArrayList<>();
  private static final AtomicLong BUSY_NANOS = new AtomicLong();
  private static volatile double slowness = 1;
  private static volatile boolean stalls;
  private static volatile int waves = 1;
  private static WorkerPool pool;
  private static long term;

  /** Returns what it has sent less what it has received, so a run's results add up to 0. */
  private record Sleeper(long seed, int stage, int shard, int millis, boolean sends)
      implements Task<Long> {
    public Long run(TaskContext context) {
      int machine = NUMBERS.get(context.files());
      double time = millis * Math.exp(0.12 * new SplittableRandom(seed + machine).nextGaussian());
      time *= (machine / 2 == shard / waves / 2 ? 1 : machine < OWNERS ? 1.5 : 2) / waves;
      time *= machine == VICTIM ? slowness : 1;
      // A machine has two threads, which must take its one core in the order of its queue.
      LockSupport.parkNanos(millis * 4000L * (machine == shard / waves ? shard % waves : waves));
      CORES.get(machine).lock();
      long start = System.nanoTime();
      try {
        if (stalls && machine == new SplittableRandom(seed).nextInt(OWNERS)) {
          LockSupport.parkNanos(150_000_000);
        }
        for (long end = System.nanoTime() + (long) (time * 1e6); System.nanoTime() < end; ) {
          context.checkWanted();
          LockSupport.parkNanos(2_000_000);
        }
      } finally {
        BUSY_NANOS.addAndGet(System.nanoTime() - start);
        CORES.get(machine).unlock();
      }
      long sum = -context.inbox().stream().mapToLong(Tails::numberIn).sum();
      for (int to = 0; sends && to < OWNERS * waves; to++) {
        long number = ThreadLocalRandom.current().nextLong();
        context.send(stage + 1, to, ByteBuffer.allocate(500).putLong(number).array());
        sum += number;
      }
      return sum;
    }
  }

  private static long numberIn(ShuffleBlock block) {
    return ByteBuffer.wrap(block.toArray()).getLong();
  }

  public static void main(String[] args) throws Exception {
    for (int n = 0; n < OWNERS + 8; n++) {
      MACHINES.add(new Machine(Path.of(args[0]), "machine-" + n));
      NUMBERS.put(MACHINES.get(n).files(), n);
      CORES.add(new ReentrantLock(true));
    }
    Machine victim = MACHINES.get(VICTIM);
    reset();
    var unused = run(0, 60, 5, 0, stage -> {});

    if (!args[1].equals("long")) {
      measure("short", 5, 7, 20, 0, stage -> {});
      measure("short, 1% fail", 9, 7, 20, 0.01, stage -> {});
      stalls = true;
      measure("short, one stalls 0.15 s", 5, 7, 20, 0, stage -> {});
      stalls = false;
      measure("short, one killed", 5, 7, 20, 0, at(3, victim::restart));
      measure("short, one frozen", 5, 7, 20, 0, at(3, () -> victim.freeze(true)));
      Runnable zone = () -> IntStream.range(0, 14).forEach(n -> MACHINES.get(3 * n).freeze(true));
      measure("short, a zone frozen", 3, 7, 20, 0, at(3, zone));
    }
    if (!args[1].equals("short")) {
      waves = args.length > 2 ? Integer.parseInt(args[2]) : 1;
      measure("long", 1, 1, 5000, 0, stage -> {});
      Runnable doubt = () -> pool.to(victim.member().address()).standing().putOnProbation();
      measure("long, one on probation", 1, 1, 5000, 0, at(0, doubt));
      slowness = 2;
      measure("long, one 2 times slower", 1, 1, 5000, 0, stage -> {});
      slowness = 4;
      measure("long, one 4 times slower", 1, 1, 5000, 0, stage -> {});
    }
    System.exit(0);
  }

  private static IntConsumer at(int stage, Runnable fault) {
    return now -> Optional.of(fault).filter(any -> now == stage).ifPresent(Runnable::run);
  }

  /** Prints the mean of a run's time, and of its tasks' time. */
  private static void measure(
      String name, int runs, int stages, int millis, double fail, IntConsumer before) {
    long nanos = 0;
    BUSY_NANOS.set(0);
    for (int seed = 1; seed <= runs; seed++) {
      reset();
      nanos -= System.nanoTime();
      for (IntConsumer fault = before; !run(seed, stages, millis, fail, fault); ) {
        fault = stage -> {};
      }
      nanos += System.nanoTime();
    }
    System.out.printf("%s: %.2f s, busy %.1f%n", name, nanos / 1e9 / runs, BUSY_NANOS.get() / 1e9 / runs);
  }

  /** A new leader knows of no fault. */
  private static void reset() {
    MACHINES.forEach(it -> it.freeze(false));
    Optional.ofNullable(pool).ifPresent(WorkerPool::close);
    pool = WorkerPool.ofTerm(++term, Machine.SECRET);
    do {
      LockSupport.parkNanos(150_000_000);
    } while (MACHINES.stream().filter(it -> !pool.hears(it.member().address())).count() > 0);
  }

  /** Returns false if the run must start again. */
  private static boolean run(long seed, int stages, int millis, double fail, IntConsumer before) {
    List<Member> members =
        IntStream.range(0, MACHINES.size())
            .mapToObj(n -> new Member(MACHINES.get(n).member().address(), "zone-" + n % 3, 1, 0))
            .toList();
    Pairs pairs = new Pairs(members.stream().limit(OWNERS).map(Member::address).toList());
    var job = new JobName("", "job", "", null, null, List.of(), List.of(), List.of());
    var work =
        new Messages.Work(
            job, true, false, true, Duration.ofMinutes(1), new FaultInjection(fail, 0), "");
    Crew crew = pool.crewOf(pairs, () -> members, OWNERS * waves, 8);
    try (Workflow workflow = new WorkerWorkflow(crew, work, OWNERS * waves, OWNERS, it -> it)) {
      long sum = 0;
      for (int stage = 0; stage < stages; stage++) {
        before.accept(stage);
        boolean sends = stage + 1 < stages;
        List<Sleeper> tasks = new ArrayList<>();
        for (int shard = 0; shard < OWNERS * waves; shard++) {
          tasks.add(new Sleeper(10_000 * seed + 100 * stage, stage, shard, millis, sends));
        }
        List<Integer> next = List.of(stage + 1);
        sum += workflow.run(new Stage<>(stage, "", next, tasks)).stream().mapToLong(it -> it).sum();
      }
      if (sum != 0) {
        throw new AssertionError("The tasks did not get what the winners sent.");
      }
      return true;
    } catch (LostBlockException e) {
      return false;
    }
  }
}
