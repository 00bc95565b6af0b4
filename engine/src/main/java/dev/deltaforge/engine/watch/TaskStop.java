package dev.deltaforge.engine.watch;

/** Ends a task at its next call into the engine. The job's handlers cannot catch it. */
public final class TaskStop extends Error {
  private static final long serialVersionUID = 1;

  TaskStop() {}
}
