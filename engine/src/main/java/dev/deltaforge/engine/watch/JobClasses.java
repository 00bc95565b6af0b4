package dev.deltaforge.engine.watch;

import java.util.List;
import java.util.stream.Stream;

/**
 * A class loader whose job can be loaded again. Code that was stopped or interrupted, or that
 * failed its task, may have left a static cache half updated. Its classes are then tainted: nothing
 * that they compute from then on is used, and the next task loads the job afresh.
 */
public interface JobClasses {
  void taint();

  boolean isTainted();

  JobSettings settings();

  /** Returns whether it is a load of the same job that may take the other's ports and locks. */
  boolean supersedes(JobClasses other);

  /** Returns whether one of its classes is of the job's organization, and so no library's. */
  boolean isOwn(Class<?> type);

  /** Returns the values of the job's parameters, and the literals of its own classes. */
  List<String> ownStrings();

  /** The same, with those that cannot be part of a variable's name. It reads the jars each time. */
  Stream<String> parametersAndLiterals();

  static boolean areTainted(ClassLoader loader) {
    return loader instanceof JobClasses classes && classes.isTainted();
  }
}
