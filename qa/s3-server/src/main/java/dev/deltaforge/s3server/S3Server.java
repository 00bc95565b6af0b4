package dev.deltaforge.s3server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * An S3 server in a process of its own, with one bucket, behind a {@link Relay}. The process ends
 * with this JVM, and its files go then too.
 */
public final class S3Server implements AutoCloseable {
  public static final String KEY = "test-key";
  public static final String SECRET = "test-secret-of-no-account";
  public static final String BUCKET = "test-bucket";
  public static final String REGION = "us-east-1";

  private static final Duration TIME_TO_START = Duration.ofMinutes(2);

  /** Runs a server until its standard input ends, as it does even if this JVM is killed. */
  private static final String KEEPER = "\"$@\" & read -r _; kill -9 $!; wait; rm -rf \"$0\"";

  private static S3Server shared;

  private final Path folder;
  private final Process keeper;
  private final Relay relay;

  /** The programs. S3Proxy comes from Maven, and the others must be on the path. */
  public enum Kind {
    S3PROXY,
    MINIO,
    /** It ignores conditions, and so cannot hold a store. */
    RCLONE;

    public boolean isInstalled() {
      return this == S3PROXY
          || Stream.of(System.getenv("PATH").split(":"))
              .anyMatch(it -> Files.isExecutable(Path.of(it, name().toLowerCase(Locale.ROOT))));
    }
  }

  /** Returns this JVM's S3Proxy, at which the SDK's system properties point from then on. */
  public static synchronized S3Server shared() {
    if (shared == null) {
      shared = start(Kind.S3PROXY);
      System.setProperty("aws.endpointUrlS3", shared.endpoint());
      System.setProperty("aws.endpointUrl", shared.endpoint());
      System.setProperty("aws.region", REGION);
      System.setProperty("aws.accessKeyId", KEY);
      System.setProperty("aws.secretAccessKey", SECRET);
      System.setProperty("aws.disableEc2Metadata", "true");
    }
    return shared;
  }

  /** Starts a server, and returns once it answers. */
  public static S3Server start(Kind kind) {
    try {
      return new S3Server(kind);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private S3Server(Kind kind) throws IOException {
    folder = Files.createTempDirectory("s3-server-");
    Files.createDirectories(bucketFolder());
    int port = FreePorts.claim();
    relay = new Relay(port);
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", KEEPER, folder.toString());
    builder.command().addAll(command(kind, "127.0.0.1:" + port));
    builder.environment().putAll(environment());
    builder.environment().putAll(Map.of("MINIO_ROOT_USER", KEY, "MINIO_ROOT_PASSWORD", SECRET));
    Stream.of("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE")
        .forEach(name -> builder.environment().put(name, "off"));
    keeper =
        builder.redirectErrorStream(true).redirectOutput(folder.resolve("log").toFile()).start();
    awaitAnswer(port);
  }

  public String endpoint() {
    return "http://127.0.0.1:" + relay.port();
  }

  public Relay relay() {
    return relay;
  }

  /** Returns the URL of a prefix that nobody has used. */
  public String newLocation() {
    return "s3://" + BUCKET + "/" + UUID.randomUUID();
  }

  /** Returns the variables that point another process at this server. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpoint(),
        "AWS_ENDPOINT_URL_S3",
        endpoint(),
        "AWS_REGION",
        REGION,
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  /** Returns where the server keeps the bucket. With S3Proxy each object is a plain file there. */
  public Path bucketFolder() {
    return folder.resolve("data").resolve(BUCKET);
  }

  @Override
  public void close() throws IOException {
    relay.close();
    keeper.getOutputStream().close();
    keeper.onExit().join();
  }

  private List<String> command(Kind kind, String address) throws IOException {
    String data = bucketFolder().getParent().toString();
    return switch (kind) {
      case S3PROXY -> s3Proxy(address, data);
      case MINIO ->
          List.of("minio", "server", "--certs-dir", folder + "/certs", "--address", address, data);
      case RCLONE ->
          List.of(
              "rclone", "serve", "s3", "--addr", address, "--auth-key", KEY + "," + SECRET, data);
    };
  }

  private List<String> s3Proxy(String address, String data) throws IOException {
    Path settings =
        Files.write(
            folder.resolve("settings"),
            List.of(
                "s3proxy.endpoint=http://" + address,
                "s3proxy.authorization=aws-v2-or-v4",
                "s3proxy.identity=" + KEY,
                "s3proxy.credential=" + SECRET,
                "s3proxy.metrics.enabled=false",
                "jclouds.provider=filesystem-nio2",
                "jclouds.filesystem.basedir=" + data));
    // By default it logs every step of every request.
    Path logging =
        Files.writeString(
            folder.resolve("logback.xml"), "<configuration><root level='off'/></configuration>");
    try (InputStream jars = S3Server.class.getResourceAsStream("s3proxy.classpath")) {
      return List.of(
          System.getProperty("java.home") + "/bin/java",
          "-XX:TieredStopAtLevel=1",
          "-XX:+UseSerialGC",
          "-Xmx1g",
          "-Dlogback.configurationFile=" + logging,
          "-cp",
          new String(jars.readAllBytes(), UTF_8),
          "org.gaul.s3proxy.Main",
          "--properties",
          settings.toString());
    }
  }

  private void awaitAnswer(int port) throws IOException {
    Instant deadline = Instant.now().plus(TIME_TO_START);
    while (true) {
      try {
        new Socket(InetAddress.getLoopbackAddress(), port).close();
        return;
      } catch (IOException notYet) {
        if (Instant.now().isAfter(deadline)) {
          String log = Files.readString(folder.resolve("log"));
          close();
          throw new IOException("The S3 server did not start: " + log, notYet);
        }
        LockSupport.parkNanos(50_000_000);
      }
    }
  }
}
