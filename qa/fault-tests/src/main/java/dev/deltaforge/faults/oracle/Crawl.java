package dev.deltaforge.faults.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The input table after some batches. Immutable. */
public final class Crawl {
  public static final Crawl EMPTY = new Crawl(Map.of());

  /** How many top terms {@code webindex} itself lists for a domain. */
  public static final int TOP_TERMS = 20;

  private final Map<String, Stored> pages;

  /** The {@code page} is null for {@link Poison}, which the oracle cannot extract either. */
  private record Stored(String html, Page page, boolean quarantined) {}

  /** A line that the definition does not allow. */
  public static final class BadInput extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    BadInput(String line) {
      super(line);
    }
  }

  private Crawl(Map<String, Stored> pages) {
    this.pages = pages;
  }

  /** Returns the table after these JSON Lines. */
  public Crawl after(String lines) {
    Map<String, Stored> next = new HashMap<>(pages);
    for (String line : lines.split("\n", -1)) {
      if (!line.matches("[ \t\r]*")) {
        apply(line, next);
      }
    }
    return new Crawl(next);
  }

  /** Returns the table after a snapshot. A page that it repeats stays in quarantine. */
  public Crawl afterSnapshot(String lines) {
    Map<String, Stored> next = new HashMap<>(EMPTY.after(lines).pages);
    next.replaceAll(
        (url, fresh) ->
            pages.containsKey(url) && pages.get(url).html().equals(fresh.html())
                ? pages.get(url)
                : fresh);
    return new Crawl(next);
  }

  /** Quarantines or releases the revision that {@code line} brought, if its page still has it. */
  public Crawl withQuarantine(String line, boolean quarantined) {
    JsonNode revision = Json.parse(line);
    Map<String, Stored> next = new HashMap<>(pages);
    next.computeIfPresent(
        revision.required("url").asText(),
        (url, now) ->
            now.html().equals(revision.required("html").asText())
                ? new Stored(now.html(), now.page(), quarantined)
                : now);
    return new Crawl(next);
  }

  /** Returns the URLs in quarantine, in order. */
  public List<String> quarantined() {
    return pages.keySet().stream().filter(url -> pages.get(url).quarantined()).sorted().toList();
  }

  /** Returns the records that are not in quarantine, as canonical JSON. */
  public List<String> records() {
    return pages.keySet().stream()
        .filter(url -> !pages.get(url).quarantined())
        .map(url -> Json.write(Map.of("url", url, "html", pages.get(url).html())))
        .map(Crawl::withoutNoise)
        .toList();
  }

  /** Returns markup that only {@link #withoutNoise} removes. */
  public static String noise(long token) {
    return "<!--noise " + Long.toHexString(token) + "-->";
  }

  /** A store that ignores noise may keep any fetch of a page's content. */
  public static String withoutNoise(String record) {
    return record.replaceAll("<!--noise [0-9a-f]+-->", "<!--noise-->");
  }

  public boolean hasLivePoison() {
    Stored stored = pages.get(Poison.URL);
    return stored != null && stored.page() == null && !stored.quarantined();
  }

  /** Computes all four tables from scratch. */
  public Tables index() {
    return index(TOP_TERMS);
  }

  /** Returns the tables of a variant of the job, which lists so many top terms. */
  public Tables index(int topTerms) {
    Map<String, Page> live = new HashMap<>();
    pages.forEach(
        (url, stored) -> {
          if (!stored.quarantined() && stored.page() != null) {
            live.put(url, stored.page());
          }
        });
    Tables tables = WebIndex.of(live.values(), topTerms);
    if (Tables.NAMES.contains(Tables.REACH)) {
      Reach.addTo(tables, live);
    }
    return tables;
  }

  private static void apply(String line, Map<String, Stored> pages) {
    JsonNode change;
    try {
      change = Json.parse(line);
    } catch (UncheckedIOException notJson) {
      throw new BadInput(line);
    }
    String url = Text.wellFormed(change.path("url").isTextual() ? change.get("url").asText() : "");
    JsonNode marker = change.path("deleted");
    if (Urls.normal(url).isEmpty() || (change.hasNonNull("deleted") && !marker.isBoolean())) {
      throw new BadInput(line);
    } else if (marker.booleanValue()) {
      pages.remove(url);
    } else if (change.path("html").isTextual()) {
      String html = change.get("html").asText();
      if (!pages.containsKey(url) || !pages.get(url).html().equals(html)) {
        Page page = html.equals(Poison.HTML) ? null : Page.extract(url, html);
        pages.put(url, new Stored(html, page, false));
      }
    } else {
      throw new BadInput(line);
    }
  }
}
