package dev.deltaforge.faults.strike;

import dev.deltaforge.faults.product.Daemon;
import dev.deltaforge.faults.product.Deployment;
import dev.deltaforge.faults.product.Shell;
import java.util.List;
import java.util.Map;

/** Restarts a daemon with a wrong wall clock, by libfaketime. */
public final class Skew {
  private static final String LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1";

  private Skew() {}

  /** The offset is such as {@code +3h} or {@code -2d}. The cure kills the daemon once more. */
  public static Cure restart(Deployment deployment, Daemon victim, String offset) {
    Signals.kill(List.of(victim));
    deployment.start(
        Map.of(
            "LD_PRELOAD",
            LIBRARY,
            "FAKETIME",
            offset,
            "FAKETIME_DONT_FAKE_MONOTONIC",
            "1",
            "FAKETIME_FORCE_MONOTONIC_FIX",
            "0"));
    List<Daemon> skewed =
        deployment.daemons().stream()
            .filter(daemon -> !daemon.role().endsWith("executor"))
            .filter(Skew::isSkewed)
            .toList();
    Missed.unless(!skewed.isEmpty(), "libfaketime was not loaded");
    return () -> {
      if (skewed.stream().anyMatch(daemon -> !daemon.processes().isEmpty())) {
        Signals.kill(skewed);
      }
    };
  }

  private static boolean isSkewed(Daemon daemon) {
    return Shell.attempt(Map.of(), "grep", "-q", "libfaketime", "/proc/" + daemon.pid() + "/maps")
            .exitCode()
        == 0;
  }
}
