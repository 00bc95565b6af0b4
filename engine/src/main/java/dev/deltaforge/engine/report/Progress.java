package dev.deltaforge.engine.report;

/** Hears how a run is getting on, on the thread that asked for it. */
@FunctionalInterface
public interface Progress {
  Progress IGNORED = (stage, stages, name) -> {};

  /** Says that a stage, counted from 0, has begun. Stages with nothing to do are skipped. */
  void stageBegins(int stage, int stages, String name);
}
