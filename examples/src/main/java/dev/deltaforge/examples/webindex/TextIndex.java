package dev.deltaforge.examples.webindex;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;

/** Keeps the tables of {@link WebIndex} for a {@link Crawler} that sends only text and links. */
public final class TextIndex implements Job {
  @Override
  public void define(Pipeline pipeline) {
    WebIndex.index(
        pipeline,
        pipeline
            .input(Input.of("crawl", Extract.class, "url").checkingKeys(WebIndex::checkUrl))
            .map(Page.class, Extract::page));
  }
}
