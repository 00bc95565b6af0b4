package dev.deltaforge.engine.watch;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.guard.RefusedException;
import java.util.Optional;

/**
 * A class loader whose job can be loaded again. Code that was stopped or interrupted, or that
 * failed its task, may have left a static cache half updated. Its classes are then tainted: nothing
 * that they compute from then on is used, and the next task loads the job afresh.
 */
public interface JobClasses {
  void taint();

  boolean isTainted();

  JobPools pools();

  /** Says that their code is about to load a class by its name. */
  void noteLoadByName();

  /** Returns the context class loader of the job's tasks, if the job is divided into modules. */
  Optional<ClassLoader> sharedByModules();

  /** Returns the first thing that the guard has refused them. That taints them too. */
  Optional<RefusedException> refusal();

  /**
   * Returns the first time that the machine has failed them, as {@code UNAVAILABLE}. That taints
   * them too.
   */
  Optional<DeltaForgeException> machineFault();

  static boolean areTainted(ClassLoader loader) {
    return loader instanceof JobClasses classes && classes.isTainted();
  }
}
