package dev.deltaforge.guard;

import dev.deltaforge.errors.UnfitJobException;

/** A job asked for something undeclared. Its deployment is at fault, and never a record. */
public final class RefusedException extends UnfitJobException {
  private static final long serialVersionUID = 1;

  RefusedException(String message) {
    super(message);
  }
}
