package dev.deltaforge.spark.shuffle;

import com.esotericsoftware.kryo.Kryo;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.KryoSerializer;

/**
 * Kryo for partitions and bundles alone. Spark's own registers hundreds of classes anew for every
 * task, and with any other serializer its shuffle would sort objects on the heap.
 */
final class BundleSerializer extends KryoSerializer {
  static final BundleSerializer INSTANCE = new BundleSerializer();

  private static final long serialVersionUID = 1;

  private BundleSerializer() {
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
