package dev.deltaforge.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.protocol.Headers;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;

/** A request that is not yet addressed, and can be sent to any server any number of times. */
final class Request {
  /** A smaller upload costs a server less than the calls of an ingest process would. */
  private static final int LARGE_UPLOAD_BYTES = 64 << 10;

  private final String method;
  private final String path;
  private final StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
  private final Map<String, String> headers = new HashMap<>();
  private BodyPublisher body = BodyPublishers.noBody();
  private boolean isLargeUpload;

  /** Each {@code %s} in {@code path} stands for one of {@code segments}. */
  Request(String method, String path, Object... segments) {
    this.method = method;
    this.path = path.formatted(Arrays.stream(segments).map(Request::encode).toArray());
  }

  /** Adds a parameter, unless {@code value} is null. */
  Request with(String name, Object value) {
    if (value != null) {
      query.add(name + "=" + encode(value));
    }
    return this;
  }

  Request withEach(String name, List<String> values) {
    values.forEach(value -> with(name, value));
    return this;
  }

  /** Adds a header whose value is percent-encoded, unless {@code value} is null. */
  Request withHeader(String name, Object value) {
    if (value != null) {
      headers.put(name, encode(value));
    }
    return this;
  }

  Request sending(BodyPublisher content) {
    body = content;
    return this;
  }

  /** As {@link #sending}, for lines that an ingest process would take too. */
  Request uploading(BodyPublisher lines) {
    isLargeUpload = lines.contentLength() >= LARGE_UPLOAD_BYTES;
    return sending(lines);
  }

  /** Is called before a retry: an input's function may be what ended the last try. */
  void askForWholeLines() {
    if (!isRead()) {
      headers.put(Headers.WHOLE_LINES, "true");
    }
  }

  void withoutHeader(String name) {
    headers.remove(name);
  }

  long bodyBytes() {
    return body.contentLength();
  }

  boolean isLargeUpload() {
    return isLargeUpload;
  }

  int targetLength() {
    return path.length() + query.length();
  }

  boolean isRead() {
    return method.equals("GET");
  }

  HttpRequest.Builder to(URI server, UnaryOperator<BodyPublisher> watch) {
    var request =
        HttpRequest.newBuilder(URI.create(server + path + query)).method(method, watch.apply(body));
    headers.forEach(request::header);
    return request;
  }

  @Override
  public String toString() {
    return method + " " + path;
  }

  private static String encode(Object value) {
    String text = value.toString();
    // The encoder would send a question mark, and so another key or id.
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE,
          "'%.200s' has an unpaired surrogate, which UTF-8 cannot hold. Nothing was sent. In a table, that is U+FFFD."
              .formatted(text));
    }
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
