package dev.deltaforge.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The words of one statement, which are read from the first on. Calcite's parsers know either
 * CREATE or the names that users expect to need no quotes, so they get only the queries.
 */
final class Statement {
  private static final Pattern WORD =
      Pattern.compile(
          "(?<comment>--[^\\n\\r]*+|/\\*.*?\\*/)|(?:'[^']*+')++|(?:\"[^\"]*+\")++|[\\p{L}\\d_$]++|\\S",
          Pattern.DOTALL);

  private final String file;
  private final List<Word> words = new ArrayList<>();
  private int next;

  private record Word(String text, int start, int line) {}

  private Statement(String file) {
    this.file = file;
  }

  /** Divides a file at its semicolons. */
  static List<Statement> allIn(String text) {
    String file = text.replaceAll("\r\n?", "\n").replaceFirst("^\\x{FEFF}", "");
    List<Statement> all = new ArrayList<>(List.of(new Statement(file)));
    int line = 1;
    int counted = 0;
    for (Matcher word = WORD.matcher(file); word.find(); counted = word.start()) {
      line += (int) file.substring(counted, word.start()).chars().filter(c -> c == '\n').count();
      if (word.group().equals(";")) {
        all.add(new Statement(file));
      } else if (word.group("comment") == null) {
        all.get(all.size() - 1).words.add(new Word(word.group(), word.start(), line));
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
    String text = take("\".+\"|[\\p{L}_].*", "a name");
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

  /** Returns the unread text, on the lines that it has in the file. */
  String rest() {
    if (isAtEnd()) {
      throw unexpected("a query");
    }
    Word first = words.get(next);
    Word last = words.get(words.size() - 1);
    // Without quotes, Calcite's parser takes DATE_TRUNC for BigQuery's function of that name.
    String query =
        WORD.matcher(file.substring(first.start, last.start + last.text.length()))
            .replaceAll(it -> it.group().equalsIgnoreCase("DATE_TRUNC") ? "\"DATE_TRUNC\"" : "$0");
    return "\n".repeat(first.line - 1) + query;
  }

  Refusal unexpected(String wanted) {
    String found = next < words.size() ? words.get(next).text : "the statement's end";
    return problem("Expected %s, but found %s".formatted(wanted, found));
  }

  /** Returns a refusal at the word that comes next. */
  Refusal problem(String message) {
    return Refusal.at(words.get(Math.min(next, words.size() - 1)).line, message);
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
    for (String word : phrase.split(" ", -1)) {
      if (at >= words.size() || !words.get(at++).text.equalsIgnoreCase(word)) {
        return false;
      }
    }
    return true;
  }

  private String take(String pattern, String wanted) {
    if (next == words.size() || !words.get(next).text.matches(pattern)) {
      throw unexpected(wanted);
    }
    return words.get(next++).text;
  }
}
