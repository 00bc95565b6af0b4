package dev.deltaforge.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Asks single brokers, through the lower layer of Kafka's client. Its public layer believes
 * whichever broker it happens to ask, also one that is cut off and has been deposed. For one
 * thread.
 */
final class Brokers implements AutoCloseable {
  /** A broker that is slower is asked again, unless the others have dropped it by then. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration RETRY = Duration.ofMillis(100);

  private final ClientSettings settings;
  private final Metrics metrics = new Metrics();
  private NetworkClient client;
  private List<Node> known = List.of();

  Brokers(ClientSettings settings) {
    this.settings = settings;
  }

  static long deadline() {
    return System.nanoTime() + ClientSettings.TIMEOUT.toNanos();
  }

  /** Pauses before another attempt, or throws if it is too late for one. */
  static void awaitRetry(long deadline, String problem) throws InterruptedException {
    if (System.nanoTime() - deadline > 0) {
      throw new TimeoutException(problem);
    }
    Thread.sleep(RETRY.toMillis());
  }

  /** Says where {@link #leaders} begins to ask. */
  void startAt(List<Node> brokers) {
    known = brokers;
  }

  /**
   * Returns the topic's current leaders. A new leader comes from among the in-sync replicas, and a
   * deposed one cannot drop any of those. So a view is current if none of them has a newer one.
   */
  Leaders leaders() throws InterruptedException {
    for (long deadline = deadline(); ; ) {
      Map<Node, Optional<Leaders>> views = new HashMap<>();
      Leaders newest = null;
      for (Deque<Node> open = new ArrayDeque<>(known); !open.isEmpty(); ) {
        Leaders view = views.computeIfAbsent(open.remove(), this::viewOf).orElse(null);
        if (view != null && (newest == null || view.isNewerThan(newest))) {
          newest = view;
          open = new ArrayDeque<>(view.inSync());
        }
      }
      List<Node> silent = new ArrayList<>();
      List<Node> agreeing = new ArrayList<>();
      for (Node broker : newest == null ? known : newest.inSync()) {
        Leaders view = views.get(broker).orElse(null);
        if (view == null || !view.topicId().equals(newest.topicId())) {
          silent.add(broker);
        } else if (view.isSameAs(newest)) {
          agreeing.add(broker);
        }
      }
      if (silent.isEmpty() && !agreeing.isEmpty() && newest.areAllElected()) {
        known = newest.inSync();
        return newest.confirmedBy(agreeing);
      }
      // The first broker may be so far behind that it names only brokers which have gone.
      known = new ArrayList<>(known);
      Collections.rotate(known, 1);
      awaitRetry(
          deadline,
          silent.isEmpty()
              ? "A partition has no leader."
              : "These brokers do not say who leads the topic: " + silent);
    }
  }

  /** Returns nothing if the broker does not answer in time. */
  Optional<AbstractResponse> send(Node broker, AbstractRequest.Builder<?> request, Duration wait) {
    if (client == null) {
      client = newClient();
    }
    try {
      if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, wait.toMillis())) {
        return Optional.empty();
      }
      var call =
          client.newClientRequest(
              broker.idString(),
              request,
              Time.SYSTEM.milliseconds(),
              true,
              (int) wait.toMillis(),
              null);
      return Optional.of(
          NetworkClientUtils.sendAndReceive(client, call, Time.SYSTEM).responseBody());
    } catch (IOException disconnected) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
    metrics.close();
  }

  private Optional<Leaders> viewOf(Node broker) {
    var request = new MetadataRequest.Builder(List.of(settings.topic()), false);
    return send(broker, request, PATIENCE).flatMap(it -> Leaders.in((MetadataResponse) it));
  }

  private NetworkClient newClient() {
    var config = new AdminClientConfig(settings.common());
    return ClientUtils.createNetworkClient(
        config,
        config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
        metrics,
        "brokers",
        new LogContext(),
        new ApiVersions(),
        Time.SYSTEM,
        1,
        config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG),
        null,
        new ManualMetadataUpdater(),
        new DefaultHostResolver(),
        null,
        null);
  }
}
