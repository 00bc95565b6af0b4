package dev.deltaforge.launcher.catchup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import dev.deltaforge.launcher.description.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Lets other machines that know the secret read the disks of this one's daemons. {@code /NAME/} is
 * a daemon's inventory, and {@code /NAME/FILE} a file of it.
 */
public final class DiskServer implements AutoCloseable {
  /** The roles whose disks are compared. */
  public static final Set<Role> ROLES = Set.of(Role.ZOOKEEPER, Role.JOURNAL, Role.NAMENODE);

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;
  private final Disks disks;
  private final byte[] authorization;

  /** Starts to serve {@code daemons}, which all have one host. */
  public DiskServer(ClusterFolder cluster, List<Daemon> daemons) throws IOException {
    disks = new LocalDisks(cluster);
    authorization = authorization(cluster).getBytes(UTF_8);
    var address = new InetSocketAddress(daemons.get(0).host(), cluster.topology().diskPort());
    server = HttpServer.create(address, 0);
    for (Daemon daemon : daemons) {
      server.createContext("/" + daemon + "/", exchange -> answer(daemon, exchange));
    }
    server.setExecutor(threads);
    server.start();
  }

  static String authorization(ClusterFolder cluster) {
    return "Bearer " + cluster.secret().password("disks");
  }

  /** If this throws, the connection is dropped, so half a file never passes for a whole one. */
  private void answer(Daemon daemon, HttpExchange exchange) throws IOException {
    String given = String.valueOf(exchange.getRequestHeaders().getFirst("Authorization"));
    if (!MessageDigest.isEqual(given.getBytes(UTF_8), authorization)) {
      exchange.sendResponseHeaders(HttpURLConnection.HTTP_FORBIDDEN, -1);
    } else {
      String folder = exchange.getHttpContext().getPath();
      String file = exchange.getRequestURI().getPath().substring(folder.length());
      try (InputStream in = file.isEmpty() ? inventory(daemon) : disks.open(daemon, file)) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
        in.transferTo(exchange.getResponseBody());
      }
    }
    exchange.close();
  }

  private InputStream inventory(Daemon daemon) throws IOException {
    return new ByteArrayInputStream(new ObjectMapper().writeValueAsBytes(disks.inventory(daemon)));
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
