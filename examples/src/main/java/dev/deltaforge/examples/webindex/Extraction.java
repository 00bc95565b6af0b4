package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.Rows;
import dev.deltaforge.api.codec.Utf8;
import dev.deltaforge.api.input.CaseSensitive;
import dev.deltaforge.api.input.Input;
import dev.deltaforge.api.input.ReplacesSurrogates;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The first module of {@link WebIndex}, and nearly all of its cost: it parses the pages. */
public final class Extraction implements JobModule<Counts> {
  /** A record of the input. */
  @CaseSensitive
  @ReplacesSurrogates
  public record Fetched(String url, Utf8 html) {}

  @Override
  public Counts define(Pipeline pipeline) {
    // Stage 1: extract. A page goes no further than the first map if that gives what it did before.
    Input<Fetched> crawl = input();
    if (ignoresNoise(pipeline)) {
      // An extract also hides the tokens that some sites put in the fragments of their links.
      var extracts = crawl.readAs(Extract.class, page -> Extract.of(page.url(), page.html()));
      return Counts.of(pipeline, pipeline.input(extracts).map(Page.class, Page::of));
    }
    Rows<Page> pages =
        pipeline
            .input(crawl)
            .map(Page.Parsed.class, fetched -> Page.Parsed.of(fetched.url(), fetched.html()))
            .map(Page.class, Page.Parsed::page);
    return Counts.of(pipeline, pages);
  }

  static Input<Fetched> input() {
    return Input.of("crawl", Fetched.class, "url").checkingKeys(Extraction::checkUrl);
  }

  /** Parses each record, and lets the store drop noise if the parameter says so. */
  static <T extends Record, R> Rows<R> read(
      Pipeline pipeline, Input<T> input, Class<R> result, Function<T, R> parser) {
    return ignoresNoise(pipeline)
        ? pipeline.input(input.readAs(result, parser))
        : pipeline.input(input).map(result, parser);
  }

  private static boolean ignoresNoise(Pipeline pipeline) {
    String noise = pipeline.parameters().string("noise", "keep");
    if (!noise.matches("keep|ignore")) {
      throw new IllegalArgumentException(
          "The parameter 'noise' must be keep or ignore, but is '%s'.".formatted(noise));
    }
    return noise.equals("ignore");
  }

  static Optional<String> checkUrl(List<Object> key) {
    return Url.parse((String) key.get(0)).isPresent()
        ? Optional.empty()
        : Optional.of("the url must start with http:// or https:// and a host");
  }
}
