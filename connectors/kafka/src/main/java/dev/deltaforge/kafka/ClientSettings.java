package dev.deltaforge.kafka;

import static dev.deltaforge.errors.Usage.require;

import dev.deltaforge.connect.ConnectorConfig;
import java.net.URL;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.utils.Utils;

/**
 * How Kafka's clients reach a topic. Only the listed settings can be given, since others load
 * classes, hold passwords, or would let a consumer skip messages.
 */
record ClientSettings(String brokers, String topic, Map<String, Object> common) {
  private static final String USER = "user";
  private static final String PROTOCOL = "security.protocol";
  private static final String MECHANISM = "sasl.mechanism";
  private static final String KEYSTORE = "ssl.keystore.location";
  private static final String KEYSTORE_TYPE = "ssl.keystore.type";
  private static final Pattern URL =
      Pattern.compile(
          "kafka://(%1$s(?:,%1$s)*)/([\\w.-]{1,249})"
              .formatted("(?:[\\w.-]+|\\[[\\w:.]+]):\\d{1,5}"));

  static final Set<String> OPTIONS =
      Set.of(
          USER,
          PROTOCOL,
          MECHANISM,
          KEYSTORE,
          KEYSTORE_TYPE,
          "ssl.truststore.location",
          "ssl.truststore.type",
          "ssl.endpoint.identification.algorithm");

  /** A read fails if the brokers send nothing for so long. */
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  static ClientSettings of(ConnectorConfig config) {
    Matcher url = URL.matcher(config.spec().url());
    require(
        url.matches(),
        "Write the source's URL as kafka://HOST:PORT/TOPIC, with further brokers joined by commas.");
    Map<String, Object> settings = new HashMap<>(config.spec().options());
    boolean hasUser = settings.remove(USER) != null;
    boolean hasTls = settings.keySet().stream().anyMatch(name -> name.startsWith("ssl."));
    String protocol =
        config.option(PROTOCOL).orElse(hasUser ? "SASL_SSL" : hasTls ? "SSL" : "PLAINTEXT");
    require(
        protocol.matches("(SASL_)?(SSL|PLAINTEXT)"),
        "The option 'security.protocol' is PLAINTEXT, SSL, SASL_PLAINTEXT or SASL_SSL.");
    require(
        hasUser
            ? protocol.startsWith("SASL")
            : !protocol.startsWith("SASL") && !settings.containsKey(MECHANISM),
        "SASL needs both the option 'user' and the security.protocol SASL_SSL or SASL_PLAINTEXT.");
    settings.put(PROTOCOL, protocol);
    if (hasUser) {
      String mechanism = config.option(MECHANISM).orElse("PLAIN");
      settings.put(MECHANISM, mechanism);
      settings.put("sasl.jaas.config", loginOf(config, mechanism));
    }
    boolean isPem = "PEM".equals(settings.get(KEYSTORE_TYPE));
    // Kafka refuses a password for a PEM key that has none, so beside SASL that key is plain.
    if (settings.containsKey(KEYSTORE) && config.password() != null && !(isPem && hasUser)) {
      settings.put(
          isPem ? "ssl.key.password" : "ssl.keystore.password", new Password(config.password()));
    }
    settings.put("bootstrap.servers", url.group(1));
    settings.put("client.id", "deltaforge-" + config.spec().name());
    settings.put("default.api.timeout.ms", (int) TIMEOUT.toMillis());
    settings.put("request.timeout.ms", (int) TIMEOUT.toMillis() / 2);
    settings.put("enable.metrics.push", false);
    settings.put("metric.reporters", "");
    return new ClientSettings(url.group(1), url.group(2), settings);
  }

  /** Returns the settings of clients that learn of the cluster from these brokers. */
  ClientSettings startingAt(List<Node> nodes) {
    Map<String, Object> settings = new HashMap<>(common);
    settings.put(
        "bootstrap.servers",
        nodes.stream().map(it -> Utils.formatAddress(it.host(), it.port())).toList());
    return new ClientSettings(brokers, topic, settings);
  }

  /** The consumer joins no group and commits nothing, since the store has the offsets. */
  Map<String, Object> ofConsumer(int partitionFetchBytes) {
    Map<String, Object> settings = new HashMap<>(common);
    settings.put("isolation.level", "read_committed");
    settings.put("auto.offset.reset", "none");
    settings.put("allow.auto.create.topics", false);
    settings.put("max.partition.fetch.bytes", partitionFetchBytes);
    settings.put("max.poll.records", 2000);
    // A fetch from a partition that has ended would hold up those from the broker's others.
    settings.put("fetch.max.wait.ms", 0);
    // Lets the system size the socket's buffer. Kafka's default is 64 KiB.
    settings.put("receive.buffer.bytes", -1);
    return settings;
  }

  private static Password loginOf(ConnectorConfig config, String mechanism) {
    require(
        mechanism.matches("PLAIN|SCRAM-SHA-(256|512)"),
        "The option 'sasl.mechanism' is PLAIN, SCRAM-SHA-256 or SCRAM-SHA-512.");
    require(
        config.password() != null,
        "Set %s to the Kafka user's password, where the servers start."
            .formatted(config.spec().passwordVariable()));
    Class<?> module = mechanism.equals("PLAIN") ? PlainLoginModule.class : ScramLoginModule.class;
    return new Password(
        "%s required username=%s password=%s;"
            .formatted(
                module.getName(),
                quoted(config.option(USER).orElseThrow()),
                quoted(config.password())));
  }

  private static String quoted(String text) {
    return '"'
        + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n").replace("\r", "\\r")
        + '"';
  }
}
