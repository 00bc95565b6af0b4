package dev.deltaforge.dist;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * A crawl and a few changes to it.
 *
 * @param tables the rows and digests that {@code webindex} makes of both, without Spark
 */
record Crawl(Path build, Path changes, JsonNode tables) {
  static final String BROTLI_TEXT = "the information available in the world, ".repeat(3);

  static Crawl generate(Product product, Path folder) throws Exception {
    product.run("generate", "--pages=2000", "--loads=day", "--out", folder).json();
    Path build = folder.resolve("000-build");
    Path changes = folder.resolve("001-day");
    Path store = folder.resolve("store");
    init(product, store);
    product.run("submit", store, build).json();
    product.run("submit", store, changes).json();
    product.run("run", store).json();
    return new Crawl(build, changes, product.run("verify", store).json().get("tables"));
  }

  /** Writes a WARC file with one page, which says {@link #BROTLI_TEXT}. */
  static Path archiveWithBrotli(Path file) throws IOException {
    byte[] body =
        HexFormat.of()
            .parseHex(
                "1b9100881c076e4cc7662b37e2350fda1b9d12236b1fb6b63cb001078e291738ad7887"
                    + "58c5a4114fd0d91208a01dc5150b17");
    String response =
        "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Encoding: br\r\n\r\n"
            + new String(body, ISO_8859_1);
    String record =
        String.join(
            "\r\n",
            "WARC/1.1",
            "WARC-Type: response",
            "WARC-Target-URI: https://example.com/",
            "Content-Type: application/http; msgtype=response",
            "Content-Length: " + response.length(),
            "",
            response,
            "\r\n");
    return Files.writeString(file, record, ISO_8859_1);
  }

  static void init(Product product, Object store) throws Exception {
    product.run("init", store, "--pipeline=webindex", "--partitions=8").json();
  }
}
