package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static dev.deltaforge.cli.SourceCase.lines;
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
  void onlyAFileWithTheWholeContentOfATakenOneStopsTheSource(@TempDir Path folder)
      throws IOException {
    Path jar = folder.resolve("sizes.jar");
    Jars.sizes(jar, Shop.PLAIN);
    Path store = folder.resolve("store");
    json("init", store, "--pipeline", "com.example.Sizes", "--jar", jar, "--partitions", 2);
    try (Storage bucket = Storage.at(S3Server.shared().newLocation())) {
      json("source", "add", store, "in", "--from", bucket.location(), "--option=sorted_names=true");
      String start = "b=1 ".repeat(1000);
      bucket.putIfAbsent("0.jsonl", lines(start + "a=1"));
      json("source", "sync", store, "in");
      bucket.delete(List.of("0.jsonl"));
      bucket.putIfAbsent("1.jsonl", lines(start + "a=2"));
      bucket.putIfAbsent("2.jsonl", lines("a=3"));
      json("source", "sync", store, "in");

      bucket.putIfAbsent("done/1.jsonl", lines(start + "a=2"));
      run("source", "sync", store, "in").failed(2, "done/1.jsonl has the same content");
      json("source", "sync", store, "in", "--skip", "--confirm=changed");

      bucket.putIfAbsent("first.jsonl.gz", SourceCase.gzip(lines(start + "a=1")));
      run("source", "sync", store, "in").failed(2, "first.jsonl.gz has the same", "0.jsonl");
      json("source", "sync", store, "in", "--skip", "--confirm=changed");
      assertThat(SourceCase.published(store)).isEqualTo("a=3 b=1");
    }
  }
}
