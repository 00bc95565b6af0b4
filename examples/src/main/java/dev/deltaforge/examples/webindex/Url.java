package dev.deltaforge.examples.webindex;

import dev.deltaforge.examples.webindex.html.Unicode13;
import java.util.Optional;

/** An http or https address that has a host, cut into its parts without copying them. */
final class Url {
  private static final String HTTP = "http://";
  private static final String HTTPS = "https://";

  private final String text;
  private final String scheme;
  private final int hostStart;
  private final int hostEnd;
  private final int pathStart;

  private Url(String text, String scheme, int hostStart, int hostEnd, int pathStart) {
    this.text = text;
    this.scheme = scheme;
    this.hostStart = hostStart;
    this.hostEnd = hostEnd;
    this.pathStart = pathStart;
  }

  /** Returns the address, or nothing if {@code text} has no normal form. */
  static Optional<Url> parse(String text) {
    String scheme = startsWith(text, HTTPS) ? HTTPS : HTTP;
    if (!startsWith(text, scheme)) {
      return Optional.empty();
    }
    int hostStart = scheme.length();
    int pathStart = hostStart;
    for (char c;
        pathStart < text.length() && (c = text.charAt(pathStart)) != '/' && c != '?' && c != '#';
        pathStart++) {
      if (c == '@') {
        hostStart = pathStart + 1;
      }
    }
    int digits = pathStart;
    while (digits > hostStart && text.charAt(digits - 1) >= '0' && text.charAt(digits - 1) <= '9') {
      digits--;
    }
    int hostEnd = text.charAt(digits - 1) == ':' ? digits - 1 : pathStart;
    return hostEnd > hostStart
        ? Optional.of(new Url(text, scheme, hostStart, hostEnd, pathStart))
        : Optional.empty();
  }

  /** Returns the host, in lower case. */
  String host() {
    return Unicode13.toLowerCase(text.substring(hostStart, hostEnd));
  }

  /** Returns the one spelling that links to this address are filed under. */
  String normalForm() {
    String port = text.substring(hostEnd, pathStart);
    boolean implied = port.equals(":") || port.equals(scheme.equals(HTTP) ? ":80" : ":443");
    int fragment = text.indexOf('#', pathStart);
    String path = text.substring(pathStart, fragment < 0 ? text.length() : fragment);
    return scheme + host() + (implied ? "" : port) + (path.startsWith("/") ? "" : "/") + path;
  }

  /** Ignores ASCII case only: {@link String#regionMatches} would take U+017F for an "s". */
  private static boolean startsWith(String text, String lowerCase) {
    if (text.length() < lowerCase.length()) {
      return false;
    }
    for (int i = 0; i < lowerCase.length(); i++) {
      char c = text.charAt(i);
      if ((c >= 'A' && c <= 'Z' ? c + ('a' - 'A') : c) != lowerCase.charAt(i)) {
        return false;
      }
    }
    return true;
  }
}
