package dev.deltaforge.cli.terminal;

/**
 * Says how far the work has come: on a terminal as a bar that redraws itself and leaves no trace,
 * and elsewhere as a plain line for each step. Thread-safe.
 */
public final class ProgressLine implements AutoCloseable {
  private static final int BAR = 24;
  private static final int LONGEST_STEP = 50;
  private static final String ERASE = "\r\u001B[K";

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
    if (err.isTerminal()) {
      int filled = (int) Math.round(BAR * done);
      draw(
          "  "
              + "█".repeat(filled)
              + "░".repeat(BAR - filled)
              + "  "
              + Words.cut(step, LONGEST_STEP));
    } else {
      show(step);
    }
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
      err.print(err.isTerminal() ? ERASE + line : line + System.lineSeparator());
      err.flush();
    }
  }
}
