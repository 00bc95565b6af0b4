package dev.deltaforge.faults.strike;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Shell;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Kills and freezes daemons, each with its children, as the loss of its machine would. */
public final class Signals {
  private Signals() {}

  public static Cure kill(List<Daemon> victims) {
    List<ProcessHandle> processes = processesOf(victims);
    processes.forEach(ProcessHandle::destroyForcibly);
    Clock.await("the end of " + victims, () -> processes.stream().allMatch(Signals::hasEnded));
    return Cure.NONE;
  }

  /** A frozen parent cannot collect its dead child, which counts as alive until then. */
  private static boolean hasEnded(ProcessHandle process) {
    return !process.isAlive()
        || (!Daemon.runs(process) && process.parent().filter(Signals::isStopped).isPresent());
  }

  public static Cure freeze(List<Daemon> victims) {
    List<ProcessHandle> processes = processesOf(victims);
    signal("STOP", processes);
    Clock.await(
        victims + " to stop",
        () -> processes.stream().allMatch(process -> !Daemon.runs(process) || isStopped(process)));
    return () -> signal("CONT", processes);
  }

  static List<ProcessHandle> processesOf(List<Daemon> victims) {
    List<ProcessHandle> processes =
        victims.stream().flatMap(victim -> victim.processes().stream()).distinct().toList();
    Missed.unless(!processes.isEmpty(), "it had ended already");
    return processes;
  }

  private static void signal(String name, List<ProcessHandle> processes) {
    String pids =
        processes.stream().map(process -> "" + process.pid()).collect(Collectors.joining(" "));
    Shell.attempt(Map.of(), "sh", "-c", "kill -" + name + " " + pids);
  }

  /** A small Linux has no {@code ps}, and macOS has no {@code /proc}. */
  private static boolean isStopped(ProcessHandle process) {
    String ask = "grep '^State:.T' /proc/$0/status || ps -o state= -p $0 | grep ^T";
    return Shell.attempt(Map.of(), "sh", "-c", ask, process.pid()).exitCode() == 0;
  }
}
