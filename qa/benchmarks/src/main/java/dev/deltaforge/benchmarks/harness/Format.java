package dev.deltaforge.benchmarks.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.examples.webindex.Crawler;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.GZIPInputStream;

/** Other ways for a crawler to send the pages of a batch in gzipped JSON Lines. */
public enum Format {
  /** A request and a response for each page, each in a gzip member of its own. */
  WARC(".warc.gz") {
    @Override
    void write(MappingIterator<JsonNode> lines, OutputStream file) throws IOException {
      // An archive without any record is refused, and a small batch has files without pages.
      member(file, withCarriageReturns(INFO.formatted(UUID.randomUUID())));
      while (lines.hasNext()) {
        JsonNode page = lines.next();
        String html = page.path("html").asText();
        // A reader takes a leading U+FEFF for the byte order mark, and drops it.
        byte[] body = (html.startsWith("\uFEFF") ? '\uFEFF' + html : html).getBytes(UTF_8);
        String status = page.has("html") ? "200 OK" : "404 Not Found";
        String request = "GET %s HTTP/1.1\nUser-Agent: benchmark\nAccept: text/html\n\n";
        String response =
            "HTTP/1.1 %s\nServer: nginx\nCache-Control: no-cache\nContent-Type: text/html; charset=utf-8\nContent-Length: %s\n\n";
        record(page, "request", request.formatted(page.get("url").asText()), new byte[0], file);
        record(page, "response", response.formatted(status, body.length), body, file);
      }
    }
  },

  /** The text and links of each page, for the job {@code webindex-text}. */
  TEXT(".jsonl.gz") {
    @Override
    void write(MappingIterator<JsonNode> lines, OutputStream file) throws IOException {
      try (OutputStream out = Compression.GZ.pack(file)) {
        while (lines.hasNext()) {
          JsonNode page = lines.next();
          String line =
              page.has("html")
                  ? Crawler.line(page.get("url").asText(), page.get("html").asText())
                  : page + "\n";
          out.write(line.getBytes(UTF_8));
        }
      }
    }
  };

  private static final ObjectReader LINES = new ObjectMapper().readerFor(JsonNode.class);

  private static final String INFO =
      """
      WARC/1.1
      WARC-Type: warcinfo
      WARC-Record-ID: <urn:uuid:%s>
      WARC-Date: 2027-01-01T00:00:00Z
      Content-Length: 0

      """;

  private final String suffix;

  Format(String suffix) {
    this.suffix = suffix;
  }

  abstract void write(MappingIterator<JsonNode> lines, OutputStream file) throws IOException;

  /** Writes uncompressed JSON Lines to a file of this format. */
  public void convert(byte[] lines, Path target) {
    convert(new ByteArrayInputStream(lines), target);
  }

  void convert(InputStream lines, Path target) {
    try (OutputStream out = Files.newOutputStream(target)) {
      write(LINES.readValues(lines), out);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + target + ".", e);
    }
  }

  void convert(Path source, Path folder) {
    Path target = folder.resolve(source.getFileName().toString().replace(".jsonl.gz", suffix));
    try (InputStream in = new GZIPInputStream(Files.newInputStream(source), 1 << 16);
        OutputStream out = Files.newOutputStream(target)) {
      write(LINES.readValues(in), out);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot convert %s to %s.".formatted(source, target), e);
    }
  }

  private static void record(JsonNode page, String type, String http, byte[] body, OutputStream out)
      throws IOException {
    String url = page.get("url").asText();
    String time = page.get("fetched_at").asText();
    byte[] head = withCarriageReturns(http);
    String header =
        """
        WARC/1.1
        WARC-Type: %s
        WARC-Record-ID: <urn:uuid:%s>
        WARC-Date: %s
        WARC-Target-URI: %s
        Content-Type: application/http; msgtype=%1$s
        Content-Length: %s

        """
            .formatted(
                type,
                UUID.nameUUIDFromBytes((type + time + url).getBytes(UTF_8)),
                time,
                url,
                head.length + body.length);
    member(out, withCarriageReturns(header), head, body);
  }

  private static void member(OutputStream out, byte[]... record) throws IOException {
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    try (OutputStream packed = Compression.GZ.pack(member)) {
      for (byte[] part : record) {
        packed.write(part);
      }
      packed.write(withCarriageReturns("\n\n"));
    }
    member.writeTo(out);
  }

  private static byte[] withCarriageReturns(String lines) {
    return lines.replace("\n", "\r\n").getBytes(UTF_8);
  }
}
