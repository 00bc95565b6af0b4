package dev.deltaforge.store.faults;

/** Unwinds the threads of a process that has been killed. None of its later steps has an effect. */
public final class Crash extends Error {
  private static final long serialVersionUID = 1;

  Crash() {
    super("The process was killed.");
  }
}
