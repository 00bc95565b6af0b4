package dev.deltaforge.hdfs;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.io.FilePosition;
import dev.deltaforge.store.io.FileStatus;
import dev.deltaforge.store.io.FileStatus.Kind;
import dev.deltaforge.store.io.FolderStorage;
import dev.deltaforge.store.io.ParallelCalls;
import dev.deltaforge.store.io.Privacy;
import dev.deltaforge.store.io.Provenance;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.zset.io.NewFile;
import dev.deltaforge.zset.io.OpenFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.util.Daemon;

/** A directory on HDFS. A file or a rename is in the journal when its call returns. */
final class HdfsStorage implements FolderStorage {
  private static final String MARK = "original-";

  private final Hdfs hdfs;
  private final Configuration settings;

  /** The same connection, with the folder that its barriers write to. */
  private final Hdfs barriers;

  private final boolean mayBeReadOnly;
  private final ExecutorService threads = Executors.newCachedThreadPool(Daemon::new);
  private final ParallelCalls calls = new ParallelCalls(threads, 16);
  private final HedgedReads reads;
  private final HedgedWrites hedged;
  private final StagedFiles staging;
  private final DataNodeProbe dataNodes;
  private final Set<String> marked = ConcurrentHashMap.newKeySet();
  private Future<Long> countingLost;

  HdfsStorage(String location, Configuration settings) {
    this(location, settings, null);
  }

  /** {@code store} is the one that this lies {@link #beside}, or null. */
  private HdfsStorage(String location, Configuration settings, Hdfs store) {
    this.settings = settings;
    hdfs = Hdfs.connect(location, settings);
    boolean sharesCluster = store != null && store.client().getUri().equals(hdfs.client().getUri());
    barriers =
        sharesCluster
            ? new Hdfs(
                hdfs.client(), store.root(), hdfs.failoversAtBarrier(), hdfs.router(), hdfs.owner())
            : hdfs;
    mayBeReadOnly = store != null && !sharesCluster;
    var slow = new SlowDataNodes(System::nanoTime);
    reads = new HedgedReads(hdfs, threads, slow);
    dataNodes = new DataNodeProbe(hdfs);
    hedged = new HedgedWrites(hdfs, threads, reads, slow);
    staging = new StagedFiles(hedged);
  }

  @Override
  public String location() {
    return hdfs.root().toString();
  }

  @Override
  public NewFile create(String path) {
    return new HdfsWriter(hdfs, hedged, threads, path);
  }

  @Override
  public Optional<NewFile> createAhead(String path, byte[] start) {
    return Optional.of(new HdfsWriter(hdfs, hedged, threads, path).openedAhead(start));
  }

  @Override
  public void expectPut(String path, byte[] start) {
    staging.expect(path, start);
  }

  @Override
  public OpenFile open(String path) {
    return new HdfsReader(hdfs, reads, path);
  }

  @Override
  public void makeRoot() {
    hdfs.call("create", "", false, () -> hdfs.client().mkdirs(hdfs.root()));
  }

  @Override
  public Optional<Privacy.Modes> modes() {
    return Optional.of(new HdfsModes(hdfs));
  }

  @Override
  public boolean makeFolder(String folder) {

    return hdfs.call("create", folder, false, () -> hdfs.makeFolder(folder));
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content) {
    return put(path, content, () -> true);
  }

  @Override
  public boolean putIfAbsent(String path, byte[] content, String known, long stamp) {
    return put(path, content, () -> lastingStamp(known).equals(OptionalLong.of(stamp)));
  }

  private boolean put(String path, byte[] content, BooleanSupplier condition) {
    return hdfs.call(
        "write",
        path,
        false,
        () -> {
          SyncedFile staged = staging.write(path, content);
          try {
            if (condition.getAsBoolean()) {
              staged.rename(path, Options.Rename.NONE);
              return true;
            }
          } catch (FileAlreadyExistsException taken) {
            // Another writer has won.
          }
          staged.deleteQuietly();
          return false;
        });
  }

  @Override
  public boolean isInReach(String path) {
    try {
      for (LocatedBlock block : hdfs.blocks(path, 0, Long.MAX_VALUE)) {
        if (block.isCorrupt()) {
          return false;
        }
        var unused = reads.read(path, block, 0, 1);
      }
      return true;
    } catch (IOException | DeltaForgeException silent) {
      return false;
    }
  }

  @Override
  public Duration usualOutage() {
    return hdfs.duration("usual-outage");
  }

  /** A scrape of the metrics must not wait while the client looks for a NameNode. */
  @Override
  public synchronized OptionalLong lostBlocks() {
    if (countingLost == null || countingLost.isDone()) {
      countingLost = threads.submit(hdfs.client()::getMissingBlocksCount);
    }
    try {
      return OptionalLong.of(countingLost.get(1, TimeUnit.SECONDS));
    } catch (ExecutionException | TimeoutException unknown) {
      return OptionalLong.empty();
    } catch (InterruptedException e) {
      throw hdfs.failure("count the lost blocks of", "", Hdfs.interrupted());
    }
  }

  /** Each byte is kept on as many DataNodes as it has replicas. */
  @Override
  public OptionalLong freeBytes() {
    try {
      return OptionalLong.of(hdfs.roomOnEachOf(hdfs.client().getDefaultReplication()));
    } catch (IOException unknown) {
      return OptionalLong.empty();
    }
  }

  @Override
  public String route() {
    return CountedFailovers.HINT.lastAnswered();
  }

  @Override
  public void follow(String route) {
    CountedFailovers.HINT.prefer(route);
  }

  @Override
  public boolean move(String from, String to) {
    return hdfs.call("rename", from, false, () -> rename(from, to));
  }

  @Override
  public void replace(String path, byte[] content) {
    try {
      staging.write(path, content).rename(path, Options.Rename.OVERWRITE);
    } catch (IOException e) {
      throw hdfs.failure("replace", path, e);
    }
  }

  @Override
  public void moveOver(String from, String to) {
    try {
      hdfs.rename(from, to, Options.Rename.OVERWRITE);
    } catch (IOException e) {
      throw hdfs.failure("replace", to, e);
    }
  }

  /** The mark is an empty file that is named after its folder's id. */
  @Override
  public void markAsOriginal(String folder) {
    try {
      if (!marked.contains(folder)) {
        String mark = folder + "/" + markOf(folder);
        if (stamp(mark).isEmpty()) {
          putIfAbsent(mark, new byte[0]);
        }
        marked.add(folder);
      }
    } catch (DeltaForgeException e) {
      // The next call tries again.
    }
  }

  @Override
  public Provenance provenance(String folder) {
    List<String> marks = list(folder).stream().filter(it -> it.startsWith(MARK)).toList();
    String own = markOf(folder);
    if (marks.isEmpty() || marks.contains(own)) {
      return Provenance.ORIGINAL;
    }
    // Two clusters give out the same ids, but a stamp has a time too.
    return new Provenance.Copied(
        own + " " + stamp(folder + "/" + Collections.min(marks)).orElse(0));
  }

  private String markOf(String folder) {
    return MARK + hdfs.call("look for", folder, 0L, () -> hdfs.idOf(folder));
  }

  @Override
  public OptionalLong stamp(String path) {
    return hdfs.call(
        "look for",
        path,
        OptionalLong.empty(),
        () -> {
          HdfsFileStatus file = hdfs.status(path);
          // A NameNode that lost its last edits gives their ids out again, but at a later time.
          return OptionalLong.of(file.getFileId() ^ file.getModificationTime() << Integer.SIZE);
        });
  }

  @Override
  public OptionalLong size(String path) {
    return hdfs.call(
        "look for",
        path,
        OptionalLong.empty(),
        () -> {
          var file = hdfs.client().getFileStatus(hdfs.resolve(path));
          return file.isFile() ? OptionalLong.of(file.getLen()) : OptionalLong.empty();
        });
  }

  @Override
  public Optional<FileStatus> status(String path) {
    return hdfs.call(
        "look for", path, Optional.empty(), () -> Optional.of(statusOf(hdfs.status(path))));
  }

  /** A deposed NameNode may not know that the file was closed, so its word is not enough. */
  @Override
  public boolean isUnfinished(String path) {
    Supplier<Boolean> isOpen =
        () ->
            hdfs.call(
                "look at", path, false, () -> !hdfs.client().isFileClosed(hdfs.resolve(path)));
    return isOpen.get() && confirm(isOpen);
  }

  /** No client can sync a closed file, so the DataNodes must be set to sync every file. */
  @Override
  public boolean secure(String path) {
    return hdfs.client().getConf().getBoolean("dfs.datanode.synconclose", false)
        && hdfs.call("look at", path, false, () -> SyncedFile.isSafe(hdfs, path, dataNodes));
  }

  @Override
  public void expectReaders(List<String> paths, int machines) {
    new PopularFiles(hdfs).expectReaders(paths, machines);
  }

  @Override
  public List<Set<String>> holders(List<FilePosition> positions) {
    // The uploads of a burst share packs, so each file is located once.
    Map<String, LongSummaryStatistics> spans =
        positions.stream()
            .filter(it -> hedged.holdersOf(it.path()).isEmpty())
            .collect(
                Collectors.groupingBy(
                    FilePosition::path, Collectors.summarizingLong(FilePosition::position)));
    Map<String, List<LocatedBlock>> blocks =
        calls
            .each(
                List.copyOf(spans.keySet()), path -> Map.entry(path, locate(path, spans.get(path))))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    return positions.stream()
        .map(
            it ->
                blocks.containsKey(it.path())
                    ? holdersAt(it.position(), blocks.get(it.path()))
                    : hedged.holdersOf(it.path()).stream())
        .map(
            holders ->
                holders
                    .flatMap(holder -> Stream.of(holder.getHostName(), holder.getIpAddr()))
                    .collect(Collectors.toSet()))
        .toList();
  }

  @Override
  public List<String> list(String folder) {
    return hdfs.call(
        "list",
        folder,
        List.of(),
        () ->
            Arrays.stream(hdfs.client().listStatus(hdfs.resolve(folder)))
                .map(child -> Hdfs.nameOf(child.getPath()))
                .toList());
  }

  @Override
  public void describeEach(
      String folder, Predicate<String> wanted, BiConsumer<String, FileStatus> visitor) {
    var unused =
        hdfs.call(
            "list",
            folder,
            false,
            () -> {
              for (var children = hdfs.client().listStatusIterator(hdfs.resolve(folder));
                  children.hasNext(); ) {
                var child = children.next();
                String name = Hdfs.nameOf(child.getPath());
                if (wanted.test(name)) {
                  visitor.accept(name, statusOf((HdfsFileStatus) child));
                }
              }
              return true;
            });
  }

  private static FileStatus statusOf(HdfsFileStatus file) {
    Kind kind = file.isDirectory() ? Kind.FOLDER : file.isSymlink() ? Kind.LINK : Kind.FILE;
    long modified = TimeUnit.MILLISECONDS.toNanos(file.getModificationTime());
    return new FileStatus(kind, file.getLen(), file.getFileId(), modified);
  }

  @Override
  public <T, R> List<R> each(List<T> items, Function<T, R> work) {
    return calls.each(items, work);
  }

  @Override
  public void delete(Collection<String> paths) {
    // A deposed NameNode would say that there is nothing to delete.
    if (!paths.isEmpty()) {
      confirm(() -> calls.each(List.copyOf(paths), path -> deleteIn(hdfs, path)));
    }
  }

  @Override
  public void delete(Collection<String> paths, Runnable check) {
    if (!paths.isEmpty()) {
      Optional<Hdfs> held = hdfs.byInode().or(() -> confirm(hdfs::byInode));
      check.run();
      held.ifPresent(
          it -> confirm(() -> calls.each(List.copyOf(paths), path -> deleteIn(it, path))));
    }
  }

  @Override
  public void deleteIfEmpty(String folder) {
    hdfs.call(
        "delete",
        folder,
        false,
        () -> {
          try {
            return hdfs.client().delete(hdfs.resolve(folder), false);
          } catch (PathIsNotEmptyDirectoryException holdsSomething) {
            return false;
          }
        });
  }

  @Override
  public <T> T confirm(Supplier<T> look) {
    try {
      return barriers.confirm(look);
    } catch (DeltaForgeException e) {
      // Only a write shows that a NameNode is the active one, and this cluster allows us none.
      if (mayBeReadOnly && e.getCause() instanceof AccessControlException) {
        return look.get();
      }
      throw e;
    }
  }

  @Override
  public Storage beside(String url) {
    return url.startsWith("hdfs://") ? new HdfsStorage(url, settings, hdfs) : Storage.ofFiles(url);
  }

  /** The journalled write that ends each look has done this for all folders. */
  @Override
  public void sync(String folder) {}

  @Override
  public void close() {
    staging.discardAll();
    threads.shutdown();
    try {
      hdfs.client().close();
    } catch (IOException e) {
      throw hdfs.failure("close", "", e);
    }
  }

  private boolean rename(String from, String to) throws IOException {
    try {
      hdfs.rename(from, to, Options.Rename.NONE);
      return true;
    } catch (FileAlreadyExistsException taken) {
      return false;
    }
  }

  private List<LocatedBlock> locate(String path, LongSummaryStatistics span) {
    long length = span.getMax() - span.getMin() + 1;
    return hdfs.call("locate", path, List.of(), () -> hdfs.blocks(path, span.getMin(), length));
  }

  private static Stream<DatanodeInfo> holdersAt(long position, List<LocatedBlock> blocks) {
    return blocks.stream()
        .filter(it -> it.getStartOffset() <= position)
        .filter(it -> position < it.getStartOffset() + it.getBlockSize())
        .flatMap(block -> Stream.of(block.getLocations()));
  }

  private boolean deleteIn(Hdfs place, String path) {
    return hdfs.call("delete", path, false, () -> hdfs.client().delete(place.resolve(path), true));
  }
}
