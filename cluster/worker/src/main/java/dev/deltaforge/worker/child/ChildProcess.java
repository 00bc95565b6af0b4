package dev.deltaforge.worker.child;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.engine.watch.Retirement;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.store.io.Daemons;
import dev.deltaforge.store.io.LocalCipher;
import dev.deltaforge.worker.leader.Connection;
import dev.deltaforge.worker.leader.Lease;
import dev.deltaforge.worker.link.Address;
import dev.deltaforge.worker.link.Link;
import dev.deltaforge.worker.task.DiskWatchdog;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One child, with this JVM's options, class path and environment. It gets its secret on its
 * standard input, and ends when that closes, so it does not outlive a parent that is killed.
 * Thread-safe.
 */
final class ChildProcess {
  private static final Logger LOG = LoggerFactory.getLogger(ChildProcess.class);

  /** These would claim a port of the parent's. */
  private static final Pattern NOT_INHERITED =
      Pattern.compile("-agentlib:jdwp.*|-Xrunjdwp.*|-javaagent:.*|-Dcom\\.sun\\.management\\..*");

  // Setting deltaforge.parentOnly: the JVM options, with commas, that a server's worker does not
  // inherit. The launcher sets it.
  private static final String PARENT_ONLY = "deltaforge.parentOnly";

  private static final int KILLED = 128 + 9;
  private static final Duration TO_END = Duration.ofSeconds(5);

  // For how many seconds it may be silent. One that computes may be in a long collection.
  private static final int SILENT_AND_STILL = 10;
  private static final int SILENT = 300;

  private final Process process;
  private final CompletableFuture<Connection> connected = new CompletableFuture<>();
  private int leases;
  private boolean isRetired;
  private volatile boolean wasSilent;

  ChildProcess(Class<?> main, ChildWorker.Settings settings) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(NOT_INHERITED.asMatchPredicate().negate())
        .forEach(command::add);
    // Each goes only once, since the operator may have given the same option.
    Stream.of(System.getProperty(PARENT_ONLY, "").split(",")).forEach(command::remove);
    if (LocalCipher.isOn()) {
      command.add("-D" + LocalCipher.PROPERTY + "=true");
    }
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), main.getName()));
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    // Their words are among the arguments already.
    builder
        .environment()
        .keySet()
        .removeAll(Set.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
    try {
      process = builder.start();
    } catch (IOException e) {
      throw cannotStart(e.getMessage() + ".");
    }

    Daemons.startWhenPossible("worker-output", () -> connect(settings));
    Daemons.startWhenPossible("worker-watch", this::watch);
  }

  synchronized boolean takesWork() {
    return !isRetired && (!connected.isDone() || connection().isPresent());
  }

  /** Keeps it from ending for its retirement. Call {@link #lease} if that succeeds. */
  synchronized boolean tryToHold() {
    if (!isRetired) {
      leases++;
      notifyAll();
    }
    return !isRetired;
  }

  Lease lease() {
    Connection connection;
    try {
      connection = connected.join();
    } catch (CompletionException e) {
      release();
      throw cannotStart(fate());
    }

    return new Lease() {
      @Override
      public Connection connection() {
        return connection;
      }

      @Override
      public String fate() {
        return ChildProcess.this.fate();
      }

      @Override
      public void close() {
        release();
      }
    };
  }

  boolean isOn(String name) {
    return connection().filter(it -> it.name().equals(name)).isPresent();
  }

  boolean hasEnded() {
    return !process.isAlive();
  }

  /** Returns once the process has ended. */
  void end() {
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      LOG.debug("The worker has ended already.", e);
    }
    process.onExit().completeOnTimeout(process, TO_END.toSeconds(), TimeUnit.SECONDS).join();
    process.toHandle().destroyForcibly();
  }

  private Optional<Connection> connection() {
    return connected.isCompletedExceptionally()
        ? Optional.empty()
        : Optional.ofNullable(connected.getNow(null)).filter(it -> !it.link().isClosed());
  }

  /** Whatever else the JVM writes there, such as the notice of a crash, goes to the log. */
  private void connect(ChildWorker.Settings settings) {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    try (BufferedReader lines = process.inputReader(UTF_8)) {
      ChildSide.introduce(process.getOutputStream(), settings, secret);
      for (String line; (line = lines.readLine()) != null; ) {
        if (line.startsWith(ChildSide.PORT) && !connected.isDone()) {
          int port = Integer.parseInt(line.substring(ChildSide.PORT.length()));
          Connection connection =
              new Connection(new Address(ChildSide.HOST, port), secret, 0, /* isDoubted= */ false);
          connection.retirement().thenAccept(this::retire);
          connected.complete(connection);
        } else {
          System.err.println(line);
        }
      }
    } catch (IOException e) {
      LOG.debug("The worker has ended.", e);
    } finally {
      connected.completeExceptionally(new EOFException());
      // A process that the job has started may hold the other end of the link.
      connection().ifPresent(Connection::close);
      wake();
    }
  }

  private synchronized void retire(String reason) {
    LOG.warn("The worker process is replaced, since {}.", reason);
    isRetired = true;
    notifyAll();
  }

  private synchronized void release() {
    leases--;
    if (!takesWork()) {
      notifyAll();
    }
  }

  private synchronized void wake() {
    notifyAll();
  }

  /** Returns false once nothing uses it, or ever will. */
  private synchronized boolean awaitUse() throws InterruptedException {
    while (leases == 0 && takesWork()) {
      wait();
    }
    return leases > 0;
  }

  /** Counts rounds and not time, so that a pause of both processes is not held against it. */
  private void watch() {
    try {
      int silent = 0;
      int still = 0;
      while (awaitUse() && !wasSilent) {
        Optional<Link> link = connection().map(Connection::link);
        long heard = link.map(Link::framesHeard).orElse(0L);
        Optional<Duration> cpu = silent > 0 ? process.info().totalCpuDuration() : Optional.empty();
        link.ifPresent(Link::ping);
        Thread.sleep(1000);

        silent = link.map(Link::framesHeard).orElse(0L) == heard ? silent + 1 : 0;
        boolean standsStill = cpu.isPresent() && cpu.equals(process.info().totalCpuDuration());
        still = silent > 0 && standsStill ? still + 1 : 0;
        wasSilent = still >= SILENT_AND_STILL || silent >= SILENT;
      }
    } catch (InterruptedException e) {
      LOG.debug("The worker is ended early.", e);
    }

    if (wasSilent) {
      process.toHandle().destroyForcibly();
    }
    end();
  }

  private String fate() {
    end();
    int code =
        process.onExit().completeOnTimeout(null, 1, TimeUnit.SECONDS).join() == null
            ? 0
            : process.exitValue();
    if (wasSilent) {
      return "It had stopped answering.";
    }
    return switch (code) {
      case 0 -> "The log may say why.";
      case Retirement.OUT_OF_MEMORY ->
          "Out of memory: look for a leak in the job, or give it a larger heap, such as DELTAFORGE_JAVA_OPTS=-Xmx8g.";
      case DiskWatchdog.HUNG -> "The disk of its temporary folder, or of its cache, hangs.";
      case KILLED -> "It was killed, as by a machine that lacks memory.";
      default -> "Its exit code was %s.".formatted(code);
    };
  }

  private static DeltaForgeException cannotStart(String reason) {
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot start the process that runs the job's code, so nothing has changed. " + reason);
  }
}
