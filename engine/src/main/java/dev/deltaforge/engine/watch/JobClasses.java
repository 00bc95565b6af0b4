package dev.deltaforge.engine.watch;

/**
 * A class loader whose job can be loaded again. Code that was stopped, tried to exit, or ran out of
 * stack or memory, may have left a static cache half updated. Its classes are then tainted: nothing
 * that they compute from then on is used, and the next task loads the job afresh.
 */
public interface JobClasses {
  void taint();

  boolean isTainted();

  static boolean areTainted(ClassLoader loader) {
    return loader instanceof JobClasses classes && classes.isTainted();
  }

  /**
   * Returns whether this ends a function at a point that its author cannot have planned for. A
   * stack can overflow in any call, and no code expects to outlive its call to exit.
   */
  static boolean areTaintedBy(Throwable thrown) {
    return thrown instanceof StackOverflowError || thrown instanceof JobHooks.ExitError;
  }
}
