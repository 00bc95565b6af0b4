package dev.deltaforge.examples.webindex;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.IDN;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Spells an address as crawlers request it, so that a link to {@code /café} meets the fetch of
 * {@code /caf%C3%A9}. The four tables do without this, since their normal form is fixed.
 */
public final class Requested {
  /** An escape, or what browsers or crawlers escape. */
  private static final Pattern TO_ESCAPE =
      Pattern.compile("%\\p{XDigit}{2}|[^\\p{Alnum}._~!$&'()*+,;=:@/?-]");

  /** Java's older rules would replace or drop these letters, and so name another domain. */
  private static final Pattern MISREAD = Pattern.compile("[\\u00DF\\u03C2\\u200C\\u200D]");

  private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

  private Requested() {}

  /** Takes an address in the normal form that links have. */
  public static String form(String address) {
    int host = address.indexOf("//") + 2;
    int path = address.indexOf('/', host);
    return address.substring(0, host)
        + asciiHost(address.substring(host, path))
        + TO_ESCAPE.matcher(address.substring(path)).replaceAll(it -> escape(it.group()));
  }

  private static String escape(String text) {
    return text.length() == 3
        ? text.toUpperCase(Locale.ROOT)
        : ESCAPES.formatHex(text.getBytes(UTF_8));
  }

  private static String asciiHost(String hostAndPort) {
    if (hostAndPort.chars().allMatch(c -> c < 0x80) || MISREAD.matcher(hostAndPort).find()) {
      return hostAndPort;
    }
    String host = hostAndPort.replaceFirst(":[0-9]+$", "");
    try {
      String ascii = IDN.toASCII(host, IDN.ALLOW_UNASSIGNED | IDN.USE_STD3_ASCII_RULES);
      return ascii.isEmpty() ? hostAndPort : ascii + hostAndPort.substring(host.length());
    } catch (IllegalArgumentException noName) {
      return hostAndPort;
    }
  }
}
