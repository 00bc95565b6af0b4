package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Named;
import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * As {@link ParsedPages}, but its input {@code crawl} takes whole fetches. So it also has the
 * redirects and errors, and obeys {@code X-Robots-Tag}.
 */
public final class ParsedFetches implements JobModule<ParsedFetches.Result> {
  private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);

  /** The pages, and the answers that are none. Both are saved. */
  public record Result(Crawl crawl, Rows<Answer> others) {}

  /**
   * A redirect, an error, or a file of another type.
   *
   * @param url as the crawl spells it
   * @param redirect where it leads, in normal form
   */
  public record Answer(String url, int status, Optional<String> redirect) {
    /** Returns its URL in the normal form that links have. */
    public String address() {
      return Page.normalForm(url);
    }
  }

  /** A record of the input. */
  @ReplacesSurrogates
  public record Fetch(String url, int status, Optional<Headers> headers, Optional<Utf8> html) {}

  /** The headers that count as a change. */
  public record Headers(
      Optional<String> location, @Named("x-robots-tag") Optional<List<String>> robots) {}

  record Parsed(Optional<Document> document, Optional<Answer> other) {}

  @Override
  public Result define(Pipeline pipeline) {
    Input<Fetch> crawl = Input.fetches("crawl", Fetch.class).checkingKeys(Extraction::checkUrl);
    Rows<Parsed> parsed = Extraction.read(pipeline, crawl, Parsed.class, ParsedFetches::parse);
    return new Result(
        Crawl.of(parsed.flatMap(Document.class, (it, out) -> it.document().ifPresent(out))),
        parsed
            .flatMap(Answer.class, (it, out) -> it.other().ifPresent(out))
            .saved("other answers"));
  }

  private static Parsed parse(Fetch fetch) {
    if (fetch.status() == 200 && fetch.html().isPresent()) {
      List<String> robots = fetch.headers().flatMap(Headers::robots).orElse(List.of());
      Document page = Document.parse(fetch.url(), fetch.html().get(), robots);
      return new Parsed(Optional.of(page), Optional.empty());
    }
    Optional<String> target =
        fetch
            .headers()
            .flatMap(Headers::location)
            .filter(any -> REDIRECTS.contains(fetch.status()))
            .flatMap(new Targets(fetch.url())::of);
    return new Parsed(
        Optional.empty(), Optional.of(new Answer(fetch.url(), fetch.status(), target)));
  }
}
