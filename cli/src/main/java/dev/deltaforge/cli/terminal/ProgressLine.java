package dev.deltaforge.cli.terminal;

/**
 * Says how far the work has come: on a terminal as a bar that redraws itself and leaves no trace,
 * and elsewhere as a plain line for each step. Thread-safe.
 */
public final class ProgressLine implements AutoCloseable {
  private static final int BAR = 12;
  private static final int LONGEST_STEP = 50;
  private static final String ERASE = "\r\u001B[K";

  /** A line that wrapped could not be erased, so the terminal is told to cut it off. */
  private static final String UNWRAPPED = "\u001B[?7l%s\u001B[?7h";

  private final Output err;
  private String shown = "";

  public ProgressLine(Output err) {
    this.err = err;
  }

  /** Shows a step whose length is not known. */
  public void show(String step) {
    draw((err.isTerminal() ? "  " : "") + Words.cut(step, LONGEST_STEP));
  }

  /** Shows the step that is under way, and the fraction of the whole that is done. */
  public void show(String step, double done) {
    int filled = (int) Math.round(BAR * done);
    String bar = "  " + "█".repeat(filled) + "░".repeat(BAR - filled) + "  ";
    draw(err.isTerminal() ? bar + step : step);
  }

  /** Prints a line that stays. */
  public synchronized void note(String text) {
    if (err.isTerminal()) {
      close();
    }
    err.println(text);
  }

  /** Returns whether each step replaces the last, so that frequent ones do no harm. */
  public boolean redraws() {
    return err.isTerminal();
  }

  /** Takes the line off a terminal. Another step may be shown afterwards. */
  @Override
  public synchronized void close() {
    if (err.isTerminal() && !shown.isEmpty()) {
      err.print(ERASE);
      err.flush();
    }
    shown = "";
  }

  private synchronized void draw(String line) {
    if (!line.equals(shown)) {
      shown = line;
      err.print(
          err.isTerminal() ? ERASE + UNWRAPPED.formatted(line) : line + System.lineSeparator());
      err.flush();
    }
  }
}
