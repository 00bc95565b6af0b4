package dev.deltaforge.cli;

import static dev.deltaforge.cli.Cli.json;
import static dev.deltaforge.cli.Cli.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Salvages random histories, sends again what is listed, and compares with the intact store. */
class RandomRestoresTest {
  private static final int STEPS = 24;

  @TempDir Path folder;

  /** The old store's versions, by the ids of their last batches. */
  private final Map<String, Long> versions = new TreeMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whatASalvageListsGivesTheOldStoresRecords(int seed) throws IOException {
    Random random = new Random(seed);
    Shop shop = new Shop(folder, (it, store) -> it.deploy(store, Shop.COLOURED));
    publish(shop.old, versions);
    Map<String, Long> restoredVersions = new HashMap<>();
    int backupAt = random.nextInt(STEPS / 2);
    for (int step = 0; step < STEPS; step++) {
      if (step == backupAt) {
        shop.backUp();
        restoredVersions.putAll(versions);
      }
      act(shop, "step" + step, random);
    }
    shop.submit(shop.old, "last", "a");
    Path intact = folder.resolve("intact");
    json("backup", shop.old, intact);
    Folders.damage(shop.old.resolve("logs/versions"));

    for (JsonNode batch : shop.salvage("--take-over").get("batches")) {
      publish(shop.restored, restoredVersions);
      String id = batch.get("id").asText();
      String kind = batch.get("kind").asText();
      String lines =
          batch.at("/files/items").asText(shop.batches.resolve(id + ".jsonl").toString());
      switch (kind) {
        case "changes" -> json("submit", shop.restored, lines, "--id", id);
        case "snapshot" ->
            json("submit", shop.restored, lines, "--id", id, "--snapshot", "--confirm");
        case "rollback" ->
            rollBack(shop.restored, restoredVersions.get(batch.get("returns_to").asText()), id);
        default -> json(kind, shop.restored, id.substring(0, 1), "--id", id);
      }
    }

    assertThat(outcome(shop.restored)).isEqualTo(outcome(intact));
  }

  /** A request that the store refuses, such as a needless release, is part of the history too. */
  private void act(Shop shop, String id, Random random) throws IOException {
    String key = Character.toString('a' + random.nextInt(5));
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> publish(shop.old, versions);
      case 3, 4 ->
          run(random.nextBoolean() ? "quarantine" : "release", shop.old, key, "--id", key + id);
      case 5 -> shop.submit(shop.old, id, "a b " + key, "--snapshot", "--confirm");
      case 6 ->
          rollBack(
              shop.old, List.copyOf(versions.values()).get(random.nextInt(versions.size())), id);
      default -> shop.submit(shop.old, id, key);
    }
  }

  private static void publish(Path store, Map<String, Long> versions) {
    long version = json("run", store).required("version").asLong();
    versions.put(json("batches", store).requiredAt("/batches/0/id").asText(), version);
  }

  private static void rollBack(Path store, long version, String id) {
    json("rollback", store, "--to", version, "--id", id, "--confirm");
  }

  private static List<Object> outcome(Path store) {
    json("run", store);
    return List.of(
        run("get", store, "large").lines(), json("quarantined", store).findValues("key"));
  }
}
