package dev.deltaforge.examples.webindex;

import com.google.common.base.Ascii;
import com.google.common.net.InternetDomainName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;

/** Extraction as {@code docs/reference/webindex.md} words it, with no thought of speed. */
final class ByTheBook {
  private static final Pattern URL = Pattern.compile("(?i)^(https?)://([^/?#]*)([^#]*)");
  private static final Pattern PORT = Pattern.compile(":([0-9]*)\\z");
  private static final Pattern RUN = Pattern.compile("\\p{javaLetterOrDigit}+");
  private static final Pattern LONE_SURROGATE = Pattern.compile("\\p{Cs}");

  private record Normal(String host, String form) {}

  private ByTheBook() {}

  static Page page(String url, String html) {
    String source = mend(url);
    Document document;
    try {
      document = Jsoup.parse(mend(html), source);
    } catch (RuntimeException e) {
      return new Page(domain(source), List.of(), List.of());
    }
    Map<String, String> anchors = new LinkedHashMap<>();
    for (Element link : document.select("a[href]")) {
      Optional<String> target = normalForm(mend(absUrl(link)));
      List<String> rel = List.of(Ascii.toLowerCase(link.attr("rel")).split("[ \t\n\f\r]"));
      if (target.isPresent() && !target.equals(normalForm(source)) && !rel.contains("nofollow")) {
        anchors.putIfAbsent(target.get(), mend(link.text()));
      }
    }
    List<Link> links = new ArrayList<>();
    anchors.forEach(
        (target, anchor) ->
            links.add(
                new Link(
                    source,
                    domain(source),
                    target,
                    domain(target),
                    anchor,
                    1_000_000 / anchors.size())));
    return new Page(domain(source), terms(document.text()), links);
  }

  static Optional<String> normalForm(String url) {
    return normal(url).map(Normal::form);
  }

  static String domain(String url) {
    String host = normal(url).map(Normal::host).orElse("");
    try {
      return InternetDomainName.from(host).topPrivateDomain().toString();
    } catch (RuntimeException e) {
      return host;
    }
  }

  static List<String> terms(String text) {
    return RUN.matcher(text)
        .results()
        .map(MatchResult::group)
        .filter(run -> run.codePoints().count() >= 2 && run.codePoints().count() <= 40)
        .map(run -> run.toLowerCase(Locale.ROOT))
        .distinct()
        .toList();
  }

  private static Optional<Normal> normal(String url) {
    Matcher parts = URL.matcher(url);
    if (!parts.find()) {
      return Optional.empty();
    }
    String scheme = parts.group(1).toLowerCase(Locale.ROOT);
    String authority = parts.group(2).substring(parts.group(2).lastIndexOf('@') + 1);
    Matcher colon = PORT.matcher(authority);
    String port = colon.find() ? colon.group(1) : "";
    String host = colon.replaceFirst("").toLowerCase(Locale.ROOT);
    boolean usual = port.isEmpty() || port.equals(scheme.equals("http") ? "80" : "443");
    String path = parts.group(3).startsWith("/") ? parts.group(3) : "/" + parts.group(3);
    String form = scheme + "://" + host + (usual ? "" : ":" + port) + path;
    return host.isEmpty() ? Optional.empty() : Optional.of(new Normal(host, form));
  }

  private static String absUrl(Element link) {
    try {
      return link.absUrl("href");
    } catch (RuntimeException e) {
      return "";
    }
  }

  private static String mend(String text) {
    return LONE_SURROGATE.matcher(text).replaceAll("\uFFFD");
  }
}
