package dev.deltaforge.spark.worker;

import dev.deltaforge.errors.DeltaForgeException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;

/** Stands for an exception whose class the driver may not have, and prints as it did. */
final class ForeignCause extends Exception {
  private static final long serialVersionUID = 1;

  private final String description;

  private ForeignCause(Throwable original) {
    super(original.getMessage(), original.getCause());
    description = original.toString();
    setStackTrace(original.getStackTrace());
  }

  /** Returns a copy of {@code failure}, of the same class, with its foreign causes replaced. */
  static DeltaForgeException replacedIn(DeltaForgeException failure) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      try (ObjectOutputStream out = new Replacing(bytes)) {
        out.writeObject(failure);
      }
      return (DeltaForgeException)
          new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    } catch (IOException | ClassNotFoundException e) {
      return failure.reworded(failure.getMessage(), null);
    }
  }

  @Override
  public String toString() {
    return description;
  }

  private static final class Replacing extends ObjectOutputStream {
    Replacing(ByteArrayOutputStream bytes) throws IOException {
      super(bytes);
      enableReplaceObject(true);
    }

    @Override
    protected Object replaceObject(Object object) {
      return object instanceof Throwable cause && !(cause instanceof DeltaForgeException)
          ? new ForeignCause(cause)
          : object;
    }
  }
}
