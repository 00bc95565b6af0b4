package dev.deltaforge.dist;

import static dev.deltaforge.dist.Product.JSON;
import static dev.deltaforge.dist.Product.system;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The container image, unpacked. It is built on an empty base, so that no registry is needed.
 *
 * @param config its entry point, user and so on
 */
record Image(Path root, JsonNode config) {
  static Image build(Path folder) throws Exception {
    Path root = Files.createDirectories(folder.resolve("root"));
    Path tar = folder.resolve("image.tar");
    system(
        "mvn",
        "-B",
        "-q",
        "--file=../image",
        "-Dmaven.repo.local=" + System.getProperty("repository"),
        "-Djib.disableUpdateChecks=true",
        "-Djib.from.image=scratch",
        "-Djib.applicationCache=" + folder.resolve("cache"),
        "-Djib.outputPaths.tar=" + tar,
        "process-resources",
        "jib:buildTar");
    system("tar", "xf", tar, "-C", folder);
    JsonNode manifest = JSON.readTree(folder.resolve("manifest.json").toFile()).get(0);
    for (JsonNode layer : manifest.get("Layers")) {
      system("tar", "xf", folder.resolve(layer.asText()), "-C", root);
    }
    Path config = folder.resolve(manifest.get("Config").asText());
    return new Image(root, JSON.readTree(config.toFile()).get("config"));
  }
}
