package dev.deltaforge.formats.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.IDN;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells a redirect that moves a page from one that leads nowhere, or back to its own URL. */
final class Redirects {
  private static final Pattern ORIGIN =
      Pattern.compile("(?i)(?:(https?):)?//(?:[^/?]*@)?([^/?]*?)(?::([0-9]*))?(?=[/?]|$)");

  /** An escape, or what browsers or crawlers escape. */
  private static final Pattern TO_ESCAPE =
      Pattern.compile("%\\p{XDigit}{2}|[^\\p{Alnum}._~!$&()*+,;=:@/?-]");

  /** Crawlers may request an apostrophe or a bracket bare, so to escape it is to move. */
  private static final List<String> OFTEN_BARE = List.of("%27", "%5B", "%5D");

  private static final HexFormat ESCAPES = HexFormat.of().withPrefix("%").withUpperCase();

  /** Crawlers differ in the host that they ask for if it has a letter such as {@code ß}. */
  private static final List<UnaryOperator<String>> SPELLINGS =
      List.of(host -> IDN.toASCII(host, IDN.ALLOW_UNASSIGNED), Punycode::ofHost);

  private Redirects() {}

  /** Returns why a 3xx with these values of {@code Location} is no move, if it is none. */
  static Optional<String> doubtAbout(String url, List<String> locations) {
    List<String> targets = locations.stream().map(String::strip).distinct().toList();
    if (targets.size() != 1) {
      return Optional.of(
          targets.isEmpty() ? "it redirects without a Location" : "it has several Locations");
    }
    String target = withoutFragment(targets.get(0));
    return SPELLINGS.stream().anyMatch(hosts -> leadsBack(withoutFragment(url), target, hosts))
        ? Optional.of("it redirects to itself")
        : Optional.empty();
  }

  private static boolean leadsBack(String url, String target, UnaryOperator<String> hosts) {
    if (target.isEmpty()) {
      return true;
    } else if (OFTEN_BARE.stream().anyMatch(it -> has(target, it) && !has(url, it))) {
      return false;
    }
    try {
      URI own = inNormalForm(url, "", hosts);
      // URI.resolve would drop the path's last segment before a bare query.
      String whole = target.startsWith("?") ? url.split("\\?", 2)[0] + target : target;
      URI next = own.resolve(inNormalForm(whole, own.getScheme(), hosts));
      return next.equals(own) || next.normalize().equals(own);
    } catch (URISyntaxException | IllegalArgumentException garbled) {
      return target.equals(url);
    }
  }

  private static boolean has(String url, String escape) {
    return url.toUpperCase(Locale.ROOT).contains(escape);
  }

  /** Gives one spelling to all the URLs for which a crawler sends the same request. */
  private static URI inNormalForm(String url, String usualScheme, UnaryOperator<String> hosts)
      throws URISyntaxException {
    Matcher origin = ORIGIN.matcher(url);
    if (!origin.lookingAt()) {
      return new URI(escaped(url));
    }
    String scheme =
        origin.group(1) == null ? usualScheme : origin.group(1).toLowerCase(Locale.ROOT);
    String host = hosts.apply(origin.group(2)).toLowerCase(Locale.ROOT);
    String port = origin.group(3);
    boolean isImplied =
        port == null || port.isEmpty() || port.equals("https".equals(scheme) ? "443" : "80");
    String path = escaped(url.substring(origin.end()));
    return new URI(
        scheme
            + "://"
            + host
            + (isImplied ? "" : ":" + port)
            + (path.startsWith("/") ? "" : "/")
            + path);
  }

  private static String escaped(String text) {
    return TO_ESCAPE
        .matcher(text)
        .replaceAll(
            it ->
                it.group().length() == 3
                    ? it.group().toUpperCase(Locale.ROOT)
                    : ESCAPES.formatHex(it.group().getBytes(UTF_8)));
  }

  private static String withoutFragment(String url) {
    return url.split("#", 2)[0];
  }
}
