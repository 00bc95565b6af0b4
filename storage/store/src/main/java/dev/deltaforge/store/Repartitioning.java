package dev.deltaforge.store;

/** How a backup gets other partitions than its original, before any other process can open it. */
public interface Repartitioning {
  int partitions();

  /** Must leave no pending batch that needs a kept version. The partitions are still the old. */
  void before(Store copy);

  /**
   * Must publish a version that is laid out by the new partitions, which the copy now reports. It
   * has no derived files by then, and all its earlier versions expire afterwards.
   */
  void after(Store copy, int oldPartitions);
}
