package dev.deltaforge.api;

/** A batch pipeline. An implementation is a public class with a public no-argument constructor. */
@FunctionalInterface
public interface Job {
  /** Declares the inputs, steps and output tables. Each call must declare the same pipeline. */
  void define(Pipeline pipeline);
}
