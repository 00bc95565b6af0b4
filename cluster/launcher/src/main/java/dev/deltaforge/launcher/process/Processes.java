package dev.deltaforge.launcher.process;

import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import java.io.File;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The processes of one cluster on this machine, at one moment.
 *
 * <p>They are known by a mark in their command lines. A file of process ids could be lost, rolled
 * back, or after a reboot name an unrelated process.
 */
public final class Processes {
  private static final String MARK = "-Ddeltaforge.daemon=";
  private static final long POLL_MILLIS = 50;

  private final ClusterFolder cluster;
  private final Map<ProcessHandle, String> commandLines = new HashMap<>();

  private Processes(ClusterFolder cluster) {
    this.cluster = cluster;
  }

  public static Processes of(ClusterFolder cluster) {
    Processes found = new Processes(cluster);
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      ProcessHandle.Info info = process.info();
      if (info.command().orElse("").contains("bin/java")) {
        info.commandLine()
            .filter(line -> line.contains(cluster.folder() + File.separator))
            .ifPresent(line -> found.commandLines.put(process, line));
      }
    }
    return found;
  }

  static String mark(ClusterFolder cluster, Daemon daemon) {
    return MARK + cluster.folder().resolve(daemon.name());
  }

  public Optional<ProcessHandle> find(Daemon daemon) {
    List<ProcessHandle> marked = containing(mark(cluster, daemon) + " ");
    // For an instant, a child that a daemon forks looks like the daemon.
    return marked.stream().filter(one -> one.parent().filter(marked::contains).isEmpty()).findAny();
  }

  /** Returns the executors that a worker has started, also if they have outlived it. */
  public List<ProcessHandle> executorsOf(Daemon worker) {
    return worker.role() != Role.WORKER
        ? List.of()
        : containing(cluster.conf(worker).toString()).stream()
            .filter(process -> !commandLines.get(process).contains(MARK))
            .toList();
  }

  /** Ends them all, and returns how many there were. Servers go first, while HDFS still works. */
  public int stop() throws InterruptedException {
    List<ProcessHandle> servers = new ArrayList<>();
    cluster.topology().of(Role.SERVER).forEach(server -> find(server).ifPresent(servers::add));
    List<ProcessHandle> all = new ArrayList<>(containing(MARK + cluster.folder() + File.separator));
    cluster.topology().of(Role.WORKER).forEach(worker -> all.addAll(executorsOf(worker)));
    all.addAll(ofRetired().stream().filter(one -> !all.contains(one)).toList());
    stop(servers);
    stop(all);
    return all.size();
  }

  /** Ends the daemons of retired hosts, and returns whether there were any. */
  public boolean stopRetired() throws InterruptedException {
    List<ProcessHandle> retired = ofRetired();
    stop(retired);
    return !retired.isEmpty();
  }

  private List<ProcessHandle> ofRetired() {
    return Stream.of(Role.values())
        .flatMap(role -> cluster.topology().retired(role).stream())
        .flatMap(daemon -> Stream.concat(find(daemon).stream(), executorsOf(daemon).stream()))
        .toList();
  }

  /** A process that has ended but has not been reaped is alive, yet has no command. */
  public static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }

  /** Every daemon survives being killed, so none is waited for long. */
  private static void stop(List<ProcessHandle> processes) throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    awaitEnd(processes, 3);
    processes.forEach(ProcessHandle::destroyForcibly);
    awaitEnd(processes, 60);
  }

  private static void awaitEnd(Collection<ProcessHandle> processes, int seconds)
      throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    while (processes.stream().anyMatch(Processes::isRunning) && System.nanoTime() < deadline) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  private List<ProcessHandle> containing(String text) {
    return commandLines.keySet().stream()
        .filter(process -> commandLines.get(process).contains(text))
        .toList();
  }
}
