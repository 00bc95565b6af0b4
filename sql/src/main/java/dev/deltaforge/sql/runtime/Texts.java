package dev.deltaforge.sql.runtime;

import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** SQL's functions of texts. They count code points, from 1. */
public final class Texts {
  private Texts() {}

  public static long length(String text) {
    return text.codePointCount(0, text.length());
  }

  public static String map(String text, IntUnaryOperator change) {
    int[] changed = text.codePoints().map(change).toArray();
    return new String(changed, 0, changed.length);
  }

  public static String substring(String text, long from, long count) {
    if (count < 0) {
      throw new IllegalArgumentException("SUBSTRING has the negative length " + count);
    }
    long start = Math.subtractExact(from, 1);
    long end = start > 0 ? start + Math.min(count, text.length()) : start + count;
    return start > text.length() ? "" : text.substring(offset(text, start), offset(text, end));
  }

  public static long position(String part, String text) {
    int found = text.indexOf(part);
    return found < 0 ? 0 : text.codePointCount(0, found) + 1L;
  }

  /** Takes LEADING, TRAILING or BOTH. */
  public static String trim(String ends, String characters, String text) {
    int start = 0;
    int end = text.length();
    while (!ends.equals("TRAILING")
        && start < end
        && characters.indexOf(text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (!ends.equals("LEADING")
        && start < end
        && characters.indexOf(text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  public static String replace(String text, String old, String fresh) {
    return old.isEmpty() ? text : text.replace(old, fresh);
  }

  /** A negative number counts from the end. */
  public static String splitPart(String text, String separator, long number) {
    String[] parts =
        separator.isEmpty() ? new String[] {text} : text.split(Pattern.quote(separator), -1);
    long index = number < 0 ? parts.length + number : number - 1;
    return 0 <= index && index < parts.length ? parts[(int) index] : "";
  }

  public static String extract(String text, Pattern pattern, long group) {
    Matcher match = pattern.matcher(text);
    return match.find() ? Objects.toString(match.group(Math.toIntExact(group)), "") : "";
  }

  /** Each % takes the first place that fits and keeps it, so that no text takes long. */
  public static Pattern like(String pattern, String escape, boolean ignoresCase) {
    if (length(escape) > 1) {
      throw new IllegalArgumentException("the ESCAPE of a LIKE has several characters");
    }
    StringBuilder regex = new StringBuilder("(?>");
    boolean isEscaped = false;
    for (int c : pattern.codePoints().toArray()) {
      if (!isEscaped && escape.indexOf(c) >= 0) {
        isEscaped = true;
      } else if (!isEscaped && (c == '%' || c == '_')) {
        regex.append(c == '_' ? "." : ")(?>.*?");
      } else {
        regex.append("\\x{").append(Integer.toHexString(c)).append('}');
        isEscaped = false;
      }
    }
    if (isEscaped) {
      throw new IllegalArgumentException("the pattern of a LIKE ends with its ESCAPE");
    }
    int flags = ignoresCase ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0;
    return Pattern.compile(regex + "\\z)", Pattern.DOTALL | flags);
  }

  private static int offset(String text, long codePoints) {
    return text.offsetByCodePoints(0, (int) Math.max(0, Math.min(codePoints, length(text))));
  }
}
