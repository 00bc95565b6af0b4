package dev.deltaforge.worker.leader;

import com.sun.management.OperatingSystemMXBean;
import dev.deltaforge.engine.Engine;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.engine.job.JobName;
import dev.deltaforge.engine.local.TaskHost;
import dev.deltaforge.engine.local.ThreadRunner;
import dev.deltaforge.engine.run.Phases;
import dev.deltaforge.engine.task.FaultInjection;
import dev.deltaforge.engine.task.Runner;
import dev.deltaforge.engine.task.Workflow;
import dev.deltaforge.formats.ingest.Ingest;
import dev.deltaforge.lifecycle.deploy.Jobs;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.LinkListener;
import dev.deltaforge.worker.task.Messages;
import dev.deltaforge.worker.task.Worker;
import dev.deltaforge.zset.BlockCache;
import dev.deltaforge.engine.task.Stage;
import dev.deltaforge.engine.task.Task;
import java.io.*;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.stream.IntStream;

/** A real engine and leader, with hundreds of links to workers in one other JVM. See ./run. */
public final class WideTicks {
  private static final byte[] SECRET = {1};
  private static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 21_000;
  private static final int WARM_UP = 8;

  /** Takes {@code workers STORE LINKS WORKERS}, or {@code leader STORE LINKS FAIL_SHARE TICK…}. */
  public static void main(String[] args) throws Exception {
    Store store = Store.open(Storage.at(args[1]));
    int links = Integer.parseInt(args[2]);
    if (args[0].equals("workers")) {
      serve(store.storage(), links, Integer.parseInt(args[3]));
    } else {
      lead(store, links, Double.parseDouble(args[3]), List.of(args).subList(4, args.length));
    }
    System.exit(0);
  }

  /** One worker can stand for many, since 400 real ones would need 60,000 threads. */
  private static void serve(Storage storage, int links, int count) throws Exception {
    int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / count);
    List<Worker> workers = new ArrayList<>();
    for (int n = 0; n < count; n++) {
      var cache = new BlockCache((1L << 30) / count);
      TaskHost host = TaskHost.within(threads * (400L << 20), storage, storage, threads, cache);
      workers.add(new Worker(host, storage, SECRET, (link, question) -> {}));
    }
    for (int n = 0; n < links; n++) {
      new LinkListener(HOST, FIRST_PORT + 10 * links + n, SECRET, workers.get(n % count)::newSession);
    }
    Thread.sleep(Long.MAX_VALUE);
  }

  /** Saves the stages for {@link Replay} as it closes, if it had the maps' too. */
  @SuppressWarnings("unchecked")
  private static Workflow recording(Workflow real, Messages.Work work) {
    ArrayList<Replay.Recorded> stages = new ArrayList<>();
    InvocationHandler recorder =
        (proxy, method, args) -> {
          Object result = method.invoke(real, args);
          if (method.getName().equals("run") && args[0] instanceof Stage<?> it) {
            var tasks = (List<Task<Serializable>>) it.tasks();
            stages.add(new Replay.Recorded(it.number(), it.sendsTo(), tasks, (List<?>) result));
          } else if (method.getName().equals("close") && stages.size() > 3) {
            try (var out = new ObjectOutputStream(new FileOutputStream(System.getProperty("record")))) {
              out.writeObject(work);
              out.writeObject(stages);
            }
          }
          return result;
        };
    return (Workflow)
        Proxy.newProxyInstance(Workflow.class.getClassLoader(), new Class<?>[] {Workflow.class}, recorder);
  }

  private static void lead(Store store, int links, double fail, List<String> ticks)
      throws Exception {
    List<Member> members =
        IntStream.range(0, links)
            .mapToObj(n -> new Member(new Address(HOST, FIRST_PORT + 10 * links + n), "", 1, 0))
            .toList();
    Pairs pairs = new Pairs(members.stream().map(Member::address).toList());
    WorkerPool pool = WorkerPool.ofNewWorkers(SECRET);
    while (pairs.owners().stream().filter(pool::hears).count() < links) {
      Thread.sleep(200);
    }
    Runner runner =
        new Runner() {
          public int shards(long bytes, int partitions) {
            return links;
          }

          public Workflow open(JobCode job, int shards) {
            var faults = new FaultInjection(fail, 0);
            var work =
                new Messages.Work(
                    JobName.of(job), true, false, true, Duration.ofMinutes(1), faults, "");
            Crew crew = pool.crewOf(pairs, () -> members, shards, 48);
            Workflow real = new WorkerWorkflow(crew, work, shards, shards, failure -> failure);
            return System.getProperty("record") == null ? real : recording(real, work);
          }

          public void close() {}
        };

    JobCode job = Jobs.current(store);
    Engine engine = new Engine(store, runner, Phases.NONE);
    Ingest ingest = new Ingest(store, job, 2);
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    var threads = ManagementFactory.getThreadMXBean();
    ProcessHandle other = ProcessHandle.of(Long.getLong("workers")).orElseThrow();
    Map<String, List<Double>> figures = new LinkedHashMap<>();
    for (int tick = 0; tick < ticks.size(); tick++) {
      try (var files = Files.list(Path.of(ticks.get(tick)))) {
        ingest.submit(Submission.fresh(), files.sorted().toList());
      }
      Thread.sleep(300);
      long workers = other.info().totalCpuDuration().orElseThrow().toNanos();
      long process = system.getProcessCpuTime();
      long thread = threads.getCurrentThreadCpuTime();
      RunReport report = engine.run(job, Mode.INCREMENTAL);
      Map<String, Double> now = new LinkedHashMap<>();
      now.put("run", report.wallS());
      now.put("stages", report.stages().stream().mapToDouble(it -> it.wallS()).sum());
      now.put("leader-thread", (threads.getCurrentThreadCpuTime() - thread) / 1e9);
      now.put("leader-cpu", (system.getProcessCpuTime() - process) / 1e9);
      now.put("workers-cpu", (other.info().totalCpuDuration().get().toNanos() - workers) / 1e9);
      now.put("tasks-cpu", report.cpuS());
      now.put("hedges", (double) report.tasks().speculated());
      if (Boolean.getBoolean("verbose")) {
        System.out.println(now + " " + report.tasks());
        report.stages().forEach(it -> System.out.printf("%d:%.3f ", it.tasks(), it.wallS()));
        System.out.println();
      }
      if (tick >= WARM_UP) {
        now.forEach((name, it) -> figures.computeIfAbsent(name, any -> new ArrayList<>()).add(it));
      }
    }
    figures.values().forEach(Collections::sort);
    figures.forEach((name, all) -> System.out.printf("%s %.3f, ", name, all.get(all.size() / 2)));
    Engine alone = new Engine(store, new ThreadRunner(store.storage(), 4), Phases.NONE);
    System.out.println("verified " + alone.verify(job, store.head().number()).ok());
  }
}
