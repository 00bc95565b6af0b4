package dev.deltaforge.cli;

import dev.deltaforge.api.Job;
import dev.deltaforge.api.Pipeline;
import dev.deltaforge.api.input.Input;

/** Publishes its input. */
public final class Relay implements Job {
  public record Item(String id) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline.output("out", pipeline.input(Input.of("in", Item.class, "id")), "id");
  }
}
