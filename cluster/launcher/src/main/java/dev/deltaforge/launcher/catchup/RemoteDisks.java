package dev.deltaforge.launcher.catchup;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.launcher.description.ClusterFolder;
import dev.deltaforge.launcher.description.Daemon;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;

/** The disks of any machine's daemons, through the {@link DiskServer} there. */
public record RemoteDisks(ClusterFolder cluster) implements Disks {
  private static final int TIMEOUT_MILLIS = 10_000;

  /** The names of files are those of fields here, and may collide in Jackson's table of names. */
  private static final ObjectMapper JSON =
      new ObjectMapper(
          JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build());

  @Override
  public Inventory inventory(Daemon daemon) throws IOException {
    try (InputStream in = open(daemon, "")) {
      return JSON.readValue(in, Inventory.class);
    }
  }

  @Override
  public InputStream open(Daemon daemon, String file) throws IOException {
    URL url =
        new URL("http", daemon.host(), cluster.topology().diskPort(), "/" + daemon + "/" + file);
    var connection = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", DiskServer.authorization(cluster));
    try {
      return connection.getInputStream();
    } catch (IOException e) {
      throw new IOException(
          "the disk of %s, to compare with: is 'node' running on %s, with the same secret? (%s)"
              .formatted(daemon, daemon.host(), e.getMessage()),
          e);
    }
  }
}
