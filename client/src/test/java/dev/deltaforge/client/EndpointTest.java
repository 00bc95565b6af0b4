package dev.deltaforge.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class EndpointTest {
  @Test
  void anUnderscoreIsRefusedInAHostAndNotInAPath() {
    assertThatThrownBy(() -> Endpoint.parseUrl("http://server_1:8080"))
        .hasMessageContaining("underscore");
    assertThat(Endpoint.parseUrl("http://server-1:8080/a_b")).hasHost("server-1");
  }
}
