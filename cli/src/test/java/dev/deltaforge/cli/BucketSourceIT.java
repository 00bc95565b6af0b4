package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static dev.deltaforge.cli.SourcesTest.lines;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.s3server.S3Server;
import dev.deltaforge.store.io.Storage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A source on a bucket, where a move is a copy and a deletion. */
class BucketSourceIT {
  @Test
  void repeatedContentIsTakenButAMovedOrCompressedFileIsNot(@TempDir Path folder)
      throws IOException {
    Path jar = folder.resolve("sizes.jar");
    Jars.sizes(jar, Shop.PLAIN);
    Path store = folder.resolve("store");
    json("init", store, "--pipeline", "com.example.Sizes", "--jar", jar, "--partitions", 2);
    try (Storage bucket = Storage.at(S3Server.shared().newLocation())) {
      json("source", "add", store, "in", "--from", bucket.location());
      for (int day = 0; day < 4; day++) {
        String item = "a=" + (1 + day % 2);
        bucket.putIfAbsent(day + "/part.jsonl", lines(item));
        json("source", "sync", store, "in");
        assertThat(SourcesTest.published(store)).isEqualTo(item);
      }

      bucket.putIfAbsent("2/part.jsonl.gz", SourcesTest.gzip(lines("a=1")));
      run("source", "sync", store, "in").failed(2, "2/part.jsonl.gz seems to be");
      json("source", "sync", store, "in", "--skip-changed");

      bucket.putIfAbsent("done/first.jsonl", lines("a=1"));
      bucket.delete(List.of("0/part.jsonl"));
      run("source", "sync", store, "in").failed(2, "first.jsonl seems to be", "0/part.jsonl");
      json("source", "sync", store, "in", "--skip-changed");
      assertThat(SourcesTest.published(store)).isEqualTo("a=2");
    }
  }
}
