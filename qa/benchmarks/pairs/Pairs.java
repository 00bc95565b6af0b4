import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.SmallRuns;
import dev.deltaforge.lifecycle.Lifecycle;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.leader.ClusterRunner;
import dev.deltaforge.worker.leader.Member;
import dev.deltaforge.worker.leader.WorkerPool;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.Worker;
import dev.deltaforge.zset.BlockCache;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Times runs on 16 workers of one core each, over the local store "s": calm, and beside faults. */
public class Pairs {
  static final byte[] SECRET = {1, 2};
  static final int WORKERS = 16;

  public static void main(String[] arguments) throws Exception {
    Storage storage = Storage.at("s");
    if (arguments.length > 0) {
      var host = TaskHost.of(storage, storage, 1, new BlockCache(64 << 20));
      var worker = new Worker(host, storage, SECRET, (link, question) -> {});
      new LinkListener("127.0.0.1", Integer.parseInt(arguments[0]), SECRET, worker::newSession);
      System.out.println();
      System.in.read();
      System.exit(0);
    }

    List<Process> processes = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (int i = 0; i < WORKERS; i++) {
      String command =
          "taskset -c %s java -Xmx1g -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp %s Pairs %s"
              .formatted(16 + i, System.getProperty("java.class.path"), 21000 + i);
      processes.add(new ProcessBuilder(command.split(" ")).start());
      members.add(new Member(new Address("127.0.0.1", 21000 + i), "zone" + i % 3, 1, 1L << 36));
    }
    for (Process process : processes) {
      process.getInputStream().read();
    }

    Store store = Store.open(storage);
    var settings =
        new SmallRuns(Duration.ofSeconds(20), OptionalInt.empty(), 16 << 20, 48, FaultInjection.NONE);
    var large = new ThreadRunner(storage, 16);
    var runner = new ClusterRunner(() -> members, WorkerPool.ofNewWorkers(SECRET), store, settings, large);
    var engine = Lifecycle.engine(store, runner);
    var job = Jobs.current(store);
    var ingest = Jobs.ingest(store, 8);
    StringBuilder calm = new StringBuilder("calm, ms:");
    StringBuilder frozen = new StringBuilder("frozen 100 ms into the run, ms:");
    StringBuilder cpu = new StringBuilder("workers' core-ms in a calm run:");
    for (int tick = 1; tick <= 26; tick++) {
      ingest.submit(Submission.fresh(), List.of(Path.of("c/%03d-day".formatted(tick))));
      boolean strikes = tick > 16 && tick % 2 == 0;
      long victim = processes.get(tick % 13).pid();
      var strike =
          CompletableFuture.runAsync(
              () -> signal(strikes ? "STOP" : "CONT", victim),
              CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS));
      long cpuBefore = coreMillis(processes);
      long start = System.nanoTime();
      engine.run(job, Mode.INCREMENTAL);
      long millis = (System.nanoTime() - start) / 1_000_000;
      if (strikes) {
        frozen.append(" ").append(millis);
      } else if (tick > 8 && tick <= 16) {
        calm.append(" ").append(millis);
        cpu.append(" ").append(coreMillis(processes) - cpuBefore);
      }
      strike.join();
      signal("CONT", victim);
      engine.prepare(job);
    }
    boolean isRight = Lifecycle.engine(store, large).verify(job, store.head().number()).ok();
    System.out.printf("%s%n%s%n%s%nverified: %s%n", calm, cpu, frozen, isRight);
    System.exit(isRight ? 0 : 1);
  }

  static long coreMillis(List<Process> processes) {
    return processes.stream().mapToLong(it -> it.info().totalCpuDuration().get().toMillis()).sum();
  }

  static void signal(String signal, long process) {
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process).start().waitFor();
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
