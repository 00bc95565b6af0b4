package dev.deltaforge.examples.webindex.html;

import com.google.common.base.CharMatcher;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Tag;

/**
 * Gives what jsoup's {@code absUrl} gives on Java 17. Since Java 20, {@link URL} refuses more hosts
 * and user names, such as those with a space, but only if the URL has one of Java's own handlers.
 */
public final class Addresses {
  private static final Set<String> WITH_A_HOST = Set.of("http", "https", "ftp", "file");
  private static final Tag ANCHOR = Tag.valueOf("a");
  private static final CharMatcher CONTROLS = CharMatcher.inRange('\0', '\u001f');
  private static final Pattern SCHEME = Pattern.compile(" *+(?i:url:)?+([\\p{L}\\p{Nd}.+-]++):");
  private static final Pattern ABOVE_THE_ROOT = Pattern.compile("^/(?>(?>\\.\\.?/)+)");

  /** Java 17 refuses the characters whose compatibility forms have a URL's delimiters. */
  private static final CharMatcher NOT_IN_A_HOST = CharMatcher.anyOf("\u007f⁇⁈⁉℀℁℅℆⩴﹕﹖﹟﹫＃／：？＠");

  private static final URLStreamHandler ONLY_PARSES =
      new URLStreamHandler() {
        @Override
        protected URLConnection openConnection(URL url) {
          throw new UnsupportedOperationException();
        }
      };

  private Addresses() {}

  /** Returns the absolute address, or an empty string. Throws where jsoup does. */
  public static String resolve(String base, String href) {
    return onTheWeb(CONTROLS.removeFrom(base), withoutNewerScheme(CONTROLS.removeFrom(href)))
        .orElseGet(() -> askJsoupAsOnJava17(base, href));
  }

  /** Newer Javas also take some hosts that Java 17 refuses, in a base or in the result. */
  private static String askJsoupAsOnJava17(String base, String href) {
    String absolute = askJsoup(hasRefusedHost(base) ? "" : base, href);
    return absolute.startsWith("http") && hasRefusedHost(absolute) ? "" : absolute;
  }

  private static boolean hasRefusedHost(String text) {
    try {
      URL url = new URL(null, CONTROLS.removeFrom(text), ONLY_PARSES);
      return WITH_A_HOST.contains(url.getProtocol()) && NOT_IN_A_HOST.matchesAnyOf(url.getHost());
    } catch (MalformedURLException e) {
      return false;
    }
  }

  static String askJsoup(String base, String href) {
    return new Element(ANCHOR, base).attr("href", href).absUrl("href");
  }

  /** To Java 17, a name with a newer letter is no scheme, and so starts a relative path. */
  private static String withoutNewerScheme(String href) {
    Matcher scheme = SCHEME.matcher(href);
    return scheme.lookingAt() && !scheme.group(1).chars().allMatch(Unicode13::has)
        ? "./" + href.substring(scheme.start(1))
        : href;
  }

  private static Optional<String> onTheWeb(String base, String href) {
    Optional<URL> from = parse(null, base);
    if (from.isEmpty()) {
      return parse(null, href).filter(Addresses::isOnTheWeb).map(URL::toExternalForm);
    }
    return parse(from.get(), href.startsWith("?") ? from.get().getPath() + href : href)
        .filter(Addresses::isOnTheWeb)
        .map(
            to ->
                to.getProtocol()
                    + "://"
                    + to.getHost()
                    + (to.getPort() < 0 ? "" : ":" + to.getPort())
                    + ABOVE_THE_ROOT.matcher(to.getFile()).replaceFirst("/")
                    + (to.getRef() == null ? "" : "#" + to.getRef()));
  }

  private static Optional<URL> parse(URL context, String text) {
    try {
      URL url = new URL(context, text, ONLY_PARSES);
      return WITH_A_HOST.contains(url.getProtocol())
          ? Optional.of(url).filter(it -> NOT_IN_A_HOST.matchesNoneOf(it.getHost()))
          : Optional.of(context == null ? new URL(text) : url);
    } catch (MalformedURLException e) {
      return Optional.empty();
    }
  }

  private static boolean isOnTheWeb(URL url) {
    return (url.getProtocol().equals("http") || url.getProtocol().equals("https"))
        && !url.getHost().isEmpty();
  }
}
