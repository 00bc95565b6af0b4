package dev.deltaforge.sql.syntax;

/** Says why a statement cannot become part of a job. Whoever catches it adds the file and line. */
public final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String word;
  private final int line;

  private Refusal(String message, String word, int line) {
    super(message);
    this.word = word;
    this.line = line;
  }

  /** Refuses a mistake on a known line. */
  public static Refusal at(int line, String problem) {
    return new Refusal(problem, "", line);
  }

  /** Refuses a feature that is outside the subset. */
  public static Refusal of(String feature) {
    return of(feature, feature);
  }

  /** The same, on the statement's first line that has the word. */
  public static Refusal of(String feature, String word) {
    return new Refusal(feature + " is not supported. docs/reference/sql.md lists what is", word, 0);
  }

  public static Refusal ofFunction(String name) {
    return ofFunction(name, "");
  }

  public static Refusal ofFunction(String name, String usage) {
    return of(name + usage, name);
  }

  /** Refuses what could give a rerun another answer. */
  public static Refusal ofChance(String feature, String word) {
    return new Refusal(
        feature + " is not deterministic, and a view may depend only on its tables' rows", word, 0);
  }

  /** Returns the line at fault, given the statement that was refused. */
  public int lineIn(Statement statement) {
    return line > 0 ? line : statement.lineOf(word);
  }
}
