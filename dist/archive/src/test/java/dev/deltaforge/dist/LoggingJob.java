package dev.deltaforge.dist;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A job that brings its own SLF4J. */
public final class LoggingJob implements Job {
  private static final Logger LOG = LoggerFactory.getLogger(LoggingJob.class);

  record Page(String url) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline.output(
        "urls",
        pipeline.input(Input.of("crawl", Page.class, "url")).map(Page.class, LoggingJob::logged),
        "url");
  }

  private static Page logged(Page page) {
    LOG.debug("Saw {}", page.url());
    return page;
  }
}
