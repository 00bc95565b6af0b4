package dev.deltaforge.hdfs;

import static java.util.stream.Collectors.toSet;

import dev.deltaforge.hdfs.BlockPlacer.End;
import dev.deltaforge.hdfs.BlockPlacer.Pipeline;
import dev.deltaforge.store.io.Folders;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.hdfs.DistributedFileSystem.HdfsDataOutputStreamBuilder;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.ipc.RemoteException;

/**
 * One write of one file, through one pipeline. Each DataNode syncs each block as it ends, which
 * costs no call to the NameNode. A source-of-truth file is finished only once it has three
 * replicas, or as many as {@code dfs.replication} asks for if that is fewer, and they lie in enough
 * zones.
 */
final class SyncedFile {
  private static final int REPLICAS = 3;
  private static final List<String> LOGS_OF_CLEAN_UP =
      List.of(Folders.LOGS + "/upkeep/", Folders.LOGS + "/batches/");

  /** These are small, and without one of their files the whole store stops. */
  private static final List<String> METADATA = List.of(Folders.LOGS, Folders.IDS, Folders.JOBS);

  private static final long SMALL_BLOCK_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  private final Hdfs hdfs;
  private final String path;
  private final BlockPlacer placer;
  private final Pipeline pipeline;
  private final long failoversBefore = CountedFailovers.count();
  private final CRC32C checksum = new CRC32C();
  private final FSDataOutputStream out;

  /**
   * While it is open, it reserves a block of this size, or else the usual one, on its DataNodes.
   */
  SyncedFile(Hdfs hdfs, String path, BlockPlacer placer, Pipeline pipeline, OptionalLong blockBytes)
      throws IOException {
    this.placer = placer;
    this.pipeline = pipeline;
    this.hdfs = hdfs;
    this.path = path;
    // The builder makes no missing folder, unless it is told to.
    var builder = hdfs.client().createFile(hdfs.resolve(path));
    builder.replicate().overwrite(false).syncBlock().bufferSize(BUFFER_BYTES);
    int more = hdfs.client().getConf().getInt("deltaforge.hdfs.metadata-replicas", 0);
    if (more > hdfs.client().getDefaultReplication()
        && METADATA.stream().anyMatch(folder -> path.startsWith(folder + "/"))) {
      builder.replication((short) more);
    }
    // With small blocks, clean-up can still commit when nothing else can be written.
    OptionalLong own =
        LOGS_OF_CLEAN_UP.stream().anyMatch(path::startsWith)
            ? OptionalLong.of(SMALL_BLOCK_BYTES)
            : blockBytes;
    out = own.isPresent() ? withBlocksOf(own.getAsLong(), hdfs, builder) : builder.build();
    placer.watch(hdfs.absolute(path), pipeline);
  }

  static int replicasNeeded(Hdfs hdfs) {
    return Math.min(REPLICAS, hdfs.client().getDefaultReplication());
  }

  static int zonesNeeded(Hdfs hdfs) {
    int least = hdfs.client().getConf().getInt("deltaforge.hdfs.least-zones", 1);
    return Math.min(replicasNeeded(hdfs), least);
  }

  private static FSDataOutputStream withBlocksOf(
      long bytes, Hdfs hdfs, HdfsDataOutputStreamBuilder builder) throws IOException {
    try {
      return builder.blockSize(bytes).build();
    } catch (RemoteException e) {
      if (!String.valueOf(e.getMessage()).contains("min-block-size")) {
        throw e;
      }
      return builder.blockSize(hdfs.client().getDefaultBlockSize(hdfs.resolve(""))).build();
    }
  }

  void write(byte[] bytes, int offset, int length) throws IOException {
    checksum.update(bytes, offset, length);
    out.write(bytes, offset, length);
  }

  /** Describes all that has been written. Others can read it after a {@link #flush}. */
  Prefix written() {
    return new Prefix(path, out.getPos(), checksum.getValue());
  }

  /** Returns once every DataNode of the pipeline has all that was written. */
  void flush() throws IOException {
    out.hflush();
  }

  String path() {
    return path;
  }

  Pipeline pipeline() {
    return pipeline;
  }

  long size() {
    return out.getPos();
  }

  /** Returns some or all of the DataNodes that have the finished file. */
  List<DatanodeInfo> holders() {
    return pipeline.end().map(End::holders).orElse(List.of());
  }

  /** Gives the finished file another name, and returns once that is in the journal. */
  void rename(String to, Options.Rename ifTaken) throws IOException {
    Optional<End> end = pipeline.end();
    hdfs.rename(path, () -> end.isPresent() ? end.get().fileId() : hdfs.idOf(path), to, ifTaken);
  }

  void finish() throws IOException {
    close();
    hdfs.owner().bequeath(hdfs, path);
    // A DataNode acknowledges the end of a block after it has synced it.
    if (!Folders.isDerived(path) && out.getPos() > 0 && shortfall(hdfs, holders()).isPresent()) {
      awaitReplicas();
    }
    if (!hdfs.isJournalled(failoversBefore, path, this::isWhole)) {
      throw new IOException("the NameNode that took the file could not journal it");
    }
  }

  /** Gives back the lease and the pipeline. It may take as long as a pipeline's deadline. */
  void abandon() {
    try {
      close();
    } catch (IOException e) {
      // Nobody will name the file, so it does not matter what became of it.
    }
  }

  /** For a file that nobody will name. */
  void deleteQuietly() {
    try {
      hdfs.client().delete(hdfs.resolve(path), false);
    } catch (IOException e) {
      // It only takes room until its folder is cleaned up.
    }
  }

  private void close() throws IOException {
    try {
      out.close();
    } finally {
      placer.forget(hdfs.absolute(path), pipeline);
    }
  }

  /**
   * Returns whether a file is closed, and has as many replicas as a source-of-truth file needs. The
   * locations of an erasure-coded block are its pieces, and no replicas.
   */
  static boolean isSafe(Hdfs hdfs, String path, DataNodeProbe probe) throws IOException {
    return hdfs.client().isFileClosed(hdfs.resolve(path))
        && !hdfs.status(path).isErasureCoded()
        && shortfall(hdfs, path, probe::isThere).isEmpty();
  }

  /** Says what the first block lacks that has too few holders, or has them in too few zones. */
  private static Optional<String> shortfall(Hdfs hdfs, String path, Predicate<DatanodeInfo> counts)
      throws IOException {
    return hdfs.blocks(path, 0, Long.MAX_VALUE).stream()
        .map(
            block ->
                Stream.<DatanodeInfo>of(block.getLocations())
                    .filter(holder -> !block.isCorrupt() && counts.test(holder))
                    .toList())
        .flatMap(holders -> shortfall(hdfs, holders).stream())
        .findFirst();
  }

  private static Optional<String> shortfall(Hdfs hdfs, List<DatanodeInfo> holders) {
    int wanted = replicasNeeded(hdfs);
    if (holders.size() < wanted) {
      return Optional.of("only %d of %d replicas were written".formatted(holders.size(), wanted));
    }
    Set<String> zones = holders.stream().map(DatanodeInfo::getNetworkLocation).collect(toSet());
    return zones.size() < zonesNeeded(hdfs)
        ? Optional.of("all replicas lie in " + zones)
        : Optional.empty();
  }

  private boolean isWhole() throws IOException {
    return hdfs.client().isFileClosed(hdfs.resolve(path))
        && hdfs.status(path).getLen() == out.getPos();
  }

  static int fewestReplicas(Hdfs hdfs, String path, int atMost) throws IOException {
    return hdfs.blocks(path, 0, Long.MAX_VALUE).stream()
        .mapToInt(block -> block.isCorrupt() ? 0 : block.getLocations().length)
        .reduce(atMost, Math::min);
  }

  /**
   * A DataNode reports a replica after it has synced it, and often just after the file closes. So
   * any NameNode may count them, even a deposed one.
   */
  private void awaitReplicas() throws IOException {
    long deadline = System.nanoTime() + hdfs.duration("replicas-within").toNanos();
    for (long pause = 1; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
      Optional<String> shortfall = shortfall(hdfs, path, holder -> true);
      if (shortfall.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadline > 0) {
        throw new IOException(shortfall.get());
      }
      Hdfs.pause(pause);
    }
  }
}
