package dev.deltaforge.spark.exchange;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import org.apache.spark.serializer.DeserializationStream;
import org.apache.spark.serializer.SerializationStream;
import org.apache.spark.serializer.Serializer;
import org.apache.spark.serializer.SerializerInstance;
import scala.reflect.ClassTag;

/**
 * Reads what {@link ParcelWriter} wrote: a shuffle record is a size and its key, the parcel, and
 * has no value. Records may be joined as bytes, which lets Spark fetch neighbours in one piece.
 */
@SuppressWarnings("unchecked") // Spark's interface is generic, and only parcels come this way.
final class ParcelSerializer extends Serializer implements Serializable {
  private static final long serialVersionUID = 1;

  @Override
  public boolean supportsRelocationOfSerializedObjects() {
    return true;
  }

  @Override
  public SerializerInstance newInstance() {
    return new Instance();
  }

  private static final class Instance extends SerializerInstance {
    @Override
    public <T> ByteBuffer serialize(T parcel, ClassTag<T> type) {
      return ByteBuffer.wrap((byte[]) parcel);
    }

    @Override
    public <T> T deserialize(ByteBuffer bytes, ClassTag<T> type) {
      byte[] parcel = new byte[bytes.remaining()];
      bytes.get(parcel);
      return (T) parcel;
    }

    @Override
    public <T> T deserialize(ByteBuffer bytes, ClassLoader loader, ClassTag<T> type) {
      return deserialize(bytes, type);
    }

    @Override
    public SerializationStream serializeStream(OutputStream out) {
      throw new UnsupportedOperationException("Only ParcelWriter writes parcels.");
    }

    @Override
    public DeserializationStream deserializeStream(InputStream in) {
      return new Reader(new DataInputStream(in));
    }
  }

  private static final class Reader extends DeserializationStream {
    private final DataInputStream in;

    Reader(DataInputStream in) {
      this.in = in;
    }

    @Override
    public <T> T readObject(ClassTag<T> type) {
      try {
        byte[] size = new byte[Integer.BYTES];
        in.readFully(size);
        byte[] parcel = new byte[ByteBuffer.wrap(size).getInt()];
        in.readFully(parcel);
        return (T) parcel;
      } catch (IOException e) {
        throw ParcelSerializer.<RuntimeException>asItIs(e);
      }
    }

    @Override
    public <T> T readValue(ClassTag<T> type) {
      return null;
    }

    @Override
    public void close() {
      try {
        in.close();
      } catch (IOException e) {
        throw ParcelSerializer.<RuntimeException>asItIs(e);
      }
    }
  }

  /** Spark learns of a stream's end from an exception that its Scala interface does not declare. */
  private static <E extends Exception> E asItIs(IOException failure) throws E {
    throw (E) failure;
  }
}
