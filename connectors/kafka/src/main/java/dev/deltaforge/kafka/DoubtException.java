package dev.deltaforge.kafka;

import java.io.IOException;

/** Says that a message may be sound, but does not show what it means. To skip it is no cure. */
final class DoubtException extends IOException {
  private static final long serialVersionUID = 1;

  final String cure;

  DoubtException(String problem, String cure) {
    super(problem);
    this.cure = cure;
  }
}
