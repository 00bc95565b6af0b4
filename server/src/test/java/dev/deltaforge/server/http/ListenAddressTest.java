package dev.deltaforge.server.http;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.server.http.AccessCheck.Tokens;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ListenAddressTest {
  @Test
  void aNameWithAnUnderscoreAndNoAddressIsRefused() {
    // No name service is asked about a name in brackets.
    Optional<String> name = Optional.of("[server_1]");

    assertThatThrownBy(
            () -> new ListenAddress("127.0.0.1", 0, new Tokens(Map.of()), Optional.empty(), name))
        .hasMessageContaining("underscore");
  }
}
