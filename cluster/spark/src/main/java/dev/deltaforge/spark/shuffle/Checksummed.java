package dev.deltaforge.spark.shuffle;

import dev.deltaforge.zset.Checksums;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.io.StreamCorruptedException;

/**
 * A value that travels with a checksum, which Spark gives neither a task nor its result. A damaged
 * one cannot be deserialized, so its attempt or its stage fails.
 *
 * @param <T> a serializable type
 */
public final class Checksummed<T> implements Serializable {
  private static final long serialVersionUID = 1;

  private transient T value;

  public Checksummed(T value) {
    this.value = value;
  }

  public T get() {
    return value;
  }

  private void writeObject(ObjectOutputStream out) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    try (ObjectOutputStream inner = new ObjectOutputStream(buffer)) {
      inner.writeObject(value);
    }
    byte[] bytes = buffer.toByteArray();
    out.writeInt(Checksums.of(bytes));
    out.writeObject(bytes);
  }

  @SuppressWarnings("unchecked") // A T was written.
  private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
    int expected = in.readInt();
    byte[] bytes = (byte[]) in.readObject();
    if (Checksums.of(bytes) != expected) {
      throw new StreamCorruptedException("a task or its result fails its checksum");
    }
    value = (T) new InContext(bytes).readObject();
  }

  /** Also finds the classes that only the thread's loader has, as Spark's own stream does. */
  private static final class InContext extends ObjectInputStream {
    InContext(byte[] bytes) throws IOException {
      super(new ByteArrayInputStream(bytes));
    }

    @Override
    protected Class<?> resolveClass(ObjectStreamClass type)
        throws IOException, ClassNotFoundException {
      try {
        return super.resolveClass(type);
      } catch (ClassNotFoundException e) {
        return Class.forName(type.getName(), false, Thread.currentThread().getContextClassLoader());
      }
    }
  }
}
