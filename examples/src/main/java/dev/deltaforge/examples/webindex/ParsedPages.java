package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.JobModule;
import dev.deltaforge.api.Pipeline;
import java.util.List;

/** Parses the input {@code crawl} of {@link WebIndex}, for any job to build on. */
public final class ParsedPages implements JobModule<Crawl> {
  @Override
  public Crawl define(Pipeline pipeline) {
    return Crawl.of(
        Extraction.read(
            pipeline,
            Extraction.input(),
            Document.class,
            page -> Document.parse(page.url(), page.html(), List.of())));
  }
}
