package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.deltaforge.store.Store;
import dev.deltaforge.store.Upload;
import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.model.SourceMove;
import dev.deltaforge.store.model.SourcePoint;
import dev.deltaforge.store.model.SourcePosition;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A watched folder beside other commands. The module of the connectors tests the order of its
 * files.
 */
class FolderCommandsTest extends SourceCase {

  @Test
  void aPartitionCanBeArchivedAfterItsFieldWasAddedOrDropped() throws IOException {
    setRepeats("skip");
    int size = 0;
    for (String fields : List.of(Shop.COLOURED, Shop.PLAIN)) {
      Path old = Files.createDirectory(drop.resolve("colour=" + size));
      Files.writeString(old.resolve("part.csv"), "id,size\na,%d\n".formatted(++size));
      synced(store);
      take(++size + ".jsonl", "a=" + size);
      Path jar = folder.resolve(size + ".jar");
      Jars.sizes(jar, fields);
      json("deploy", store, "--jar", jar);
      json("run", store);
      Files.move(old, Files.createDirectories(drop.resolve("done")).resolve(old.getFileName()));
      assertThat(synced(store)).isEqualTo("a=" + size);
    }
  }

  @Test
  void waitingFilesAndWarningsAreShown() throws IOException {
    Path jar = folder.resolve("coloured.jar");
    Jars.sizes(jar, Shop.COLOURED);
    json("deploy", store, "--jar", jar);
    Files.writeString(drop.resolve("plain.csv"), "id,size\na,1\n");
    write("b.jsonl.part", "b=1");
    try (OutputStream open = Files.newOutputStream(drop.resolve("c.jsonl"))) {
      open.write(lines("c=1"));
      for (Cli.Result shown : List.of(run("source", "sync", store, "in"), run("status", store))) {
        assertThat(shown.out())
            .contains("b.jsonl.part is named", "c.jsonl is open", "no column 'colour'");
      }
    }
    assertThat(run("source", "sync", store, "in").out()).doesNotContain("c.jsonl");
  }

  @Test
  void theMarksOfFormat6GoOnAndGiveTheirFilesPlaces() throws IOException {
    seconds = 100;
    take("new.jsonl", "a=1");
    seconds = 0;
    take("late.jsonl", "a=2");
    rewriteInFormat6();

    assertThat(sync(store).succeeded().json().at("/source/batches").asInt()).isEqualTo(2);
    seconds = 200;
    arrive("new.jsonl", "a=1");
    sync(store, "--skip", CHANGED).succeeded();
    take("next.jsonl", "b=3");
    assertThat(synced(store)).isEqualTo("a=2 b=3");
    sync(store, "--reload").failed(2, "are gone: new.jsonl as it was");
    sync(store, "--reload", MISSING).failed(2, "0.3.0", "--confirm missing --confirm overwrite");
    assertThat(synced(store, "--reload", MISSING, OVERWRITE)).isEqualTo("a=2 b=3");
  }

  private void rewriteInFormat6() {
    try (Store opened = Store.open(Storage.at(store.toString()));
        Upload upload = opened.upload()) {
      SourcePosition at = opened.sources().of("in").orElseThrow();
      var segments = marksInFormat6(opened, at);
      var point = new SourcePoint(at.point().step(), at.point().position(), false, null, null);
      upload.accept(
          new SourceMove(
                  "in",
                  at,
                  new SourcePosition("old", at.at(), "", at.input(), point, segments, null, null),
                  List.of(),
                  null)
              .alone("old"));
    }
  }
}
