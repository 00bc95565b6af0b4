package dev.deltaforge.cli.access;

import dev.deltaforge.guard.Guard;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.slf4j.LoggerFactory;

/** What a process that may load a job does first. */
public final class ProcessSetUp {
  private static volatile boolean isOwnProcess;

  private ProcessSetUp() {}

  /**
   * Returns false inside another program, whose options and class path are no model for a child.
   */
  public static boolean isOwnProcess() {
    return isOwnProcess;
  }

  /** Installs the guard on another thread. */
  public static void startGuard() {
    Thread installer = new Thread(Guard::install, "guard-installer");
    // Loading the job reports the failure.
    installer.setUncaughtExceptionHandler((thread, failure) -> {});
    installer.start();
  }

  /** Keeps a job's printing and logging apart from ours. */
  public static void separateJobOutput() {
    isOwnProcess = true;
    divertJobOutput();
    bindLogger();
  }

  /**
   * What a job or its libraries print is a log, and must not land among the results. They may close
   * the stream, which must leave standard error open.
   */
  private static void divertJobOutput() {
    System.setOut(
        new PrintStream(System.err, true, StandardCharsets.UTF_8) {
          @Override
          public void close() {
            flush();
          }
        });
  }

  /**
   * Beside a team's Spark, the start script names our logger by these properties. A job's own SLF4J
   * must not read them too, since that logger is not among its classes.
   */
  private static void bindLogger() {
    if (System.getProperty("slf4j.provider") != null) {
      var unused = LoggerFactory.getILoggerFactory();
      System.clearProperty("slf4j.provider");
      System.clearProperty("slf4j.internal.verbosity");
    }
  }
}
