package dev.deltaforge.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.election.SingleServerElection;
import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.http.ListenAddress;
import dev.deltaforge.server.http.Listener;
import dev.deltaforge.server.metrics.Metrics;
import dev.deltaforge.server.schedule.Schedule;
import dev.deltaforge.server.schedule.Signal;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.LocalStorage;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusRoutesTest {
  private final HttpClient http = HttpClient.newHttpClient();
  private final ListenAddress address =
      new ListenAddress("127.0.0.1", 0, new Tokens(Map.of()), Optional.empty(), Optional.empty());

  @Test
  void aFollowerThatFindsNoTurnIsStillAnswered(@TempDir Path folder) throws Exception {
    RequestLimiters limiters = RequestLimiters.of(2, 96);
    while (limiters.polls().load() < limiters.polls().capacity()) {
      var unused = limiters.polls().enter();
    }
    var metrics = new Metrics();
    try (Store store = Store.create(new LocalStorage(folder), 2);
        var head = new HeadReader(store, new Signal(), Duration.ofMillis(50))) {
      var routes =
          new StatusRoutes(
              head, new SingleServerElection(), Schedule.OFF, metrics, store.storage());
      try (var listener = new Listener(address, routes.routes(limiters), metrics)) {
        String status = listener.url() + "/v1/status";
        // Without a token, a connection's first request has its user looked up on a thread.
        http.send(get(status), BodyHandlers.discarding());

        var answer = http.send(get(status + "?after=0"), BodyHandlers.ofString());

        assertThat(answer.statusCode()).isEqualTo(200);
        assertThat(answer.body()).contains("\"version\":0");
      }
    }
  }

  @Test
  void followersLeaveSlotsToOtherRequests(@TempDir Path folder) throws Exception {
    RequestLimiters limiters = RequestLimiters.of(2, 96);
    var metrics = new Metrics();
    try (Store store = Store.create(new LocalStorage(folder), 2);
        var head = new HeadReader(store, new Signal(), Duration.ofMillis(50))) {
      var routes =
          new StatusRoutes(
              head, new SingleServerElection(), Schedule.OFF, metrics, store.storage());
      try (var listener = new Listener(address, routes.routes(limiters), metrics)) {
        String status = listener.url() + "/v1/status";
        for (int followers = 1; followers <= limiters.waits().capacity(); followers++) {
          var poll = http.sendAsync(get(status + "?after=0"), BodyHandlers.discarding());
          while ((!poll.isDone() && limiters.polls().load() < followers)
              || limiters.waits().load() > limiters.polls().load()) {
            Thread.sleep(10);
          }
        }

        int plain = http.send(get(status), BodyHandlers.discarding()).statusCode();
        head.endWaits();

        assertThat(plain).isEqualTo(200);
      }
    }
  }

  private static HttpRequest get(String url) {
    return HttpRequest.newBuilder(URI.create(url)).build();
  }
}
