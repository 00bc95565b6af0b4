package dev.deltaforge.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.server.http.RequestLimiter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestLimitersTest {
  @ParameterizedTest
  @ValueSource(ints = {96, 900, 4700, 10_528})
  void allRequestsAtOnceFitTheThreadsThatAreAllowed(int threads) {
    RequestLimiters limiters = RequestLimiters.of(8, threads);

    int slots = limiters.all().stream().mapToInt(RequestLimiter::capacity).sum();

    assertThat(slots + limiters.uploads().capacity()).isBetween(threads / 2, threads - 16);
  }
}
