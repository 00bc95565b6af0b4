package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.deltaforge.protocol.Headers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpHeaders;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.GZIPInputStream;

/** Fetches a table's changes. They go to a file first, so a reader gets all of them or none. */
record ChangeFeed(Failover servers, String table) {
  /** The lines that lead to the version with this id. Closing them deletes their file. */
  record Step(InputStream lines, String versionId) {
    /** Returns the version's id. */
    String copyTo(OutputStream out) throws IOException {
      try (lines) {
        lines.transferTo(out);
      }
      return versionId;
    }
  }

  Step between(long from, String fromId, long to) throws IOException {
    return under(List.of(), from, fromId, to);
  }

  Step under(List<String> key, long from, String fromId, long to) throws IOException {
    return fetch(request(from, fromId, to).withEach("key", key));
  }

  Step upserts(List<String> fields, long from, String fromId, long to) throws IOException {
    return fetch(
        request(from, fromId, to)
            .with("format", "upsert")
            .withEach("fields", fields)
            .withHeader("Accept-Encoding", "gzip"));
  }

  Step toCandidate(List<String> key) throws IOException {
    return fetch(new Request("GET", "/v1/tables/%s/candidate", table).withEach("key", key));
  }

  private Request request(long from, String fromId, long to) {
    return new Request("GET", "/v1/tables/%s/changes", table)
        .with("from", from)
        .with("from_id", fromId)
        .with("to", to);
  }

  private Step fetch(Request request) throws IOException {
    Path spool =
        Files.createTempFile(
            Path.of(System.getProperty("java.io.tmpdir")), "deltaforge-changes", ".jsonl");
    try {
      HttpHeaders headers = servers.downloadWithHeaders(request, spool, 0);
      InputStream saved = Files.newInputStream(spool, StandardOpenOption.DELETE_ON_CLOSE);
      boolean isPacked = headers.allValues("Content-Encoding").contains("gzip");
      return new Step(
          isPacked ? new GZIPInputStream(saved, 64 << 10) : saved,
          headers.firstValue(Headers.VERSION_ID).orElseThrow());
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(spool);
      throw e;
    }
  }

  /** Returns the id of version {@code to}. */
  String deliver(long from, String fromId, long to, Follower follower) {
    try {
      Step step = between(from, fromId, to);
      deliver(step.lines(), follower);
      return step.versionId();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void deliver(InputStream lines, Follower follower) throws IOException {
    try (MappingIterator<JsonNode> changes =
        WIRE.mapper().readerFor(JsonNode.class).readValues(lines)) {
      while (changes.hasNextValue()) {
        JsonNode change = changes.nextValue();
        if (change.path("op").asText().equals("+")) {
          follower.added(change.get("row"));
        } else {
          follower.removed(change.get("row"));
        }
      }
    }
  }
}
