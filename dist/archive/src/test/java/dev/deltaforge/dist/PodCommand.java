package dev.deltaforge.dist;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a pod into a process of this machine, whose mounts are folders of its own. */
final class PodCommand {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\((\\w+)\\)");

  private final ControlPlane cluster;
  private final JsonNode pod;
  private final JsonNode container;
  private final String address;
  private final ProcessBuilder command = new ProcessBuilder();
  private final Map<String, String> variables = command.environment();

  /** What stands for each path or address that only a container could have. */
  private final Map<String, String> substitutes = new HashMap<>();

  PodCommand(ControlPlane cluster, JsonNode pod, String address) {
    this.cluster = cluster;
    this.pod = pod;
    this.address = address;
    container = pod.at("/spec/containers/0");
  }

  ProcessBuilder prepare(Image image, Path folder) throws Exception {
    substitutes.put("0.0.0.0", address);
    substitutes.put("/opt/deltaforge", image.root() + "/opt/deltaforge");
    mountVolumes(folder);
    setVariables();
    image.config().get("Entrypoint").forEach(word -> command.command().add(expand(word)));
    container.path("args").forEach(word -> command.command().add(expand(word)));
    return command.directory(Path.of(expand(image.config().get("WorkingDir"))).toFile());
  }

  private void mountVolumes(Path folder) throws Exception {
    for (JsonNode mount : container.get("volumeMounts")) {
      Path volume = Files.createDirectories(folder.resolve(mount.get("name").asText()));
      substitutes.put(mount.get("mountPath").asText(), volume.toString());
    }
    for (JsonNode volume : pod.at("/spec/volumes")) {
      if (volume.has("configMap")) {
        JsonNode map = cluster.get("configmap", volume.at("/configMap/name").asText());
        for (var file : map.get("data").properties()) {
          Path path = folder.resolve(volume.get("name").asText()).resolve(file.getKey());
          // A template's paths are those of other pods.
          boolean isTemplate = file.getKey().endsWith(".yaml");
          Files.writeString(path, isTemplate ? file.getValue().asText() : expand(file.getValue()));
        }
      }
    }
  }

  private void setVariables() throws Exception {
    variables.clear();
    variables.put("PATH", System.getenv("PATH"));
    variables.put("JAVA_HOME", System.getProperty("java.home"));
    variables.put(
        "JAVA_TOOL_OPTIONS",
        "-XX:ActiveProcessorCount=2 -XX:MaxRAM=2g -Djava.io.tmpdir=" + substitutes.get("/tmp"));
    // The usual place of a pod's token may hold that of a real cluster around this test.
    variables.put("KUBERNETES_AUTH_TRYSERVICEACCOUNT", "false");
    variables.put("KUBERNETES_TRYNAMESPACEPATH", "false");
    if (pod.at("/spec/automountServiceAccountToken").asBoolean(true)) {
      String token =
          cluster.kubectl("create", "token", pod.at("/spec/serviceAccountName").asText());
      variables.put("KUBECONFIG", cluster.configFor(token.strip()).toString());
    }
    for (JsonNode source : container.path("envFrom")) {
      JsonNode secret = cluster.get("secret", source.at("/secretRef/name").asText());
      for (var entry : secret.get("data").properties()) {
        byte[] value = Base64.getDecoder().decode(entry.getValue().asText());
        variables.put(entry.getKey(), new String(value, UTF_8));
      }
    }
    Map<String, String> fields =
        Map.of("status.podIP", address, "metadata.name", Kubelet.nameOf(pod));
    for (JsonNode variable : container.get("env")) {
      variables.put(
          variable.get("name").asText(),
          variable.has("valueFrom")
              ? fields.get(variable.at("/valueFrom/fieldRef/fieldPath").asText())
              : expand(variable.path("value")));
    }
  }

  private String expand(JsonNode text) {
    String any = String.join("|", substitutes.keySet().stream().map(Pattern::quote).toList());
    String local =
        Pattern.compile(any)
            .matcher(text.asText())
            .replaceAll(found -> Matcher.quoteReplacement(substitutes.get(found.group())));
    return VARIABLE
        .matcher(local)
        .replaceAll(
            it -> Matcher.quoteReplacement(variables.getOrDefault(it.group(1), it.group())));
  }
}
