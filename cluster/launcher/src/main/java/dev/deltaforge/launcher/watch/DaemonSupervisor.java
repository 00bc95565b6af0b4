package dev.deltaforge.launcher.watch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.daemon.Program;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.process.DaemonLog;
import dev.deltaforge.launcher.process.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that keeps one daemon running. When it is stopped, the daemon runs on. */
public final class DaemonSupervisor {
  private static final Logger LOG = LoggerFactory.getLogger(DaemonSupervisor.class);
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(250);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);
  private static final Duration SETTLED = Duration.ofSeconds(30);
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int EXITS_TO_FAIL = 3;

  private final ClusterFolder cluster;
  private final Daemon daemon;
  private final Disks disks;
  private final Thread thread;
  private volatile String waitingFor;
  private volatile DeltaForgeException failure;
  private int earlyExits;

  public DaemonSupervisor(ClusterFolder cluster, Daemon daemon, Disks disks) {
    this.cluster = cluster;
    this.daemon = daemon;
    this.disks = disks;
    thread = new Thread(this::keep, daemon.name());
    thread.start();
  }

  public Daemon daemon() {
    return daemon;
  }

  /** Returns what the daemon's start is waiting for. */
  public Optional<String> waitingFor() {
    return Optional.ofNullable(waitingFor);
  }

  /** Returns why the daemon seems unable to run. The supervisor goes on trying. */
  public Optional<DeltaForgeException> failure() {
    return Optional.ofNullable(failure);
  }

  /** Once this returns, the supervisor starts nothing more. */
  public void stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void keep() {
    try {
      Optional<ProcessHandle> inherited = Processes.of(cluster).find(daemon);
      while (inherited.filter(Processes::isRunning).isPresent()) {
        lookAfter(inherited.get());
        Thread.sleep(BETWEEN_LOOKS.toMillis());
      }
      while (true) {
        try {
          awaitExit(startWhenReady());
        } catch (DeltaForgeException e) {
          fail(e);
        } catch (RuntimeException e) {
          fail(new DeltaForgeException(ErrorCode.UNAVAILABLE, e.toString(), e));
        }
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private Process startWhenReady() throws InterruptedException {
    Instant since = Instant.now();
    Instant reported = since;
    while (true) {
      try {
        // A JVM that is killed leaves the native libraries that it unpacked.
        DiskFiles.delete(cluster.scratch(daemon).resolve("tmp"));
        Process process = Program.of(cluster, daemon).prepare(disks).start();
        waitingFor = null;
        LOG.debug("Started {} as process {}", daemon, process.pid());
        return process;
      } catch (IOException | UncheckedIOException e) {
        waitingFor = e.getClass() == IOException.class ? e.getMessage() : "an end to " + e;
      }
      if (Instant.now().isAfter(reported.plus(SETTLED))) {
        LOG.warn("{} is waiting for {}", daemon, waitingFor);
        reported = Instant.now();
      }
      // A thousand machines that wait for long must not ask often.
      Thread.sleep((reported.equals(since) ? 1 : 8) * SHORTEST_PAUSE.toMillis());
    }
  }

  /**
   * Waits for the process to end, and throws if it keeps ending soon after its start. One that got
   * as far as the job's code can run, however many records end it.
   */
  private void awaitExit(Process process) throws InterruptedException {
    Instant started = Instant.now();
    boolean ranJobCode = false;
    while (!process.waitFor(BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS)) {
      lookAfter(process.toHandle());
      ranJobCode = ranJobCode || Program.of(cluster, daemon).runsJobCode();
    }
    int exitCode = process.waitFor();
    LOG.warn("{} ended with exit code {}. Its log is {}", daemon, exitCode, cluster.log(daemon));
    earlyExits = ranJobCode || Instant.now().isAfter(started.plus(SETTLED)) ? 0 : earlyExits + 1;
    if (earlyExits >= EXITS_TO_FAIL) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE, "It ended %d times soon after its start.".formatted(earlyExits));
    }
  }

  private void lookAfter(ProcessHandle process) throws InterruptedException {
    DaemonLog.cutIfLong(cluster.log(daemon));
    try {
      Program program = Program.of(cluster, daemon);
      Optional<String> reason = program.reasonToRestart(disks);
      if (reason.isPresent()) {
        LOG.warn("{} is started afresh: {}", daemon, reason.get());
        process.destroyForcibly();
      } else {
        program.followDescription();
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Cannot tell whether {} is stuck", daemon, e);
    }
  }

  private void fail(DeltaForgeException cause) throws InterruptedException {
    String message = "%s cannot run. %s%nIts log is %s";
    failure =
        new DeltaForgeException(
            cause.code(),
            message.formatted(daemon, cause.getMessage(), cluster.log(daemon)),
            cause);
    Thread.sleep(LONGEST_PAUSE.toMillis());
    LOG.error("{}", failure.getMessage());
  }
}
