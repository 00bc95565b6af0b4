package dev.deltaforge.connectors;

import dev.deltaforge.faults.product.Shell;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.s3server.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka from its Maven artifacts. Besides its plain port, it has one with TLS and SASL. */
final class KafkaBroker extends ServerProcess {
  static final String PASSWORD = "pw \"of\" the\\test";

  /** The option {@code settings} for a connector of Debezium that follows the guide. */
  static final String DEBEZIUM_SETTINGS =
      """
      {"skipped.operations": "none", "event.converting.failure.handling.mode": "fail",
       "value.converter": "org.apache.kafka.connect.json.JsonConverter",
       "value.converter.replace.null.with.default": "false"}""";

  final int securePort = FreePorts.claim();
  final Path certificate;
  final Admin admin;

  KafkaBroker(Path folder) throws Exception {
    super(folder);
    certificate = folder.resolve("broker.pem");
    keytool("-genkeypair", "-keyalg", "EC", "-dname", "CN=test", "-ext", "san=ip:127.0.0.1");
    keytool("-exportcert", "-rfc", "-file", certificate);
    Files.writeString(
        folder.resolve("broker.properties"),
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAIN://127.0.0.1:%d,SECURE://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
        controller.quorum.voters=1@127.0.0.1:%3$d
        controller.listener.names=CONTROLLER
        inter.broker.listener.name=PLAIN
        listener.security.protocol.map=PLAIN:PLAINTEXT,SECURE:SASL_SSL,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=SCRAM-SHA-512
        listener.name.secure.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
        ssl.keystore.location=broker.p12
        ssl.keystore.password=keystore
        log.dirs=data
        log.cleaner.backoff.ms=500
        message.max.bytes=20000000
        auto.create.topics.enable=false
        offsets.topic.replication.factor=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        """
            .formatted(port, securePort, FreePorts.claim()));
    admin = Admin.create(Map.of("bootstrap.servers", address(), "enable.metrics.push", false));
    start();
  }

  /** Serves the current folder, until the test's process ends. */
  public static void main(String[] arguments) throws Exception {
    String[] format = {"format", "-g", "-t", "AAAAAAAAAAAAAAAAAAAAAg", "-c", "broker.properties"};
    kafka.tools.StorageTool.execute(format, System.out);
    new Thread(() -> kafka.Kafka.main(new String[] {"broker.properties"})).start();
    System.in.readAllBytes();
    Runtime.getRuntime().halt(0);
  }

  String address() {
    return "127.0.0.1:" + port;
  }

  /** Makes a topic, and returns its source's URL. */
  String create(String topic, int partitions) throws Exception {
    return create(topic, partitions, Map.of());
  }

  String create(String topic, int partitions, Map<String, String> settings) throws Exception {
    admin
        .createTopics(List.of(new NewTopic(topic, partitions, (short) 1).configs(settings)))
        .all()
        .get();
    for (int partition = 0; partition < partitions; partition++) {
      awaitEnd(topic, partition, 0);
    }
    return "kafka://" + address() + "/" + topic;
  }

  static ConnectorSpec sourceOfRecords(String name, String url) {
    return new ConnectorSpec(
        ConnectorSpec.Kind.SOURCE, name, url, List.of(), Map.of(), Map.of("format", "records"));
  }

  /** Changes a topic's setting, and waits until the broker shows that. */
  void configure(String topic, String name, String value) throws Exception {
    var id = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(id, List.of(change))).all().get();
    while (!admin
        .describeConfigs(List.of(id))
        .all()
        .get()
        .get(id)
        .get(name)
        .value()
        .equals(value)) {
      Thread.sleep(20);
    }
  }

  /** Waits until a partition can be read up to an offset. A commit shows after it has returned. */
  void awaitEnd(String topic, int partition, long offset) throws InterruptedException {
    var id = new TopicPartition(topic, partition);
    try (var consumer = consumer()) {
      while (consumer.endOffsets(List.of(id)).get(id) < offset) {
        Thread.sleep(20);
      }
    }
  }

  /** Returns the offset of the first message that partition 0 still has, or -1 if it sends none. */
  long firstOffset(String topic) {
    return firstOffset(topic, 0);
  }

  long firstOffset(String topic, long from) {
    return firstOffset(topic, 0, from);
  }

  long firstOffset(String topic, int partition, long from) {
    List<TopicPartition> first = List.of(new TopicPartition(topic, partition));
    try (var consumer = consumer()) {
      consumer.assign(first);
      consumer.seek(first.get(0), from);
      var messages = consumer.poll(Duration.ofSeconds(10));
      return messages.isEmpty() ? -1 : messages.iterator().next().offset();
    }
  }

  private KafkaConsumer<String, String> consumer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            address(),
            "isolation.level",
            "read_committed",
            "enable.metrics.push",
            false);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  KafkaProducer<String, String> producer(Map<String, Object> more) {
    Map<String, Object> settings = new HashMap<>(more);
    settings.putAll(Map.of("bootstrap.servers", address(), "enable.metrics.push", false));
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  @Override
  List<String> command() {
    return java(getClass().getName());
  }

  @Override
  void probe() throws Exception {
    admin.listTopics(new ListTopicsOptions().timeoutMs(2000)).names().get();
  }

  @Override
  public void close() throws Exception {
    admin.close(Duration.ZERO);
    super.close();
  }

  private void keytool(Object... arguments) {
    Stream<Object> common =
        Stream.of(
            System.getProperty("java.home") + "/bin/keytool",
            "-keystore",
            folder.resolve("broker.p12"),
            "-storepass",
            "keystore");
    Shell.run(Stream.concat(common, Stream.of(arguments)).toArray());
  }
}
