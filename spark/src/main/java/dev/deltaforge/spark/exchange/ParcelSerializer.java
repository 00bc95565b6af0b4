package dev.deltaforge.spark.exchange;

import com.esotericsoftware.kryo.Kryo;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.KryoSerializer;

/**
 * Kryo for partitions and parcels alone. Spark's own registers hundreds of classes anew for every
 * task, and with any other serializer its shuffle would sort objects on the heap.
 */
final class ParcelSerializer extends KryoSerializer {
  static final ParcelSerializer INSTANCE = new ParcelSerializer();

  private static final long serialVersionUID = 1;

  private ParcelSerializer() {
    super(new SparkConf(/* loadDefaults= */ false));
  }

  @Override
  public Kryo newKryo() {
    Kryo kryo = new Kryo();
    kryo.setReferences(false);
    kryo.register(byte[].class);
    return kryo;
  }
}
