package dev.deltaforge.faults.load;

import dev.deltaforge.faults.oracle.Crawl;
import dev.deltaforge.faults.oracle.Json;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A small web to crawl. Half of all changes go to a few pages, each of which has few contents, so
 * writers collide, order matters, and a page often returns to what it was.
 */
final class Web {
  private static final int PAGES = 800;
  private static final int HOT_PAGES = 12;
  private static final int DOMAINS = 24;
  private static final int WORDS = 120;
  private static final int CONTENTS = 4;
  private static final int TOKEN_BYTES = 1500;
  private static final int SHARED_BYTES = 6000;

  /** The last two sort one way in UTF-8, and the other way in Java. */
  private static final List<String> STEMS = List.of("w", "W", "É", "ｗ", "𝒘");

  private final String tag;
  private final Pages pages;

  Web(String tag, Pages pages) {
    this.pages = pages;
    this.tag = tag;
  }

  String firstCrawl() {
    StringBuilder lines = new StringBuilder();
    for (int page = 0; page < PAGES; page++) {
      lines.append(upsert(page, 0));
    }
    return lines.toString();
  }

  String changes(Random random) {
    StringBuilder lines = new StringBuilder();
    for (int left = random.nextInt(5); left > 0; left--) {
      int page = anyPage(random);
      lines.append(random.nextInt(8) == 0 ? delete(page) : upsert(page, random.nextInt(CONTENTS)));
    }
    return lines.toString();
  }

  /** Returns changes that give one page two contents, so that their order shows. */
  String orderedChanges(Random random) {
    int page = anyPage(random);
    return upsert(page, 1) + changes(random) + changes(random) + upsert(page, 2);
  }

  /** Returns nine in ten of the pages. */
  String snapshot(Random random) {
    StringBuilder lines = new StringBuilder();
    for (int page = 0; page < PAGES; page++) {
      lines.append(random.nextInt(10) == 0 ? "" : upsert(page, random.nextInt(10) == 0 ? 1 : 0));
    }
    return lines.toString();
  }

  /** Returns a line that no accepted batch has, and that would show in the tables. */
  String forbiddenLine() {
    return upsert(PAGES, 0);
  }

  String anyKey(String table, Random random) {
    int page = anyPage(random);
    return table.startsWith("domain") ? domain(page) : url(page);
  }

  /** Returns the number of a page that only the quarantining client writes. */
  static int reservedPage(int index) {
    return PAGES + 1 + index;
  }

  String delete(int page) {
    return Json.write(Map.of("url", url(page), "deleted", true)) + "\n";
  }

  String upsert(int page, int content) {
    Random random = new Random(new Random(page).nextLong() + content * 0x9E3779B97F4A7C15L);
    StringBuilder html = new StringBuilder("<p>");
    for (int left = random.nextInt(10); left > 0; left--) {
      html.append(word(random)).append(' ');
    }
    for (int left = random.nextInt(7); left > 0; left--) {
      html.append("<a href='%s'>%s</a> ".formatted(url(anyPage(random)), word(random)));
    }
    if (pages == Pages.MIXED && page % 3 == 0) {
      // All contents but the last share this, so they are kept as differences from one another.
      html.append(comment(new Random(2L * page + content / (CONTENTS - 1)), SHARED_BYTES));
    } else if (pages == Pages.MIXED && (page + content) % 2 == 0) {
      html.append(comment(random, TOKEN_BYTES));
    } else if (pages == Pages.NOISY) {
      // No two contents read alike. A reserved page is named by its line, and so has no token.
      html.append(" content").append(content).append(comment(random, TOKEN_BYTES));
      html.append(page % 3 == 0 ? "<!--" + ".".repeat(15_000) + "-->" : "");
      html.append(page <= PAGES ? Crawl.noise(ThreadLocalRandom.current().nextLong()) : "");
    }
    return Json.write(Map.of("url", url(page), "html", html.toString())) + "\n";
  }

  private static String comment(Random random, int randomBytes) {
    byte[] token = new byte[randomBytes];
    random.nextBytes(token);
    return "<!--" + HexFormat.of().formatHex(token) + "-->";
  }

  private static String word(Random random) {
    int word = random.nextInt(1 + random.nextInt(WORDS));
    return STEMS.get(word % STEMS.size()) + word / STEMS.size();
  }

  private static int anyPage(Random random) {
    return random.nextInt(random.nextBoolean() ? HOT_PAGES : PAGES);
  }

  String url(int page) {
    return "https://www.%s/%s".formatted(domain(page), page);
  }

  private String domain(int page) {
    return "%s-%s.com".formatted(tag, page % DOMAINS);
  }
}
