package dev.deltaforge.sql;

/** Says why a statement cannot become part of a job. Whoever catches it adds the file and line. */
final class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String word;
  private final int line;

  private Refusal(String message, String word, int line) {
    super(message);
    this.word = word;
    this.line = line;
  }

  /** Refuses a mistake on a known line. */
  static Refusal at(int line, String problem) {
    return new Refusal(problem, "", line);
  }

  /** Refuses a mistake on the statement's first line that has the word. */
  static Refusal near(String word, String problem) {
    return new Refusal(problem, word, 0);
  }

  /** Refuses a feature that is outside the subset. */
  static Refusal of(String feature) {
    return of(feature, feature);
  }

  /** The same, on the statement's first line that has the word. */
  static Refusal of(String feature, String word) {
    return new Refusal(feature + " is not supported. docs/reference/sql.md lists what is", word, 0);
  }

  static Refusal ofFunction(String name, String usage) {
    return of(name + usage, name);
  }

  /** Refuses what could give a rerun another answer. */
  static Refusal ofChance(String feature, String word) {
    return new Refusal(
        feature + " is not deterministic, and a view may depend only on its tables' rows", word, 0);
  }

  /** Returns the line at fault, given the statement that was refused. */
  int lineIn(Statement statement) {
    return line > 0 ? line : statement.lineOf(word);
  }
}
