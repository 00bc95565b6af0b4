package dev.deltaforge.faults.strike;

import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Shell;
import java.util.Map;

/**
 * Strikes a server of a local store at one system call, with strace. Every step of accept, commit,
 * compaction and clean-up begins with one.
 */
public final class Steps {
  private static final int WATCH_SECONDS = 15;

  private Steps() {}

  /** Kills the server just before any of its threads makes the call for the {@code nth} time. */
  public static Cure crashAt(Daemon server, String call, int nth) {
    String trace = inject(server, call, "signal=KILL:when=" + nth);
    // A worker that the server starts meanwhile is traced too, and may be the only one to end.
    String itsEnd = "(\\[pid +" + server.pid() + "] )?\\+\\+\\+ killed by SIGKILL.*";
    Missed.unless(trace.lines().anyMatch(line -> line.matches(itsEnd)), "it made no such call");
    Clock.await("the end of " + server, () -> server.processes().isEmpty());
    return Cure.NONE;
  }

  /** Holds every thread that is about to make the call, while all else goes on, and lets go. */
  public static Cure stallAt(Daemon server, String call) {
    String trace = inject(server, call, "delay_enter=600s");
    Missed.unless(
        trace.contains(call + "(") || trace.contains(call + "at("), "it made no such call");
    return Cure.NONE;
  }

  private static String inject(Daemon server, String call, String action) {
    // Clean-up deletes and renames from a folder's descriptor.
    String calls = call.matches("unlink|rename") ? call + "," + call + "at" : call;
    return Shell.attempt(
            Map.of(),
            "timeout",
            // Now and then strace cannot let go of a held thread, which its death does.
            "--kill-after=5",
            WATCH_SECONDS,
            "strace",
            "-f",
            "-p",
            server.pid(),
            "--trace=" + calls,
            "--inject=" + calls + ":" + action)
        .err();
  }
}
