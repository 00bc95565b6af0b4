package dev.deltaforge.examples.webindex;

import dev.deltaforge.examples.webindex.html.Addresses;
import java.util.Optional;

/**
 * Finds where the links of one page lead: the normal form of jsoup's {@code absUrl("href")}.
 *
 * <p>That call costs as much as parsing the page does. So a <i>plain</i> link on a plain base,
 * which resolves by joining two strings, is resolved here, and any other is left to {@link
 * Addresses}. Plain means no space or control character, a lower-case scheme and host with no port
 * or user, and no dot segment, except for leading ones that climb no higher than the root. A base
 * has no empty segment either. A link such as {@code //example.com/a} takes the base's scheme
 * first.
 */
final class Targets {
  private static final int NOT_PLAIN = -1;

  private final String base;
  private final int basePathStart;

  Targets(String base) {
    this.base = base;
    int pathStart = pathStart(base, base.length());
    boolean plain =
        pathStart != NOT_PLAIN
            && base.startsWith("/", pathStart)
            && base.indexOf("//", pathStart) < 0
            && isPlain(base, pathStart, base.length());
    this.basePathStart = plain ? pathStart : NOT_PLAIN;
  }

  /** Returns the targets for another base, which is nearly always the same. */
  Targets on(String otherBase) {
    return otherBase.equals(base) ? this : new Targets(otherBase);
  }

  /** Returns the link's target, or nothing if that has no normal form. */
  Optional<String> of(String href) {
    return plainTargetOf(href).or(() -> leavesTheWeb(href) ? Optional.empty() : resolve(href));
  }

  /**
   * Returns whether the link has a plain scheme that is not the web's. For such a scheme jsoup has
   * Java search the class path for a handler and then throw, which is slow.
   */
  private static boolean leavesTheWeb(String href) {
    int end = 0;
    while (end < href.length() && isInHost(href.charAt(end))) {
      end++;
    }
    // Java drops the prefix "url:".
    return href.startsWith(":", end)
        && Character.isLetter(href.charAt(0))
        && !(href.startsWith("http:") || href.startsWith("https:") || href.startsWith("url:"));
  }

  /** Returns the link's target if the link is plain. */
  Optional<String> plainTargetOf(String href) {
    int fragment = href.indexOf('#');
    int end = fragment < 0 ? href.length() : fragment;
    int pathStart = pathStart(href, end);
    if (pathStart != NOT_PLAIN) {
      return absolute(href, pathStart, end);
    }
    if (basePathStart == NOT_PLAIN) {
      return Optional.empty();
    }
    return href.startsWith("//")
        ? plainTargetOf(base.substring(0, base.indexOf('/')) + href)
        : relative(href, end);
  }

  private Optional<String> resolve(String href) {
    String absolute;
    try {
      absolute = Addresses.resolve(base, href);
    } catch (RuntimeException e) {
      // By the job's definition, such a link is skipped. jsoup throws on " jar:#x", for example.
      return Optional.empty();
    }
    return Url.parse(Surrogates.mend(absolute)).map(Url::normalForm);
  }

  private static Optional<String> absolute(String href, int pathStart, int end) {
    if (pathStart == end || (href.charAt(pathStart) == '?' && isPlain(href, pathStart, end))) {
      return Optional.of(href.substring(0, pathStart) + "/" + href.substring(pathStart, end));
    }
    return href.charAt(pathStart) == '/' && isPlain(href, pathStart, end)
        ? Optional.of(href.substring(0, end))
        : Optional.empty();
  }

  private Optional<String> relative(String href, int end) {
    if (end == 0) {
      return Optional.of(base);
    }
    if (href.charAt(0) == '/') {
      return join(basePathStart, href, 0, end);
    }
    int query = base.indexOf('?');
    int folderEnd = base.lastIndexOf('/', query < 0 ? base.length() : query);
    int start = href.startsWith("./") ? 2 : 0;
    for (; href.startsWith("../", start) && folderEnd > basePathStart; start += 3) {
      folderEnd = base.lastIndexOf('/', folderEnd - 1);
    }
    boolean startsWithName = start < end && Character.isLetterOrDigit(href.charAt(start));
    return startsWithName && href.lastIndexOf(':', end) < 0
        ? join(folderEnd + 1, href, start, end)
        : Optional.empty();
  }

  private Optional<String> join(int baseEnd, String href, int start, int end) {
    return isPlain(href, start, end)
        ? Optional.of(base.substring(0, baseEnd).concat(href.substring(start, end)))
        : Optional.empty();
  }

  /** Returns where a plain scheme and host end. */
  private static int pathStart(String url, int end) {
    int hostStart = url.startsWith("https://") ? 8 : url.startsWith("http://") ? 7 : end;
    int at = hostStart;
    while (at < end && isInHost(url.charAt(at))) {
      at++;
    }
    return at > hostStart ? at : NOT_PLAIN;
  }

  private static boolean isInHost(char c) {
    return (c >= 'a' && c <= 'z') || (c >= '0' && c <= '9') || c == '.' || c == '-';
  }

  private static boolean isPlain(String url, int start, int end) {
    char before = 0;
    for (int at = start; at < end; at++) {
      char c = url.charAt(at);
      if (c <= ' ' || c == '#' || Character.isSurrogate(c) || (before == '/' && c == '.')) {
        return false;
      }
      before = c;
    }
    return true;
  }
}
