package dev.deltaforge.examples.webindex;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jsoup.Connection;
import org.jsoup.Jsoup;
import org.jsoup.UnsupportedMimeTypeException;

/**
 * Fetches a list of URLs, and writes their text and links as a batch for {@link TextIndex}.
 *
 * <p>It fetches one page at a time and does not read {@code robots.txt}, so use it on your own
 * sites. A real crawler needs only {@link #line}.
 */
public final class Crawler {
  private Crawler() {}

  /** Takes a file of URLs, one on each line, and the JSON Lines file to write. */
  public static void main(String[] args) throws IOException {
    if (args.length != 2) {
      System.err.println("Usage: Crawler URLS.txt BATCH.jsonl");
      System.exit(2);
    }
    try (Writer batch = Files.newBufferedWriter(Path.of(args[1]), UTF_8)) {
      for (String url : Files.readAllLines(Path.of(args[0]))) {
        try {
          batch.write(fetch(url));
        } catch (FetchFailed e) {
          // A failed fetch says nothing about the page, so the store keeps what it has.
          System.err.println("Skipped " + url + ": " + e.getMessage());
        }
      }
    }
  }

  /** Returns the line that makes a page's text and links the record for {@code url}. */
  public static String line(String url, String html) {
    Extract page = Extract.of(url, html);
    String links =
        page.links().stream()
            .map(to -> "{\"target\":" + quote(to.target()) + ",\"anchor\":" + quote(to.anchor()))
            .map(fields -> fields + "}")
            .collect(joining(","));
    return "{\"url\":%s,\"text\":%s,\"links\":[%s]}\n"
        .formatted(quote(page.url()), quote(page.text().toString()), links);
  }

  /** A page that is gone, or has moved for good, leaves the index. */
  private static String fetch(String url) throws FetchFailed {
    Optional<String> problem = Extraction.checkUrl(List.of(url));
    if (problem.isPresent()) {
      throw new FetchFailed(problem.get());
    }
    String delete = "{\"url\":" + quote(url) + ",\"deleted\":true}\n";
    try {
      Connection.Response response =
          Jsoup.connect(url).followRedirects(false).ignoreHttpErrors(true).maxBodySize(0).execute();
      return switch (response.statusCode()) {
        case 200 -> line(url, html(response));
        case 301, 308, 404, 410 -> delete;
        default -> throw new FetchFailed("status " + response.statusCode());
      };
    } catch (UnsupportedMimeTypeException e) {
      throw new FetchFailed("it is " + e.getMimeType());
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      throw new FetchFailed(e.toString());
    }
  }

  /** Parsing finds the encoding of a page that declares it only in its markup. */
  private static String html(Connection.Response response) throws IOException {
    byte[] body = response.readFully().bodyAsBytes();
    return new String(body, response.parse().charset());
  }

  private static String quote(String text) {
    StringBuilder json = new StringBuilder(text.length() + 2).append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c == '"' || c == '\\') {
        json.append("\\u00").append(HexFormat.of().toHexDigits((byte) c));
      } else {
        json.append(c);
      }
    }
    return json.append('"').toString();
  }

  private static final class FetchFailed extends Exception {
    private static final long serialVersionUID = 1;

    FetchFailed(String reason) {
      super(reason);
    }
  }
}
