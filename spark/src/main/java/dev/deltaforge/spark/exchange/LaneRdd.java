package dev.deltaforge.spark.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.Partition;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.storage.StorageLevel;
import scala.Tuple2;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * Tasks that turn parcels into parcels, at their lanes' homes if they can. Spark ships the work and
 * the routes to every task, and each piece only to its own.
 */
final class LaneRdd<D> extends RDD<Tuple2<Integer, byte[]>> {
  private static final long serialVersionUID = 1;

  /**
   * One task.
   *
   * @param carried the parcels that come with it, in frames
   */
  record Piece<D>(int index, int lane, D description, byte[] carried) implements Partition {}

  private final Work<D> work;
  private final List<Route> routes;
  private final Transit transit;
  private final transient List<Piece<D>> pieces;
  private final transient IntFunction<List<String>> homes;
  private transient boolean posesAsPersisted;

  LaneRdd(
      SparkContext spark,
      Work<D> work,
      List<Route> routes,
      Transit transit,
      List<Piece<D>> pieces,
      IntFunction<List<String>> homes) {
    super(spark, dependencies(routes, transit), ClassTag.apply(Tuple2.class));
    this.work = work;
    this.routes = List.copyOf(routes);
    this.transit = transit;
    this.pieces = pieces;
    this.homes = homes;
  }

  @Override
  public Partition[] getPartitions() {
    return pieces.toArray(Partition[]::new);
  }

  @Override
  public Seq<String> getPreferredLocations(Partition partition) {
    return CollectionConverters.asScala(homes.apply(((Piece<?>) partition).lane())).toList();
  }

  @Override
  public Iterator<Tuple2<Integer, byte[]>> compute(Partition partition, TaskContext context) {
    @SuppressWarnings("unchecked") // It is one of this RDD's own.
    Piece<D> piece = (Piece<D>) partition;
    List<byte[]> carried = new ArrayList<>();
    Frames.split(piece.carried(), 0, carried::add);
    // Before the work, so that a lost block does not waste it.
    Iterator<Tuple2<Integer, byte[]>> inTransit =
        CollectionConverters.asScala(transit.gather(piece.lane(), context));

    Iterator<byte[]> parcels =
        CollectionConverters.asScala(carried.iterator())
            .concat(() -> Route.read(routes, piece.lane(), context));
    return CollectionConverters.asScala(
            work.run(piece.description(), CollectionConverters.asJava(parcels), context))
        .concat(() -> inTransit);
  }

  /** Spark's clean-up of a shuffle goes on to its ancestors, until it meets a persisted RDD. */
  void sparingSources(Runnable cleanUp) {
    posesAsPersisted = true;
    try {
      cleanUp.run();
    } finally {
      posesAsPersisted = false;
    }
  }

  @Override
  public StorageLevel getStorageLevel() {
    return posesAsPersisted ? StorageLevel.DISK_ONLY() : super.getStorageLevel();
  }

  private static Seq<Dependency<?>> dependencies(List<Route> routes, Transit transit) {
    return CollectionConverters.asScala(
            Stream.concat(routes.stream(), transit.routes().stream())
                .<Dependency<?>>map(route -> route.shuffle().dependencies().head())
                .distinct()
                .toList())
        .toList();
  }
}
