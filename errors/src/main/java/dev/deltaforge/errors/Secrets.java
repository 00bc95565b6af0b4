package dev.deltaforge.errors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;

/** Keeps secrets out of messages, in which a library may have quoted a request. */
public final class Secrets {
  /** Fewer bytes in Base64 would also match ordinary words. */
  private static final int LEAST_ENCODED_BYTES = 6;

  private Secrets() {}

  /** Replaces a secret, also as a URL or JSON escapes it, and within Base64. */
  public static String mask(String text, String secret, String mask) {
    if (secret == null || secret.isEmpty()) {
      return text;
    }
    // A pattern for a key of some kilobytes would overflow the stack.
    List<List<List<String>>> forms =
        formsOf(secret).stream()
            .map(it -> it.codePoints().mapToObj(Secrets::spellingsOf).toList())
            .toList();
    var masked = new StringBuilder();
    int at = 0;
    while (at < text.length()) {
      int end = at;
      for (List<List<String>> form : forms) {
        end = Math.max(end, endOf(form, text, at));
      }
      if (text.startsWith(secret, at)) {
        end = Math.max(end, at + secret.length());
      }
      masked.append(end > at ? mask : text.substring(at, at + 1));
      at = Math.max(end, at + 1);
    }
    return masked.toString();
  }

  /**
   * Returns where the characters end that have these spellings, or {@code start} if they differ.
   */
  private static int endOf(List<List<String>> characters, String text, int start) {
    int at = start;
    for (List<String> spellings : characters) {
      int longest = 0;
      for (String spelling : spellings) {
        boolean isEscape = spelling.length() > 2;
        if (text.regionMatches(/* ignoreCase= */ isEscape, at, spelling, 0, spelling.length())) {
          longest = Math.max(longest, spelling.length());
        }
      }
      if (longest == 0) {
        return start;
      }
      at += longest;
    }
    return at;
  }

  private static List<String> spellingsOf(int character) {
    String plain = Character.toString(character);
    return List.of(
        plain,
        HexFormat.of().withPrefix("%").formatHex(plain.getBytes(UTF_8)),
        plain.chars().mapToObj("\\u%04x"::formatted).collect(joining()),
        switch (character) {
          case ' ' -> "+";
          case '\n' -> "\\n";
          case '\r' -> "\\r";
          case '\t' -> "\\t";
          case '"', '\\', '/' -> "\\" + plain;
          default -> plain;
        });
  }

  /** Base64 takes three bytes at a time, and a login's name may come before the secret. */
  private static List<String> formsOf(String secret) {
    List<String> forms = new ArrayList<>(List.of(secret));
    byte[] bytes = secret.getBytes(UTF_8);
    for (int start = 0; start < 3 && start + LEAST_ENCODED_BYTES <= bytes.length; start++) {
      int end = bytes.length - (bytes.length - start) % 3;
      forms.add(Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, start, end)));
    }
    return forms;
  }
}
