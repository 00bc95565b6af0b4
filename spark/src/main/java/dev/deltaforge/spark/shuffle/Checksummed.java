package dev.deltaforge.spark.shuffle;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.StreamCorruptedException;
import java.util.zip.CRC32C;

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
    byte[] bytes = Serialization.toBytes(value);
    out.writeInt(checksum(bytes));
    out.writeObject(bytes);
  }

  @SuppressWarnings("unchecked") // A T was written.
  private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
    int expected = in.readInt();
    byte[] bytes = (byte[]) in.readObject();
    if (checksum(bytes) != expected) {
      throw new StreamCorruptedException("a task or its result fails its checksum");
    }
    value = (T) Serialization.fromBytes(bytes);
  }

  private static int checksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
