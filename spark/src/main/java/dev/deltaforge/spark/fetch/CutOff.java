package dev.deltaforge.spark.fetch;

/** A task could reach neither the holder of its input nor most of the helpers that it asked. */
public final class CutOff extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CutOff(String message) {
    super(message);
  }
}
