package dev.deltaforge.engine.watch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The short cuts of one attempt at a task, numbered in the order in which it comes to them. If one
 * proves wrong, the attempt's outcome is dropped, and the next attempt goes the long way there. For
 * the task's own thread.
 */
public final class ShortCuts {
  /**
   * Attempts that differ number their short cuts differently. So the one after these takes none.
   */
  private static final int MOST_ATTEMPTS = 3;

  private final int attempt;
  private final BitSet barred;
  private final BitSet wrong = new BitSet();
  private final List<Runnable> checks = new ArrayList<>();
  private int count;

  ShortCuts() {
    this(1, new BitSet());
  }

  private ShortCuts(int attempt, BitSet barred) {
    this.attempt = attempt;
    this.barred = barred;
  }

  /** Returns the number of a new short cut. */
  public int next() {
    return count++;
  }

  public boolean mayTake(int shortCut) {
    return attempt <= MOST_ATTEMPTS && !barred.get(shortCut);
  }

  public void noteWrong(int shortCut) {
    wrong.set(shortCut);
  }

  /** Adds a check of the short cuts that are under way when the attempt ends in any way. */
  public void checkAtEnd(Runnable check) {
    checks.add(check);
  }

  boolean wereRight() {
    checks.forEach(Runnable::run);
    return wrong.isEmpty();
  }

  /** They hold on to rows, and a cancelled watchdog may hold on to the task's monitor. */
  void forgetChecks() {
    checks.clear();
  }

  ShortCuts forNextAttempt() {
    BitSet all = (BitSet) barred.clone();
    all.or(wrong);
    return new ShortCuts(attempt + 1, all);
  }
}
