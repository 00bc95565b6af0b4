package dev.deltaforge.hdfs;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.DiskFullException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.store.io.Folders;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Options;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.hdfs.DFSInputStream;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.security.UserGroupInformation;

/**
 * A connection to HDFS, and the store's directory there.
 *
 * @param failoversAtBarrier what the count of failovers was at the last barrier
 */
record Hdfs(
    DistributedFileSystem client,
    Path root,
    AtomicLong failoversAtBarrier,
    RouterCheck router,
    StoreOwner owner) {
  /** DataNodes run, yet none has taken a write. */
  private static final Pattern NO_TAKER =
      Pattern.compile("written to 0 of .* are ([1-9]\\d*) datanode\\(s\\) running and (\\w+) node");

  /** By default a DataNode takes a block only if so much more is free. */
  private static final long DATANODE_MARGIN_BYTES = 1L << 30;

  /**
   * Stands for a colon, as in Cygwin. HDFS allows none in a name, but a store that is copied from a
   * local disk may have one in a file that it took from its inbox.
   */
  private static final char COLON = '\uF03A';

  private static final String FAILOVER = "dfs.client.failover.proxy.provider.";

  /** The quota by which the launcher shuts a store that it has replaced. */
  private static final Pattern FENCED =
      Pattern.compile("NameSpace quota .*/logs is exceeded: quota=1 ");

  private static final String SERVED_STORE = "deltaforge.hdfs.served-store";
  private static final String SERVED = Folders.LOGS + "/served";

  interface Call<T> {
    T make() throws IOException;
  }

  static Hdfs connect(String location, Configuration given) {
    Configuration settings = new Configuration(given);
    DistributedFileSystem client = new DistributedFileSystem();
    try {
      Path root = new Path(location);
      URI cluster = root.toUri().getHost() != null ? root.toUri() : FileSystem.getDefaultUri(given);
      countFailovers(settings, cluster.getHost());
      client.initialize(cluster, settings);
      var owner = new StoreOwner(UserGroupInformation.getCurrentUser().getShortUserName());
      return new Hdfs(
          client, client.makeQualified(root), new AtomicLong(-1), new RouterCheck(), owner);
    } catch (IOException | IllegalArgumentException e) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "Cannot connect to %s (%s). Check the URL, and that HADOOP_CONF_DIR describes that cluster."
              .formatted(location, e.getMessage()),
          e);
    }
  }

  /**
   * Any other provider may hedge, or read from an observer, and tells nobody when it fails over.
   */
  private static void countFailovers(Configuration settings, String service) {
    String provider = settings.get(FAILOVER + service);
    if (provider == null) {
      return;
    }
    Usage.require(
        settings.get("dfs.ha.namenodes." + service) != null,
        """
          Cannot connect to %s through %s, since DeltaForge must fail over by itself. Use a name \
          service that lists its NameNodes in dfs.ha.namenodes."""
            .formatted(service, provider));
    settings.set(FAILOVER + service, CountedFailovers.class.getName());
  }

  static void pause(long millis) throws InterruptedIOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }

  static IOException causeOf(ExecutionException e) {
    return e.getCause() instanceof IOException io ? io : new IOException(e.getCause());
  }

  Path resolve(String path) {
    return path.isEmpty()
        ? root
        : new Path(root + "/" + Folders.checkInside(path).replace(':', COLON));
  }

  /** Returns the directory, if it exists, under a path that follows it when it is renamed. */
  Optional<Hdfs> byInode() {
    return call("look for", "", Optional.<Long>empty(), () -> Optional.of(idOf("")))
        .map(id -> client.makeQualified(new Path("/.reserved/.inodes/" + id)))
        .map(held -> new Hdfs(client, held, failoversAtBarrier, router, owner));
  }

  /** Returns the name by which {@link #resolve} knows a file. */
  static String nameOf(Path file) {
    return file.getName().replace(COLON, ':');
  }

  String absolute(String path) {
    return resolve(path).toUri().getPath();
  }

  Duration duration(String setting) {
    return Duration.ofMillis(
        client.getConf().getTimeDuration("deltaforge.hdfs." + setting, 0, TimeUnit.MILLISECONDS));
  }

  List<LocatedBlock> blocks(String path, long from, long length) throws IOException {
    return client.getClient().getLocatedBlocks(absolute(path), from, length).getLocatedBlocks();
  }

  /**
   * Looks, then makes a journalled write on the same NameNode. The journal takes no write from a
   * deposed one, so that one was active during the look; and it takes writes in order, so all that
   * the look saw is durable.
   */
  <T> T confirm(Supplier<T> look) {
    while (true) {
      long failovers = CountedFailovers.count();
      T seen = look.get();
      try {
        passBarrier();
      } catch (FileNotFoundException noStore) {
        return seen;
      } catch (IOException e) {
        throw failure("confirm the state of", "", e);
      }
      if (CountedFailovers.count() == failovers) {
        failoversAtBarrier.accumulateAndGet(failovers, Math::max);
        return seen;
      }
    }
  }

  /**
   * The launcher shuts out the servers of a store that it has replaced by taking their folder away.
   * Others write to the store's directory, and so can still read it.
   */
  private void passBarrier() throws IOException {
    String served = client.getConf().get(SERVED_STORE);
    if (served == null || !root.equals(new Path(served))) {
      client.setTimes(root, System.currentTimeMillis(), -1);
      return;
    }
    try {
      touchServed();
    } catch (FileNotFoundException first) {
      makeFolder(SERVED);
      // This is no missing store, and so must not pass for one.
      if (!call("confirm the state of", "", false, this::touchServed)) {
        throw new IOException("the store has just been replaced");
      }
    }
  }

  private boolean touchServed() throws IOException {
    client.setTimes(resolve(SERVED), System.currentTimeMillis(), -1);
    return true;
  }

  /**
   * Returns whether a change that was answered is in the journal. A NameNode holds back its first
   * answer until then, but answers a repeated call from memory, even while it is cut off from the
   * journal. A call is repeated only after a failover, and then {@code isThere} has to tell.
   */
  boolean isJournalled(long failoversBefore, String path, Call<Boolean> isThere) {
    return CountedFailovers.count() == failoversBefore
        || confirm(() -> call("look for", path, false, isThere));
  }

  /** Renames, and returns once that is in the journal. */
  void rename(String from, String to, Options.Rename ifTaken) throws IOException {
    rename(from, () -> idOf(from), to, ifTaken);
  }

  /** As the other {@code rename}, for a caller that may know the file's id. */
  void rename(String from, Call<Long> fileId, String to, Options.Rename ifTaken)
      throws IOException {
    requireNameNodeFor(to);
    while (true) {
      long failovers = CountedFailovers.count();
      long id = fileId.make();
      client.rename(resolve(from), resolve(to), ifTaken);
      if (isJournalled(failovers, to, () -> idOf(to) == id)) {
        return;
      }
    }
  }

  boolean makeFolder(String folder) throws IOException {
    boolean exists = client.mkdir(resolve(folder), FsPermission.getDirDefault());
    owner.bequeath(this, folder);
    return exists;
  }

  long idOf(String path) throws IOException {
    return status(path).getFileId();
  }

  HdfsFileStatus status(String path) throws IOException {
    return (HdfsFileStatus) client.getFileStatus(resolve(path));
  }

  /**
   * Opens a finished file. A deposed NameNode may hold, in a log's slot, an entry that the journal
   * never took. So an entry is opened only on a NameNode that has passed a barrier since this
   * process turned to it. No other name is ever given to two files.
   */
  DFSInputStream open(String path) throws IOException {
    requireNameNodeFor(path);
    while (true) {
      long trusted = failoversAtBarrier.get();
      DFSInputStream in = client.getClient().open(absolute(path));
      if (!path.startsWith(Folders.LOGS + "/") || CountedFailovers.count() == trusted) {
        return in;
      }
      in.close();
      confirm(() -> null);
    }
  }

  private void requireNameNodeFor(String path) {
    if ((path + "/").startsWith(Folders.LOGS + "/")) {
      router.requireNameNode(client);
    }
  }

  <T> T call(String action, String path, T ifMissing, Call<T> call) {
    try {
      return call.make();
    } catch (FileNotFoundException missing) {
      return ifMissing;
    } catch (IOException e) {
      throw failure(action, path, e);
    }
  }

  /** Returns how many more bytes fit on each of so many DataNodes, if they are equally full. */
  long roomOnEachOf(int dataNodes) throws IOException {
    long unusable = DATANODE_MARGIN_BYTES + client.getDefaultBlockSize(root);
    return Math.max(0, client.getStatus().getRemaining() / dataNodes - unusable);
  }

  /** A full DataNode fails a write, and is then excluded as a broken one is. */
  private boolean isForLackOfRoom(String reason) {
    Matcher write = NO_TAKER.matcher(reason);
    if (!write.find()) {
      return reason.contains("DiskSpace quota");
    }
    try {
      return write.group(2).matches("0|no") || roomOnEachOf(Integer.parseInt(write.group(1))) == 0;
    } catch (IOException unknown) {
      return false;
    }
  }

  DeltaForgeException failure(String action, String path, IOException cause) {
    // An exception from a server carries that server's stack trace in its message.
    String reason = cause.toString().lines().findFirst().orElse("");
    if (isForLackOfRoom(reason)) {
      return new DiskFullException(
          "Cannot %s %s (%s).".formatted(action, resolve(path), reason), cause);
    }
    if (FENCED.matcher(reason).find()) {
      return new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "Cannot %s %s: a restore has replaced this store, so only commands can still read it. Use the one that cluster.toml names."
              .formatted(action, resolve(path)),
          cause);
    }
    return new DeltaForgeException(
        ErrorCode.UNAVAILABLE,
        "Cannot %s %s (%s). Nothing that the store held was changed. Try again when HDFS is healthy."
            .formatted(action, resolve(path), reason),
        cause);
  }
}
