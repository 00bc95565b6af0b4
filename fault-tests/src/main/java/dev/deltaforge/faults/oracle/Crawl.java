package dev.deltaforge.faults.oracle;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** The input table after some batches. Immutable. */
public final class Crawl {
  public static final Crawl EMPTY = new Crawl(Map.of());

  private final Map<String, Page> pages;

  /** A line that the definition does not allow. */
  public static final class BadInput extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    BadInput(String line) {
      super(line);
    }
  }

  private Crawl(Map<String, Page> pages) {
    this.pages = pages;
  }

  /** Returns the table after these JSON Lines. */
  public Crawl after(String lines) {
    Map<String, Page> next = new HashMap<>(pages);
    for (String line : lines.split("\n", -1)) {
      if (!line.matches("[ \t\r]*")) {
        apply(line, next);
      }
    }
    return new Crawl(next);
  }

  /** Computes all four tables from scratch. */
  public Tables index() {
    return WebIndex.of(pages.values());
  }

  private static void apply(String line, Map<String, Page> pages) {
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
      pages.put(url, Page.extract(url, change.get("html").asText()));
    } else {
      throw new BadInput(line);
    }
  }
}
