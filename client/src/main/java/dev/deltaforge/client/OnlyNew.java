package dev.deltaforge.client;

import static dev.deltaforge.store.json.Json.WIRE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.luben.zstd.ZstdOutputStream;
import dev.deltaforge.store.error.ErrorCode;
import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * Sends one batch without the records that the store has, as {@code docs/only-new.md} describes.
 * The last try omits nothing, so it is accepted whatever other writers do.
 */
record OnlyNew(Failover servers, NewBatch batch, List<LineSource> sources) {
  private static final System.Logger LOG = System.getLogger(OnlyNew.class.getName());
  private static final int TRIES_WITH_OMISSIONS = 8;
  private static final HexFormat HEX = HexFormat.of();
  private static final byte[] NO_HANDLE = new byte[RecordHasher.HANDLE];

  /**
   * Returns nothing if the batch should be submitted in the ordinary way, which is safe under the
   * same id. That includes a bad batch, since only then can the server name the file and the line.
   */
  Optional<Accepted> trySubmit(Path cacheFolder) {
    Optional<RecordHasher.Input> input = describeInput();
    if (input.isEmpty()) {
      return Optional.empty();
    }
    try (TagCache cache = TagCache.open(cacheFolder, batch.input())) {
      return Optional.of(submit(input.get(), cache));
    } catch (IOException e) {
      LOG.log(System.Logger.Level.WARNING, "Sending every record, because of {0}", e.toString());
      return Optional.empty();
    } catch (Refusal refusal) {
      // During an upgrade, the request may have failed over to a server without this route.
      if (refusal.code() != ErrorCode.BAD_INPUT && refusal.code() != ErrorCode.NOT_FOUND) {
        throw refusal;
      }
      return Optional.empty();
    }
  }

  /** A server of release 0.1 gives only the names of its inputs. */
  private Optional<RecordHasher.Input> describeInput() {
    record Inputs(List<RecordHasher.Input> inputs) {}
    return servers.ask(new Request("GET", "/v1/inputs"), Inputs.class).inputs().stream()
        .filter(input -> input.name().equals(batch.input()) && input.format() != null)
        .findAny();
  }

  private Accepted submit(RecordHasher.Input input, TagCache cache) throws IOException {
    RecordHasher hasher = new RecordHasher(input, cache.salt());
    boolean sendAll = false;
    for (int tries = 0; ; tries++) {
      boolean omitting = !sendAll && tries < TRIES_WITH_OMISSIONS;
      try (Scratch body = Scratch.create();
          Scratch answer = Scratch.create()) {
        write(hasher, omitting ? cache : null, body.path());
        Request request = Uploads.request("PUT", batch, "/only-new").with("format", input.format());
        servers.download(request.sending(BodyPublishers.ofFile(body.path())), answer.path(), 0);
        JsonNode outcome = read(answer.path(), cache);
        if (outcome.has("input_version")) {
          return WIRE.mapper().treeToValue(outcome, Accepted.class);
        } else if (!omitting) {
          throw new IOException("an answer that asks for more than everything");
        }
        sendAll = outcome.path("send_all").asBoolean();
      }
    }
  }

  /** Writes each line after its label. Omits nothing if the cache is null. */
  private void write(RecordHasher hasher, TagCache cache, Path file) throws IOException {
    try (OutputStream raw = Files.newOutputStream(file);
        OutputStream out = new BufferedOutputStream(new ZstdOutputStream(raw, 1), 64 << 10)) {
      for (LineSource source : sources) {
        source.forEachLine(
            (line, from, to) -> {
              if (isBlank(line, from, to)) {
                return;
              }
              byte[] handle = hasher.handleOf(line, from, to);
              byte[] tag = handle == null || cache == null ? null : cache.find(handle);
              String label = HEX.formatHex(handle == null ? NO_HANDLE : handle);
              if (tag == null) {
                out.write((label + " ").getBytes(US_ASCII));
                out.write(line, from, to - from);
              } else {
                out.write((label + HEX.formatHex(tag) + " ").getBytes(US_ASCII));
                hasher.writeStub(out);
              }
              out.write('\n');
            });
      }
    }
  }

  /** Returns the answer's first line, and applies the others to the cache if it can. */
  private static JsonNode read(Path answer, TagCache cache) throws IOException {
    try (BufferedReader lines = Files.newBufferedReader(answer)) {
      JsonNode outcome = WIRE.mapper().readTree(lines.readLine());
      try {
        cache.update(lines);
      } catch (IOException e) {
        LOG.log(System.Logger.Level.WARNING, "Cannot update the cache: {0}", e.toString());
      }
      return outcome;
    }
  }

  private static boolean isBlank(byte[] line, int from, int to) {
    while (line[from] == ' ' || line[from] == '\t' || line[from] == '\r') {
      from++;
    }
    return from == to;
  }

  private record Scratch(Path path) implements AutoCloseable {
    static Scratch create() throws IOException {
      return new Scratch(Files.createTempFile("deltaforge-", ".only-new"));
    }

    @Override
    public void close() throws IOException {
      Files.deleteIfExists(path);
    }
  }
}
