package dev.deltaforge.engine.watch;

/** A class is initialized by whichever record needs it first, which is not that record's fault. */
public final class ClassInitializers {
  private ClassInitializers() {}

  public static boolean areIn(StackTraceElement[] stack) {
    for (StackTraceElement frame : stack) {
      if (frame.getMethodName().equals("<clinit>")) {
        return true;
      }
    }
    return false;
  }
}
