package dev.deltaforge.worker.link;

import dev.deltaforge.errors.DeltaForgeException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.UncheckedIOException;

/** Java's own serialization. Only bytes from an authenticated peer may be read. */
public final class Serialization {
  private Serialization() {}

  /** Stands for an exception of the job's, whose class the receiver lacks, and prints as it did. */
  private static final class ForeignCause extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String description;

    ForeignCause(Throwable original) {
      super(original.getMessage(), original.getCause());
      description = original.toString();
      setStackTrace(original.getStackTrace());
    }

    @Override
    public String toString() {
      return description;
    }
  }

  public static byte[] toBytes(Object message) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static Object fromBytes(byte[] bytes) throws IOException {
    try {
      return new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject();
    } catch (ClassNotFoundException e) {
      throw new IOException(e);
    }
  }

  /** Returns a copy of a failure that any of our processes can read. */
  public static Throwable portable(Throwable failure) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      try (ObjectOutputStream out = new Replacing(bytes)) {
        out.writeObject(failure);
      }
      return (Throwable) fromBytes(bytes.toByteArray());
    } catch (IOException | RuntimeException | StackOverflowError e) {
      return failure instanceof DeltaForgeException own
          ? own.reworded(own.getMessage(), null)
          : new IllegalStateException(failure.toString());
    }
  }

  private static final class Replacing extends ObjectOutputStream {
    Replacing(ByteArrayOutputStream bytes) throws IOException {
      super(bytes);
      enableReplaceObject(true);
    }

    /** Only the plainest of the JDK's exceptions are sure to hold no object of the job's. */
    @Override
    protected Object replaceObject(Object object) {
      return object instanceof Throwable cause
              && !(cause instanceof DeltaForgeException)
              && cause.getClass().getModule() != Object.class.getModule()
          ? new ForeignCause(cause)
          : object;
    }
  }
}
