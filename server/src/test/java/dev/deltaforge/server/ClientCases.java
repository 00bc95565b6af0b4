package dev.deltaforge.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.deltaforge.api.input.Input;
import dev.deltaforge.client.Client;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What every client must do. A subclass for each says how to call it. */
abstract class ClientCases extends ServerCase {
  private static final String PROBLEM = "application/problem+json";

  Relay relay;
  Client direct;
  private Server server;

  record Item(long id, Optional<String> tag, Optional<Double> score) {}

  record Tagged(Optional<String> tag, long id) {}

  /** Makes the client that later calls use. It asks each server once. */
  abstract void connect(String urls);

  /** Returns the batch's input version. */
  abstract long submit(Path items, String id);

  abstract long submitBoth(Path items, Path documents, String id);

  /** Returns the version. */
  abstract long run();

  /** Returns the ids under a tag, which may be null, in any recent version. */
  abstract List<Long> idsTagged(String tag);

  /** Returns the ids in the first step of a follower of the items. */
  abstract List<Long> firstStep();

  @BeforeEach
  void start() throws IOException {
    rig.moreSteps =
        pipeline -> {
          var items = pipeline.input(Input.of("items", Item.class, "id"));
          pipeline.output("all", items, "id");
          pipeline.output(
              "tagged", items.map(Tagged.class, it -> new Tagged(it.tag(), it.id())), "tag");
        };
    server = rig.start();
    direct = Rig.client(server);
    relay = new Relay(server);
    connectToBoth();
  }

  @AfterEach
  void stopRelay() throws IOException {
    relay.close();
  }

  @Test
  void eachKeyFindsItsOwnRows() throws IOException {
    List<String> tags = Arrays.asList(null, "null", "\"null\"", "\"null", "", "a+b &c=%2F", "[1]");
    var lines = new StringBuilder();
    for (String tag : tags) {
      String json = tag == null ? "null" : '"' + tag.replace("\"", "\\\"") + '"';
      lines.append("{\"id\": %d, \"tag\": %s}\n".formatted(tags.indexOf(tag), json));
    }
    submit(file("a.jsonl", lines.toString()), "a");
    run();

    for (String tag : tags) {
      assertThat(idsTagged(tag)).as("%s", tag).containsExactly((long) tags.indexOf(tag));
    }
  }

  @Test
  void anAnswerThatIsCutAnywhereIsAskedForAgain() throws IOException {
    Path items = publishOne();
    for (int cut = 0; cut < 800; cut += 7) {
      int end = cut;
      for (String path : List.of("/changes", "/rows", "/batches/")) {
        relay.on(
            path,
            call -> {
              String answer = call.forward();
              call.send(answer.substring(0, Math.min(end, answer.length() - 1)));
            });
      }
      connectToBoth();
      assertThat(firstStep()).as("cut at %d", cut).containsExactly(1L);
      connectToBoth();
      assertThat(idsTagged("a")).containsExactly(1L);
      connectToBoth();
      assertThat(submit(items, "one")).isEqualTo(1);
    }
  }

  @Test
  void aStreamWhoseEndCannotBeToldFromACutIsNoStep() throws IOException {
    publishOne();
    relay.on(
        "/changes",
        call -> {
          String head = call.forward().split("\r\n\r\n", 2)[0];
          call.send(head.replaceAll("\r\n(Content-Length|\\w+-Encoding):.*", "") + "\r\n\r\n");
        });
    connect(relay.url());

    assertThatThrownBy(this::firstStep).isInstanceOf(DeltaForgeException.class);
  }

  @Test
  void aGatewaysErrorIsNoRefusal() throws IOException {
    Path items = publishOne();
    long batches = 1;
    for (String problem :
        List.of("{}", "[]", "{\"detail\": \"Late.\"}", "{\"detail\": \"Late.\", \"code\": 504}")) {
      relay.on(
          "/batches/",
          call -> {
            call.forward();
            call.answer(504, PROBLEM, problem);
          });
      String id = "b" + ++batches;
      connect(relay.url());
      assertRefused(ErrorCode.UNAVAILABLE, () -> submit(items, id));
      connectToBoth();
      assertThat(submit(items, id)).isEqualTo(batches);
    }
  }

  @Test
  void aGatewaysJsonIsNoAnswer() throws IOException {
    publishOne();
    for (String path : List.of("/runs", "/changes")) {
      relay.on(path, call -> call.answer(200, "application/json", "{\"status\": \"down\"}"));
    }
    connect(relay.url());

    assertRefused(ErrorCode.UNAVAILABLE, this::run);
    assertThatThrownBy(this::firstStep)
        .isInstanceOfSatisfying(
            DeltaForgeException.class, e -> assertThat(e.code()).isNotEqualTo(ErrorCode.EXPIRED));
  }

  @Test
  void onlyACircumstanceIsTriedAtAnotherServer() throws IOException {
    publishOne();
    for (ErrorCode code : ErrorCode.values()) {
      String problem =
          "{\"detail\": \"No.\", \"code\": \"%s\"}".formatted(code.name().toLowerCase(Locale.ROOT));
      boolean isPassing = code.blame() == ErrorCode.Blame.CIRCUMSTANCE;
      relay.on("/runs", call -> call.answer(isPassing ? 503 : 500, PROBLEM, problem));
      connectToBoth();
      if (isPassing) {
        assertThat(run()).isEqualTo(1);
      } else {
        assertRefused(code, this::run);
      }
    }
  }

  @Test
  void anArrivingAnswerIsASignOfLife() throws IOException {
    publishOne();
    relay.on("/healthz", call -> new CountDownLatch(1).await());
    relay.on(
        "/changes",
        call -> {
          String answer = call.forward();
          int slowFrom = answer.length() - 35;
          call.send(answer.substring(0, slowFrom));
          for (int i = slowFrom; i < answer.length(); i++) {
            Thread.sleep(200);
            call.send(answer.substring(i, i + 1));
          }
        });
    connect(relay.url() + "," + relay.url());

    assertThat(firstStep()).containsExactly(1L);
  }

  @Test
  void aMovingUploadIsASignOfLife() throws IOException {
    Path items = file("a.jsonl", ("{\"id\": 1" + " ".repeat(1 << 10) + "}\n").repeat(24 << 10));
    relay.on("/healthz", call -> new CountDownLatch(1).await());
    relay.on(
        "/batches/",
        call -> {
          var body = new ByteArrayOutputStream();
          for (int left = call.length(); left > 0; left -= 1 << 18) {
            Thread.sleep(80);
            body.write(call.in().readNBytes(Math.min(left, 1 << 18)));
          }
          call.send(call.forward(body.toByteArray()));
        });
    connect(relay.url() + "," + relay.url());

    assertThat(submit(items, "a")).isEqualTo(1);
  }

  @Test
  void aLongRunIsAskedAfterAndNotOrderedAgain() throws IOException {
    Rig.submit(direct, "a", "slow");
    var isHeld = new CountDownLatch(1);
    relay.on(
        "/healthz",
        call -> {
          String answer = call.forward();
          call.send(answer);
          if (answer.contains("DeltaForge-Holds: true")) {
            isHeld.countDown();
          }
        });
    rig.onMap = text -> awaitQuietly(isHeld);

    assertThat(run()).isEqualTo(1);
    assertThat(isHeld.getCount()).isZero();
    assertThat(relay.count("/runs")).isEqualTo(1);
  }

  @Test
  void aJointBatchNamesItselfAndIsStagedAgainIfAsked() throws IOException {
    Path items = file("a.jsonl", "{\"id\": 1}\n");
    Path documents = Files.write(folder.resolve("b.jsonl"), Rig.document("a", "b"));
    relay.on(
        "POST /v1/batches/",
        call -> {
          if (relay.count("POST /v1/batches/") > 1) {
            call.send(call.forward());
          } else {
            call.in().skipNBytes(call.length());
            call.answer(
                410, PROBLEM, "{\"code\": \"expired\", \"detail\": \"Send its files again.\"}");
          }
        });

    assertThat(submitBoth(items, documents, "joint")).isEqualTo(1);
    assertThat(relay.count("DeltaForge-Batch: joint")).isGreaterThanOrEqualTo(2);
    assertThat(submitBoth(items, documents, "joint")).isEqualTo(1);
  }

  @Test
  void aFileOfATableWithALogIsRefusedAlsoBehindALink() throws IOException {
    for (String log :
        List.of(
            "_delta_log/0.json",
            "_spark_metadata/0",
            ".hoodie/a",
            "data/.hoodie_partition_metadata",
            "metadata/v1.metadata.json")) {
      String table = "t" + log.hashCode();
      Path part = file(table + "/data/part.jsonl", "{\"id\": 1}\n");
      file(table + "/metadata/notes.json", "{}");
      submit(part, table);
      file(table + "/" + log, "{}");
      for (Path named :
          List.of(part, Files.createSymbolicLink(folder.resolve(table + ".jsonl"), part))) {
        assertRefused(ErrorCode.BAD_USAGE, () -> submit(named, "a"))
            .hasMessageContaining("whose log says");
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aFileThatIsStillOpenIsRefused() throws IOException {
    Path items = folder.resolve("a.jsonl");
    try (var writer = Files.newBufferedWriter(items)) {
      writer.append("{\"id\": 1}\n").flush();
      assertRefused(ErrorCode.BAD_USAGE, () -> submit(items, "a"));
    }
    assertThat(submit(items, "a")).isEqualTo(1);
  }

  Path publishOne() throws IOException {
    Path items = file("one.jsonl", "{\"id\": 1, \"tag\": \"a\"}\n");
    submit(items, "one");
    run();
    return items;
  }

  Path file(String name, String content) throws IOException {
    Path file = folder.resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, content);
  }

  private void connectToBoth() {
    connect(relay.url() + "," + server.url());
  }

  private static void awaitQuietly(CountDownLatch latch) {
    try {
      var unused = latch.await(40, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
