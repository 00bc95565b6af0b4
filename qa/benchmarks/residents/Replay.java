package dev.deltaforge.worker.leader;

import com.sun.management.OperatingSystemMXBean;
import dev.deltaforge.engine.task.*;
import dev.deltaforge.worker.link.*;
import dev.deltaforge.worker.task.Messages;
import java.io.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.IntStream;

/**
 * The leader's own share of a run. It orders the tasks that {@link WideTicks} has recorded, of
 * stand-ins that report the recorded results after 10 to 40 ms, with a piece for every shard.
 */
public final class Replay {
  private static final byte[] SECRET = {1};
  private static final String HOST = "127.0.0.1";
  private static final int FIRST_PORT = 26_000;

  record Recorded(int number, List<Integer> sendsTo, List<Task<Serializable>> tasks, List<?> results)
      implements Serializable {}

  /** Takes {@code workers FILE LINKS} or {@code leader FILE LINKS}. */
  @SuppressWarnings("unchecked")
  public static void main(String[] args) throws Exception {
    int links = Integer.parseInt(args[2]);
    try (var in = new ObjectInputStream(new FileInputStream(args[1]))) {
      var work = (Messages.Work) in.readObject();
      var stages = (List<Recorded>) in.readObject();
      if (args[0].equals("workers")) {
        serve(stages, links);
      } else {
        lead(work, stages, links);
      }
    }
    System.exit(0);
  }

  private static void serve(List<Recorded> stages, int links) throws Exception {
    Map<List<Integer>, Object> results = new HashMap<>();
    Map<Integer, Map<Integer, BitSet>> reached = new HashMap<>();
    BitSet all = new BitSet();
    all.set(0, links);
    for (int at = 0; at < stages.size(); at++) {
      Recorded stage = stages.get(at);
      for (int n = 0; n < stage.tasks.size(); n++) {
        results.put(List.of(stage.number, stage.tasks.get(n).shard()), stage.results.get(n));
      }
      boolean isLast = at + 1 == stages.size();
      reached.put(stage.number, isLast ? Map.of() : Map.of(stages.get(at + 1).number, all));
    }
    ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
    Link.Receiver standIn =
        new Link.Receiver() {
          public void receive(Link from, Object message) {
            if (message instanceof Messages.Launch launch) {
              for (Messages.Order order : launch.orders()) {
                Object result = results.get(List.of(launch.stage(), order.task().shard()));
                var times = new AttemptLog.Times(0, 0, 0, 0, 0);
                var done =
                    new Messages.Done(
                        launch.channel(),
                        order.attempt(),
                        (Serializable) result,
                        links,
                        reached.get(launch.stage()),
                        times);
                long millis = ThreadLocalRandom.current().nextLong(10, 40);
                timer.schedule(() -> from.send(done), millis, TimeUnit.MILLISECONDS);
              }
            }
          }

          public void closed(Link link) {}
        };
    for (int n = 0; n < links; n++) {
      new LinkListener(HOST, FIRST_PORT + n, SECRET, () -> standIn);
    }
    Thread.sleep(Long.MAX_VALUE);
  }

  private static void lead(Messages.Work work, List<Recorded> stages, int links) throws Exception {
    List<Member> members =
        IntStream.range(0, links)
            .mapToObj(n -> new Member(new Address(HOST, FIRST_PORT + n), "zone-" + n % 3, 1, 0))
            .toList();
    Pairs pairs = new Pairs(members.stream().map(Member::address).toList());
    WorkerPool pool = WorkerPool.ofNewWorkers(SECRET);
    Thread.sleep(2000);
    while (pairs.owners().stream().filter(pool::hears).count() < links) {
      Thread.sleep(200);
    }
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    List<Long> walls = new ArrayList<>();
    List<Long> cpus = new ArrayList<>();
    long hedges = 0;
    for (int run = 0; run < 20; run++) {
      Thread.sleep(200);
      long cpu = system.getProcessCpuTime();
      long start = System.nanoTime();
      Crew crew = pool.crewOf(pairs, () -> members, links, 48);
      try (Workflow workflow = new WorkerWorkflow(crew, work, links, links, it -> it)) {
        stages.forEach(it -> workflow.run(new Stage<>(it.number, "", it.sendsTo, it.tasks)));
        if (run >= 9) {
          walls.add((System.nanoTime() - start) / 1_000_000 / stages.size());
          cpus.add((system.getProcessCpuTime() - cpu) / 1_000_000 / stages.size());
          hedges += workflow.counts().speculated();
        }
      }
    }
    Collections.sort(walls);
    Collections.sort(cpus);
    System.out.printf("a stage: %d ms, leader's CPU %d ms, %d hedges in all%n", walls.get(5), cpus.get(5), hedges);
  }
}
