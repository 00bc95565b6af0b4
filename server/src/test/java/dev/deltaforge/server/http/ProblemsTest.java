package dev.deltaforge.server.http;

import static io.javalin.http.HandlerType.GET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.metrics.Metrics;
import io.javalin.http.Handler;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ProblemsTest {
  @Test
  void aProblemReplacesThePartOfAnAnswerThatHasNotLeftYet() throws Exception {
    Handler failing =
        request -> {
          request.res().getOutputStream().write(new byte[1000]);
          throw new IOException("The disk failed");
        };

    HttpResponse<String> answer = ask(failing, "/route");

    assertThat(answer.statusCode()).isEqualTo(503);
    assertThat(answer.body()).startsWith("{").contains("The disk failed").endsWith("}");
  }

  @Test
  void anAnonymousClientCannotMakeTheServerBufferMegabytesByHavingThemQuoted() throws Exception {
    for (int length : new int[] {30_000, 1 << 20}) {
      HttpResponse<String> answer = ask(request -> {}, "/" + "x".repeat(length));

      assertThat(answer.statusCode()).isEqualTo(length == 30_000 ? 404 : 414);
      assertThat(answer.body().length()).isLessThan(2000);
    }
  }

  private static HttpResponse<String> ask(Handler handler, String path) throws Exception {
    var limiter = new RequestLimiter("requests", 1, 1, Duration.ofMinutes(1));
    var address =
        new ListenAddress("127.0.0.1", 0, new Tokens(Map.of()), Optional.empty(), Optional.empty());
    var routes = List.of(new Route(GET, "/route", AccessRole.ANYONE, limiter, handler));
    try (var listener = new Listener(address, routes, new Metrics())) {
      return HttpClient.newHttpClient()
          .send(
              HttpRequest.newBuilder(URI.create(listener.url() + path)).build(),
              HttpResponse.BodyHandlers.ofString());
    }
  }
}
