package dev.deltaforge.launcher.daemon;

import static dev.deltaforge.launcher.description.Topology.REPLICAS;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Product;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.launcher.catchup.Disks;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Description;
import dev.deltaforge.launcher.description.DiskFiles;
import dev.deltaforge.launcher.description.Role;
import dev.deltaforge.launcher.description.Topology;
import dev.deltaforge.launcher.process.JavaCommand;
import dev.deltaforge.launcher.process.Probe;
import dev.deltaforge.launcher.settings.HadoopSettings;
import dev.deltaforge.launcher.settings.SparkSettings;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** DeltaForge's own server. The first of them also makes the store. */
public final class DeltaForgeServer extends Program {
  public static final String ACTIVE = "leader";
  public static final String FOLLOWER = "follower";

  private static final String DRAFT = ".draft";
  private static final int BAD_USAGE = 2;
  private static final int LEFT_BEHIND = 3;
  private static final int NO_JOB = 3;

  public DeltaForgeServer(ClusterFolder cluster, Daemon daemon) {
    super(cluster, daemon);
  }

  @Override
  public JavaCommand prepare(Disks disks) throws IOException, InterruptedException {
    Path conf = cluster.conf(daemon);
    DiskFiles.write(conf.resolve("RELEASE"), Product.RELEASE);
    HadoopSettings.writeForFencedServer(cluster, conf);
    SparkSettings.writeForServer(cluster, conf, daemon);
    if (cluster.topology().hasHdfs()) {
      claimStoreOnHdfs();
    } else {
      awaitStoreOnS3();
    }
    DiskFiles.delete(cluster.scratch(daemon).resolve("shuffle"));
    JavaCommand serve =
        deltaforge("serve", cluster.topology().storeUrl())
            .tuned("-XX:+UseG1GC -XX:MaxGCPauseMillis=50 -XX:+ExplicitGCInvokesConcurrent")
            .tuned("-XX:MaxInlineLevel=8 -XX:InlineSmallCode=1000 -XX:FreqInlineSize=80")
            .tuned("-Xms256m -XX:MaxRAMPercentage=40")
            .arguments("--spark", cluster.topology().sparkUrl())
            .arguments("--elect")
            .arguments("--host", daemon.host(), "--port", daemon.port("http"))
            .arguments("--every", cluster.description().every())
            .arguments(cluster.description().serveOptions().toArray());

    if (cluster.description().onPoison() != null) {
      serve.arguments("--on-poison", cluster.description().onPoison());
    }
    if (cluster.description().quarantineLimit() != null) {
      serve.arguments("--quarantine-limit", cluster.description().quarantineLimit());
    }
    ClientAccess.tokens(cluster).forEach(serve::environment);
    return serve;
  }

  @Override
  public String state() throws IOException {
    checkRelease();
    if (ClientAccess.usesTls(cluster)) {
      // The launcher cannot check the certificate, so it must send no token.
      return Probe.getOverTls(daemon, "/readyz").path("leader").asBoolean() ? ACTIVE : FOLLOWER;
    }
    HttpURLConnection status = Probe.request(daemon, "GET", "/v1/status");
    status.setRequestProperty("Authorization", "Bearer " + ClientAccess.token(cluster, "READ"));
    Probe.answer(status);
    return Probe.get(daemon, "/healthz").path("leader").asBoolean() ? ACTIVE : FOLLOWER;
  }

  /** It reads its settings again for each term as leader. */
  @Override
  List<String> neededFiles() {
    return List.of("conf/" + SparkSettings.FILE, "conf/core-site.xml", "conf/hdfs-site.xml", "tmp");
  }

  /** The server of a store that was replaced answers nothing, and must start on the current one. */
  @Override
  public Optional<String> reasonToRestart(Disks disks) throws IOException {
    Optional<String> lost = lostFiles();
    if (lost.isPresent() || !cluster.topology().hasHdfs()) {
      return lost;
    }
    Daemon nameNode = awaitAny(Role.NAMENODE, NameNode.ACTIVE::equals, "an active NameNode");
    return new CurrentStore(nameNode)
        .otherThan(servedStore())
        .map(current -> "the cluster's store is now " + current);
  }

  /** Returns the path of the store on which this machine last started the server. */
  public String servedStore() throws IOException {
    Path file = servedStoreFile();
    return Files.exists(file) ? Files.readString(file) : cluster.topology().storePath();
  }

  private Path servedStoreFile() {
    return cluster.scratch(daemon).resolve("served-store");
  }

  private void claimStoreOnHdfs() throws IOException, InterruptedException {
    Daemon nameNode = awaitAny(Role.NAMENODE, NameNode.ACTIVE::equals, "an active NameNode");
    if (!hasStore(nameNode)) {
      makeStore(nameNode);
    }
    new CurrentStore(nameNode).claim(cluster.topology().storePath(), this::refuseIfLeftBehind);
    DiskFiles.write(servedStoreFile(), cluster.topology().storePath());
  }

  /** A machine that has seen the store never makes an empty one in its place. */
  private void awaitStoreOnS3() throws IOException, InterruptedException {
    Path seen = cluster.folder().resolve(daemon.name() + ".served");
    if (Files.exists(seen)) {
      return;
    }
    String url = cluster.topology().storeUrl();
    int outcome = java().arguments("dev.deltaforge.cli.HasJob", url).run();
    if (outcome == NO_JOB && daemon.number() == 1) {
      init(url);
    } else if (outcome == NO_JOB) {
      throw new IOException("the first server to make the store");
    } else if (outcome != 0) {
      throw new DeltaForgeException(ErrorCode.UNAVAILABLE, "It cannot open %s.".formatted(url));
    }
    DiskFiles.writeDurably(seen, url);
  }

  private boolean hasStore(Daemon nameNode) throws IOException {
    return Probe.answer(hdfs(nameNode, "GET", "/?op=LISTSTATUS"))
        .findValuesAsText("pathSuffix")
        .contains(cluster.topology().storePath().substring(1));
  }

  /** The store is made under another name and then renamed, so one that exists is whole. */
  private void makeStore(Daemon nameNode) throws IOException, InterruptedException {
    String path = cluster.topology().storePath();
    // An empty store would replace the real one, whether that is missing or its name is mistyped.
    Optional<String> current = new CurrentStore(nameNode).path();
    if (current.equals(Optional.of(path))) {
      throw new IOException(
          """
          the store %s, which the cluster has served and which is gone. Put it back, restore it \
          with `restore`, or start afresh with `init`"""
              .formatted(path));
    }
    if (current.isPresent()) {
      throw new IOException(
          "a store at %s. The cluster's is %s: correct cluster.toml, or make the other with `restore` or `init`"
              .formatted(path, current.get()));
    }
    if (!cluster.topology().hasDefaultStore()) {
      throw new IOException(
          "a store at %s. Only the default one is made empty: make this one with `restore` or `init`"
              .formatted(path));
    }
    if (daemon.number() != 1) {
      throw new IOException("the first server to make the store");
    }
    if (new NameNode(cluster, nameNode).liveDataNodes() < REPLICAS) {
      throw new IOException(REPLICAS + " DataNodes");
    }
    Probe.answer(hdfs(nameNode, "DELETE", path + DRAFT + "?op=DELETE&recursive=true"));
    init(cluster.topology().storeUrl() + DRAFT);
    String rename = "?op=RENAME&renameoptions=NONE&destination=" + path;
    Probe.answer(hdfs(nameNode, "PUT", path + DRAFT + rename));
  }

  private void init(String url) throws IOException, InterruptedException {
    Description description = cluster.description();
    JavaCommand init = deltaforge("init", url).arguments("--pipeline", description.pipeline());
    description.jars().forEach(jar -> init.arguments("--jar", cluster.folder().resolve(jar)));
    description.params().forEach((name, value) -> init.arguments("--param", name + "=" + value));
    description
        .files()
        .forEach(
            (name, file) -> init.arguments("--file", name + "=" + cluster.folder().resolve(file)));
    init.arguments(description.initOptions().toArray());
    init.arguments("--partitions", cluster.topology().partitions());
    int outcome = init.run();
    Usage.require(
        outcome != BAD_USAGE, "The store could not be made. Correct the pipeline, and try again.");
    if (outcome != 0) {
      throw new IOException("'init' to succeed");
    }
  }

  /** A server that is stopped for a restore is started again, and so may have accepted more. */
  private void refuseIfLeftBehind(String oldPath) throws IOException, InterruptedException {
    String restored = cluster.topology().storeUrl();
    String old = "hdfs://" + Topology.NAME_SERVICE + oldPath;
    int outcome = java().arguments("dev.deltaforge.cli.LeftBehind", restored, old).run();
    if (outcome == LEFT_BEHIND) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          """
          %1$s has batches or other changes that %2$s lacks, or a restore has not ended. The log \
          says which. The old store accepts no more. Run `deltaforge restore BACKUP %2$s \
          --catch-up-from %1$s`, and the servers will start. To do without the rest, give it \
          --no-catch-up instead."""
              .formatted(old, restored));
    } else if (outcome != 0) {
      throw new IOException(
          "the batches of %s to be readable. To do without them, run `deltaforge restore BACKUP %s --no-catch-up`"
              .formatted(old, restored));
    }
  }

  private JavaCommand deltaforge(String command, String store) {
    return java().arguments("dev.deltaforge.cli.Main", command, store);
  }

  private JavaCommand java() {
    Path scratch = cluster.scratch(daemon);
    return JavaCommand.onSpark(cluster, daemon)
        .environment("HADOOP_CONF_DIR", cluster.conf(daemon))
        .environment("SPARK_CONF_DIR", cluster.conf(daemon))
        .environment("SPARK_LOCAL_IP", daemon.host())
        .environment("SPARK_LOCAL_DIRS", scratch.resolve("shuffle"))
        .environment("DELTAFORGE_FILES_DIR", scratch)
        .environment("DELTAFORGE_CACHE_DIR", scratch.resolve("cache"));
  }

  static HttpURLConnection hdfs(Daemon nameNode, String method, String request) throws IOException {
    return Probe.request(nameNode, method, "/webhdfs/v1" + request + "&user.name=deltaforge");
  }
}
