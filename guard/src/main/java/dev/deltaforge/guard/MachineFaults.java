package dev.deltaforge.guard;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Notes that the machine has failed a job's call, as the JDK makes the exception. So the fault
 * counts even if the job catches or wraps it, and no exception that a parser makes is taken for
 * one.
 */
final class MachineFaults {
  /** The system's words for the errors that no argument of a call explains. */
  private static final Set<String> REASONS =
      Set.of(
          "No space left on device",
          "Disk quota exceeded",
          "Disc quota exceeded",
          "Quota exceeded",
          "File too large",
          "Read-only file system",
          "Input/output error",
          "I/O error",
          "Structure needs cleaning",
          "Stale file handle",
          "Too many open files",
          "Too many open files in system",
          "No file descriptors available",
          "Cannot allocate memory",
          "Out of memory",
          "Map failed");

  private static final ThreadLocal<Boolean> LAST_WROTE_TO_CONSOLE = new ThreadLocal<>();

  static volatile Consumer<Throwable> swallowed;

  private MachineFaults() {}

  /** Is told what a future is about to keep, or a thread to die of. */
  static Object onSwallowed(Throwable thrown) {
    try {
      if (swallowed != null) {
        swallowed.accept(thrown);
      }
    } catch (VirtualMachineError ignored) {
      // The future must complete all the same.
    }
    return Hook.PROCEED;
  }

  /** Is told the reason of each {@link IOException} that is being made. */
  static Object onException(Object reason) {
    if (reason != null && REASONS.contains(reason)) {
      String thrower = Callers.makerOfException();
      boolean isOfFile = thrower.startsWith("java.io.") || thrower.startsWith("sun.nio.");
      boolean isOfConsole =
          thrower.equals(FileOutputStream.class.getName())
              && Boolean.TRUE.equals(LAST_WROTE_TO_CONSOLE.get());
      GuardedLoader job = isOfFile && !isOfConsole ? Callers.job() : null;
      if (job != null) {
        job.guard().noteFault((String) reason);
      }
    }
    return Hook.PROCEED;
  }

  /** A lost line of a log changes no result, and a closed terminal must not stop a job. */
  static Object onWrite(FileOutputStream stream) {
    try {
      FileDescriptor target = stream.getFD();
      LAST_WROTE_TO_CONSOLE.set(
          target.equals(FileDescriptor.out) || target.equals(FileDescriptor.err));
    } catch (IOException hasNoFile) {
      LAST_WROTE_TO_CONSOLE.set(false);
    }
    return Hook.PROCEED;
  }
}
