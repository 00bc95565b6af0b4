package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.parser.SqlParserPos;

/** The words of one statement, which are read from the first on. */
final class Statement {
  /** A number takes the letters after it, so that 0x1F is not 0 with an alias. */
  private static final Pattern WORD =
      Pattern.compile(
          "(?<comment>--[^\\n]*+|/\\*.*?\\*/)|(?:'[^']*+')++|(?:\"[^\"]*+\")++"
              + "|(?:(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][-+]\\d)?+|[\\p{L}_])[\\p{L}\\p{M}\\d_$]*+"
              + "|::|\\|\\||[<>!]=|<>|\\S",
          Pattern.DOTALL);

  private static final String NAME = "\".+\"|[\\p{L}_].*";

  /** These are names only in quotes, or after AS or a dot. */
  private static final String KEYWORDS =
      "ALL|AND|AS|ASC|BETWEEN|BOTH|CASE|CROSS|DESC|DISTINCT|ELSE|END|EXCEPT|FALSE|FETCH|FOR|FROM"
          + "|FULL|GROUP|HAVING|ILIKE|IN|INNER|INTERSECT|IS|JOIN|LEADING|LEFT|LIKE|LIMIT|NATURAL|NOT"
          + "|NULL|OFFSET|ON|OR|ORDER|OUTER|QUALIFY|RIGHT|SELECT|THEN|TRAILING|TRUE|UNION|USING|WHEN"
          + "|WHERE|WITH";

  /** Keywords of PostgreSQL that we have no use for, and must not take for an alias. */
  private static final String UNSUPPORTED =
      "ARRAY|COLLATE|CURRENT_(USER|ROLE|SCHEMA|CATALOG)|INTO|ISNULL|LATERAL|NOTNULL|OVERLAPS"
          + "|SESSION_USER|SIMILAR|SYMMETRIC|TABLESAMPLE|TO|WINDOW";

  private final List<Word> words = new ArrayList<>();
  private int next;

  private record Word(String text, int line) {}

  private Statement() {}

  /** Divides a file at its semicolons. */
  static List<Statement> allIn(String text) {
    String file = text.replaceAll("\r\n?", "\n").replaceFirst("^\\x{FEFF}", "");
    List<Statement> all = new ArrayList<>(List.of(new Statement()));
    int line = 1;
    int counted = 0;
    for (Matcher word = WORD.matcher(file); word.find(); counted = word.start()) {
      line += (int) file.substring(counted, word.start()).chars().filter(c -> c == '\n').count();
      if (word.group().equals(";")) {
        all.add(new Statement());
      } else if (word.group("comment") == null) {
        all.get(all.size() - 1).words.add(new Word(word.group(), line));
      }
    }
    return all.stream().filter(it -> !it.words.isEmpty()).toList();
  }

  /** Moves past these words, if they come next. */
  boolean accept(String phrase) {
    boolean isNext = has(phrase, next);
    next += isNext ? phrase.split(" ", -1).length : 0;
    return isNext;
  }

  void expect(String phrase) {
    if (!accept(phrase)) {
      throw unexpected(phrase);
    }
  }

  boolean isAtEnd() {
    return next == words.size();
  }

  /** Reads a name, with or without quotes. */
  String name() {
    String text = take(NAME, "a name");
    return text.replaceAll("^\"|\"$", "").replace("\"\"", "\"");
  }

  /** Reads names and commas, up to the closing parenthesis. */
  List<String> names() {
    List<String> names = new ArrayList<>();
    do {
      names.add(name());
    } while (accept(","));
    expect(")");
    return names;
  }

  int number() {
    return Integer.parseInt(take("\\d{1,9}", "a number"));
  }

  /** Reads a text in single quotes. */
  String text() {
    String text = take("(?s)'.*'", "a text that ends");
    return text.substring(1, text.length() - 1).replace("''", "'");
  }

  /** Returns a coming word in capitals, or an empty text beyond the last. */
  String peek(int ahead) {
    int at = next + ahead;
    return at < words.size() ? words.get(at).text.toUpperCase(Locale.ROOT) : "";
  }

  boolean nextIs(String pattern) {
    return !isAtEnd() && peek(0).matches(pattern);
  }

  /** Moves past the next word, if it fits a pattern. */
  void skip(String pattern) {
    next += nextIs(pattern) ? 1 : 0;
  }

  boolean isAtName() {
    return isName(peek(0));
  }

  static boolean isName(String word) {
    return word.matches(NAME) && !word.matches(KEYWORDS + "|" + UNSUPPORTED);
  }

  SqlParserPos position() {
    return new SqlParserPos(words.get(Math.min(next, words.size() - 1)).line, 1);
  }

  Refusal unexpected(String wanted) {
    String found = next < words.size() ? words.get(next).text : "the statement's end";
    String hint =
        nextIs(KEYWORDS + "|" + UNSUPPORTED) ? ". If it is a name, put it in double quotes" : "";
    return problem(
        nextIs(UNSUPPORTED)
            ? peek(0) + " is not supported" + hint
            : "Expected %s, but found %s%s".formatted(wanted, found, hint));
  }

  /** Returns a refusal at the word that comes next. */
  Refusal problem(String message) {
    return Refusal.at(position().getLineNum(), message);
  }

  /** Returns the first line that has a phrase, or else the first of all. */
  int lineOf(String phrase) {
    for (int i = 0; i < words.size(); i++) {
      if (has(phrase, i)) {
        return words.get(i).line;
      }
    }

    return words.get(0).line;
  }

  private boolean has(String phrase, int start) {
    int at = start;
    for (String word : phrase.split(" ", phrase.startsWith("'") ? 1 : -1)) {
      if (at >= words.size() || !words.get(at++).text.equalsIgnoreCase(word)) {
        return false;
      }
    }
    return true;
  }

  String take(String pattern, String wanted) {
    if (next == words.size() || !words.get(next).text.matches(pattern)) {
      throw unexpected(wanted);
    }
    return words.get(next++).text;
  }
}
