package dev.deltaforge.opensearch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.ConnectorSpec;
import java.io.IOException;
import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.http.Header;
import org.apache.http.HttpHost;
import org.apache.http.entity.ContentType;
import org.apache.http.impl.nio.reactor.IOReactorConfig;
import org.apache.http.message.BasicHeader;
import org.apache.http.nio.entity.NByteArrayEntity;
import org.apache.http.util.EntityUtils;
import org.opensearch.client.Request;
import org.opensearch.client.Response;
import org.opensearch.client.ResponseException;
import org.opensearch.client.RestClient;
import org.opensearch.client.RestClientBuilder;

/** Sends requests to a cluster, and reads its answers as JSON. */
final class SearchCluster implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  static final int NOT_FOUND = 404;
  static final int CONFLICT = 409;
  static final int BUSY = 429;

  private static final int CONNECT_MILLIS = 10_000;
  private static final int SILENCE_MILLIS = 120_000;

  /** An answer with any status. */
  record Answer(int status, String body) {}

  private final ConnectorSpec spec;
  private final RestClient client;

  /** The first node's user and path hold for all. */
  SearchCluster(List<URI> nodes, ConnectorConfig config) {
    spec = config.spec();
    RestClientBuilder builder =
        RestClient.builder(
                nodes.stream()
                    .map(it -> new HttpHost(it.getHost(), it.getPort(), it.getScheme()))
                    .toArray(HttpHost[]::new))
            .setRequestConfigCallback(
                it -> it.setConnectTimeout(CONNECT_MILLIS).setSocketTimeout(SILENCE_MILLIS))
            .setHttpClientConfigCallback(
                it ->
                    it.setDefaultIOReactorConfig(
                        IOReactorConfig.custom().setIoThreadCount(1).build()));
    URI first = nodes.get(0);
    if (first.getPath().length() > 1) {
      builder.setPathPrefix(first.getPath());
    }
    if (first.getUserInfo() != null) {
      byte[] login =
          (first.getUserInfo() + ":" + Objects.toString(config.password(), "")).getBytes(UTF_8);
      builder.setDefaultHeaders(
          new Header[] {
            new BasicHeader("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
          });
    }
    client = builder.build();
  }

  /** Sends a body of bytes as lines, and any other but null as JSON. */
  Answer send(String method, String path, Object body) throws IOException {
    var request = new Request(method, path);
    if (body instanceof byte[] lines) {
      request.setEntity(new NByteArrayEntity(lines, ContentType.create("application/x-ndjson")));
    } else if (body != null) {
      request.setJsonEntity(JSON.writeValueAsString(body));
    }
    Response response;
    try {
      response = client.performRequest(request);
    } catch (ResponseException e) {
      response = e.getResponse();
    } catch (IOException e) {
      throw new DeltaForgeException(
          ErrorCode.UNAVAILABLE,
          "The sink '%s' cannot reach OpenSearch: %s".formatted(spec.name(), e),
          e);
    }
    return new Answer(
        response.getStatusLine().getStatusCode(),
        response.getEntity() == null ? "" : EntityUtils.toString(response.getEntity(), UTF_8));
  }

  /** Returns the body of a request that must succeed. */
  JsonNode ask(String method, String path, Object body) throws IOException {
    return bodyOf(send(method, path, body));
  }

  /** Throws unless the answer is a success. */
  JsonNode bodyOf(Answer answer) throws IOException {
    if (answer.status() >= 300) {
      throw failure(answer);
    }
    return JSON.readTree(answer.body());
  }

  DeltaForgeException failure(Answer answer) {
    boolean lasts = Set.of(400, 401, 403, 413).contains(answer.status());
    String advice =
        answer.status() == 401
            ? " The URL names the user, and the password comes from %s."
                .formatted(spec.passwordVariable())
            : "";
    return new DeltaForgeException(
        lasts ? ErrorCode.BAD_USAGE : ErrorCode.UNAVAILABLE,
        "OpenSearch answered the sink '%s' with status %d: %.1000s%s"
            .formatted(spec.name(), answer.status(), answer.body(), advice));
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
