package dev.deltaforge.client;

import static dev.deltaforge.protocol.json.Json.WIRE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/** Fetches a table's changes. They go to a file first, so a reader gets all of them or none. */
record ChangeFeed(Failover servers, String table) {
  InputStream between(long from, long to) throws IOException {
    Path spool =
        Files.createTempFile(
            Path.of(System.getProperty("java.io.tmpdir")), "deltaforge-changes", ".jsonl");
    try {
      var request = new Request("GET", "/v1/tables/%s/changes", table);
      long arrived = servers.download(request.with("from", from).with("to", to), spool, 0);
      if (checksumOf(spool) != arrived) {
        throw new DeltaForgeException(
            ErrorCode.UNAVAILABLE,
            "The changes were damaged in the temporary file %s. None were delivered. Ask again, or set another java.io.tmpdir."
                .formatted(spool));
      }
      return Files.newInputStream(spool, StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(spool);
      throw e;
    }
  }

  private static long checksumOf(Path file) throws IOException {
    try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return in.getChecksum().getValue();
    }
  }

  void deliver(long from, long to, Follower follower) {
    try (MappingIterator<JsonNode> changes =
        WIRE.mapper().readerFor(JsonNode.class).readValues(between(from, to))) {
      while (changes.hasNextValue()) {
        JsonNode change = changes.nextValue();
        if (change.path("op").asText().equals("+")) {
          follower.added(change.get("row"));
        } else {
          follower.removed(change.get("row"));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
