package dev.deltaforge.engine.ingest.convert;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes a page as browsers do: by its byte order mark, its header, its own word, or as UTF-8. */
final class Charsets {
  private static final int HEAD_BYTES = 1024;
  private static final String CHARSET = "charset\\s*=\\s*[\"']?\\s*(\\p{Alnum}[\\w.:-]*)";
  private static final Pattern IN_HEADER = Pattern.compile("(?i)" + CHARSET);
  private static final Pattern IN_PAGE = Pattern.compile("(?i)<meta\\s[^>]*?" + CHARSET);
  private static final Charset WINDOWS_LATIN = Charset.forName("windows-1252");

  private Charsets() {}

  static String decode(byte[] page, String contentType) {
    String head = new String(page, 0, Math.min(page.length, HEAD_BYTES), ISO_8859_1);
    if (head.startsWith("\u00EF\u00BB\u00BF")) {
      return new String(page, 3, page.length - 3, UTF_8);
    }
    if (head.startsWith("\u00FE\u00FF") || head.startsWith("\u00FF\u00FE")) {
      return new String(page, UTF_16);
    }
    // A page whose own word could be read as ASCII is not UTF-16, whatever that word is.
    Charset charset =
        find(IN_HEADER, contentType)
            .or(() -> find(IN_PAGE, head).filter(own -> !own.name().startsWith("UTF")))
            .orElse(UTF_8);
    return new String(
        page, charset.equals(ISO_8859_1) || charset.equals(US_ASCII) ? WINDOWS_LATIN : charset);
  }

  private static Optional<Charset> find(Pattern declaration, String text) {
    Matcher found = declaration.matcher(text);
    return found.find() && Charset.isSupported(found.group(1))
        ? Optional.of(Charset.forName(found.group(1)))
        : Optional.empty();
  }
}
