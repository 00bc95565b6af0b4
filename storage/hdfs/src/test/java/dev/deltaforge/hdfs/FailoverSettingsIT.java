package dev.deltaforge.hdfs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolPB;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolServerSideTranslatorPB;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.net.StandardSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailoverSettingsIT {
  private static final String PROVIDER = "dfs.client.failover.proxy.provider.";
  private static final String HADOOPS = "org.apache.hadoop.hdfs.server.namenode.ha.";

  private static MiniHdfs hdfs;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    hdfs = new MiniHdfs(folder, 3);
    Store.create(hdfs.connect("store"), 1).close();
  }

  @AfterAll
  static void stop() {
    hdfs.close();
  }

  @Test
  void aStoreBehindARouterIsRefusedButOtherFilesAreNot() throws IOException {
    RPC.Server router = startRouter();
    String url = "hdfs://127.0.0.1:" + router.getPort();
    Configuration settings = new Configuration(hdfs.client);
    settings.set("dfs.namenode.rpc-address.mini.n0", "127.0.0.1:" + router.getPort());
    try (Storage byAddress = new HdfsStorage(url + "/store", hdfs.client);
        Storage byService = new HdfsStorage("hdfs://mini/store", settings);
        Storage other = new HdfsStorage(url + "/other", hdfs.client)) {
      assertThatThrownBy(() -> Store.open(byAddress)).hasMessageContaining("HDFS Router");
      assertThatThrownBy(() -> Store.open(byService)).hasMessageContaining("HDFS Router");
      assertThatThrownBy(() -> Store.create(other, 1)).hasMessageContaining("HDFS Router");
      assertThat(Store.exists(other)).isFalse();
      assertThat(other.putIfAbsent("batch.jsonl", new byte[1])).isTrue();
      other.open("batch.jsonl").close();
    } finally {
      router.stop();
    }
  }

  @Test
  void aNameNodeMayBeNamedByItsAddressOrWithAnyProvider() {
    Configuration hedging = new Configuration(hdfs.client);
    hedging.set(PROVIDER + "mini", HADOOPS + "RequestHedgingProxyProvider");
    for (String cluster : List.of("mini", hdfs.client.get("dfs.namenode.rpc-address.mini.n0"))) {
      try (Store store = Store.open(new HdfsStorage("hdfs://" + cluster + "/store", hedging))) {
        assertThat(store.accepted()).isZero();
      }
    }
  }

  @Test
  void aProviderThatListsNoNameNodesIsRefusedByName() {
    Configuration floating = new Configuration(hdfs.client);
    floating.set(PROVIDER + "localhost", HADOOPS + "IPFailoverProxyProvider");
    String url = "hdfs://localhost:" + hdfs.cluster.getNameNodePort(0) + "/store";

    assertThatThrownBy(() -> new HdfsStorage(url, floating))
        .isInstanceOf(DeltaForgeException.class)
        .hasMessageContainingAll("IPFailoverProxyProvider", "dfs.ha.namenodes");
  }

  @Test
  void aHintSparesAClientTheFrozenNameNodeAndAWrongOneDoesNoHarm() throws IOException {
    try (var frozen = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Storage driver = hdfs.connect("store")) {
      Configuration settings = new Configuration(hdfs.client);
      settings.set(
          "dfs.namenode.rpc-address.mini.n1", settings.get("dfs.namenode.rpc-address.mini.n0"));
      settings.set("dfs.namenode.rpc-address.mini.n0", "127.0.0.1:" + frozen.getLocalPort());
      hdfs.failOver();
      assertThat(Store.exists(driver)).isTrue();
      String outdated = driver.route();
      hdfs.failOver();

      try (Storage misled = hdfs.connect("store");
          Storage executor = new HdfsStorage("hdfs://mini/store", settings)) {
        misled.follow(outdated);
        assertThat(misled.putIfAbsent("one", new byte[1])).isTrue();
        executor.follow(misled.route());
        assertThat(executor.putIfAbsent("two", new byte[1])).isTrue();
      }

      frozen.setSoTimeout(1);
      assertThatThrownBy(frozen::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void callsShareOneFailureToConnectToASilentNameNode() throws Exception {
    int calls = 20;
    ExecutorService callers = Executors.newFixedThreadPool(calls);
    // Once its backlog is full, a port ignores further connections.
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var first = new Socket(silent.getInetAddress(), silent.getLocalPort());
        var second = new Socket(silent.getInetAddress(), silent.getLocalPort())) {
      assertThat(List.of(first, second)).allMatch(Socket::isConnected);
      Configuration settings = new Configuration(hdfs.client);
      int active = hdfs.cluster.getNameNode(0).isActiveState() ? 0 : 1;
      settings.set(
          "dfs.namenode.rpc-address.mini.n1",
          settings.get("dfs.namenode.rpc-address.mini.n" + active));
      settings.set("dfs.namenode.rpc-address.mini.n0", "127.0.0.1:" + silent.getLocalPort());
      settings.set("dfs.client.failover.random.order", "false");
      settings.set("ipc.client.connect.timeout", "1000");
      settings.set("hadoop.rpc.socket.factory.class.default", CountedSockets.class.getName());

      try (Storage storage = new HdfsStorage("hdfs://mini/store", settings)) {
        storage.follow("");
        Callable<Boolean> call = () -> storage.list("logs").isEmpty();
        for (Future<Boolean> answer : callers.invokeAll(Collections.nCopies(calls, call))) {
          assertThat(answer).succeedsWithin(Duration.ZERO);
        }
      }

      assertThat(CountedSockets.COUNT).hasValueBetween(2, calls / 4);
    } finally {
      callers.shutdown();
    }
  }

  /** Hadoop makes it by reflection. */
  public static final class CountedSockets extends StandardSocketFactory {
    static final AtomicInteger COUNT = new AtomicInteger();

    @Override
    public Socket createSocket() throws IOException {
      COUNT.incrementAndGet();
      return super.createSocket();
    }
  }

  /** Like a Router, it serves the clients' protocol alone, and passes each call to a NameNode. */
  private static RPC.Server startRouter() throws IOException {
    Configuration settings = new Configuration();
    RPC.setProtocolEngine(settings, ClientNamenodeProtocolPB.class, ProtobufRpcEngine2.class);
    var calls = new ClientNamenodeProtocolServerSideTranslatorPB(hdfs.cluster.getNameNodeRpc(0));
    RPC.Server router =
        new RPC.Builder(settings)
            .setProtocol(ClientNamenodeProtocolPB.class)
            .setInstance(ClientNamenodeProtocol.newReflectiveBlockingService(calls))
            .setBindAddress("127.0.0.1")
            .build();
    router.start();
    return router;
  }
}
