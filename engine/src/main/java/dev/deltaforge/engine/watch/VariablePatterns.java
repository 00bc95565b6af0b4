package dev.deltaforge.engine.watch;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.objectweb.asm.ClassReader;

/**
 * Guesses which environment variables a job picks once it has taken them all. No call shows that,
 * and to compare all would make a full run of each new shell. So the job's strings stand for parts
 * of names: {@code "RATE_"} gives the pattern {@code RATE_*}, and {@code "_RATE"} gives {@code
 * *_RATE*}.
 */
public final class VariablePatterns {
  private static final int MOST = 256;
  private static final int STRING_TAG = 8;

  /** The compiler marks the variables of a concatenation with U+0001. */
  private static final Pattern PREFIX =
      Pattern.compile("(?<!\\w)([A-Za-z]\\w*_(?!\\w)|[A-Z][A-Z0-9_]{2,}(?=\\x01|\\.[*+]))");

  private static final Pattern UP_TO_A_SEPARATOR = Pattern.compile("[A-Za-z0-9]+[._]");

  private static final Pattern PART = Pattern.compile("(?<!\\w)_[A-Z][A-Z0-9_]+");

  /** Schedulers begin the names of their variables with the words that are left out. */
  private static final Pattern FIRST_WORD =
      Pattern.compile("(?!(CI|BUILD|JOB|RUN|NODE|POD|GIT\\w*)$)[A-Z][A-Z0-9_]*[A-Z0-9]");

  /** Shells, terminals and service managers set these, so a pattern meets them only by chance. */
  private static final Pattern OF_A_SESSION =
      Pattern.compile(
          "(SSH|XDG|TERM|TMUX|SUDO|DBUS|SYSTEMD|LC|LS|AIRFLOW_CTX)_.*|INVOCATION_ID|JOURNAL_STREAM"
              + "|MEMORY_PRESSURE_.*");

  private VariablePatterns() {}

  static boolean isPattern(String name) {
    return name.length() > 1 && name.endsWith("*");
  }

  /** Returns the variables that fit a pattern, with their values. */
  static Map<String, String> valuesOf(String pattern) {
    String part = pattern.replace("*", "");
    Map<String, String> all = new TreeMap<>(System.getenv());
    all.keySet()
        .removeIf(
            name ->
                !(pattern.startsWith("*")
                        ? name.contains(part)
                        : name.regionMatches(true, 0, part, 0, part.length()))
                    || JobReads.namesThisProcess(name)
                    || OF_A_SESSION.matcher(name).matches());
    return all;
  }

  /**
   * Returns a pattern that fits this name and many like it: {@code rate.*} for {@code rate.eur}.
   */
  static String like(String name) {
    Matcher first = UP_TO_A_SEPARATOR.matcher(name);
    return first.lookingAt() ? first.group() + "*" : startOf(name, 2);
  }

  /** Returns the pattern of the names that begin with this one's first letters. */
  static String startOf(String name, int letters) {
    int count = Math.min(letters, name.codePointCount(0, name.length()));
    return name.substring(0, name.offsetByCodePoints(0, count)) + "*";
  }

  public static boolean mayBePartOfName(String text) {
    return !of(List.of(), List.of(text)).isEmpty();
  }

  /** Takes the strings of the class that asks for all variables, and those of the job's own. */
  static List<String> of(List<String> ofCaller, List<String> own) {
    Set<String> patterns = new LinkedHashSet<>();
    for (List<String> strings : List.of(ofCaller, own)) {
      for (String text : strings) {
        PREFIX
            .matcher(text)
            .results()
            .forEach(it -> patterns.add(it.group().toUpperCase(Locale.ROOT) + "*"));
        PART.matcher(text).results().forEach(it -> patterns.add("*" + it.group() + "*"));
      }
    }
    // These come last, as most are the names of an enum's constants.
    own.stream().filter(FIRST_WORD.asMatchPredicate()).forEach(it -> patterns.add(it + "_*"));
    return patterns.stream().limit(MOST).toList();
  }

  /** Returns the literals of a class, or none if the loader has no such file that is sound. */
  public static List<String> stringsOf(ClassLoader loader, String className) {
    List<String> strings = new ArrayList<>();
    try (InputStream in = loader.getResourceAsStream(className.replace('.', '/') + ".class")) {
      ClassReader reader = new ClassReader(in);
      char[] buffer = new char[reader.getMaxStringLength()];
      for (int item = 1; item < reader.getItemCount(); item++) {
        // The slot after a long or a double is empty.
        int start = reader.getItem(item);
        if (start > 0 && reader.readByte(start - 1) == STRING_TAG) {
          strings.add(reader.readUTF8(start, buffer));
        }
      }
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException unfit) {
      // Then the job cannot load it from its jars either.
    }
    return strings;
  }
}
