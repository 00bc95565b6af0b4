package dev.deltaforge.dist;

import static dev.deltaforge.dist.TeamCluster.HOST;
import static dev.deltaforge.dist.TeamCluster.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.deltaforge.dist.Product.Outcome;
import dev.deltaforge.s3server.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Kubernetes' own etcd, API server, scheduler and controllers, on loopback, with one namespace. */
final class ControlPlane {
  static final String[] PROGRAMS = {
    "etcd", "kubectl", "kube-apiserver", "kube-scheduler", "kube-controller-manager", "helm"
  };

  final String url;
  private final Path folder;
  private final Path admin;
  private final TeamCluster team;

  /** Its processes end with {@code team}. */
  ControlPlane(TeamCluster team, Path folder) throws Exception {
    this.team = team;
    this.folder = Files.createDirectories(folder);
    int port = FreePorts.claim();
    url = "https://" + HOST + ":" + port;
    String token = UUID.randomUUID().toString();
    admin = configFor(token);
    Path key = newKey();
    start(
        "kube-apiserver",
        "--etcd-servers=" + startEtcd(),
        "--bind-address=" + HOST,
        "--advertise-address=" + HOST,
        "--endpoint-reconciler-type=none",
        "--secure-port=" + port,
        "--cert-dir=" + folder,
        "--token-auth-file=" + write(token + ",admin,admin,system:masters"),
        "--authorization-mode=RBAC",
        "--service-account-issuer=test",
        "--service-account-key-file=" + key,
        "--service-account-signing-key-file=" + key,
        "--service-cluster-ip-range=10.96.0.0/24",
        // This etcd is too old for that kind of watch.
        "--feature-gates=WatchList=false");
    await(() -> attempt("kubectl", "get", "--raw=/readyz").exitCode() == 0);
    String asAdmin = "--kubeconfig=" + admin;
    start("kube-scheduler", asAdmin, "--secure-port=0", "--leader-elect=false");
    start(
        "kube-controller-manager",
        asAdmin,
        "--secure-port=0",
        "--leader-elect=false",
        "--controllers=garbagecollector,serviceaccount,deployment,replicaset");
    kubectl("create", "namespace", "team");
    kubectl("label", "namespace", "team", "pod-security.kubernetes.io/enforce=restricted");
  }

  /** Returns what {@code KUBECONFIG} is to name for the holder of a token. */
  Path configFor(String token) throws IOException {
    return write(
        """
        apiVersion: v1
        kind: Config
        current-context: test
        clusters: [{name: test, cluster: {server: "%s", certificate-authority: "%s"}}]
        users: [{name: test, user: {token: "%s"}}]
        contexts: [{name: test, context: {cluster: test, user: test, namespace: team}}]
        """
            .formatted(url, folder.resolve("apiserver.crt"), token));
  }

  String kubectl(String... arguments) throws Exception {
    return attempt("kubectl", arguments).text();
  }

  /** Runs kubectl or helm as the cluster's admin. */
  Outcome attempt(String program, String... arguments) throws Exception {
    ProcessBuilder command = command(program, arguments);
    command.command().add("--kubeconfig=" + admin);
    return Product.outcomeOf(command, folder);
  }

  JsonNode get(String kind, String which) throws Exception {
    return Product.JSON.readTree(kubectl("get", kind, which, "--output=json"));
  }

  List<JsonNode> pods(String selector) throws Exception {
    JsonNode pods = get("pods", "--selector=" + selector).get("items");
    return StreamSupport.stream(pods.spliterator(), false).toList();
  }

  Path write(String text) throws IOException {
    return Files.writeString(Files.createTempFile(folder, "", ".yaml"), text);
  }

  private String startEtcd() throws IOException {
    String clients = "http://" + HOST + ":" + FreePorts.claim();
    String peers = "http://" + HOST + ":" + FreePorts.claim();
    start(
        "etcd",
        "--data-dir=" + folder.resolve("etcd"),
        "--listen-client-urls=" + clients,
        "--advertise-client-urls=" + clients,
        "--listen-peer-urls=" + peers,
        "--initial-advertise-peer-urls=" + peers,
        "--initial-cluster=default=" + peers);
    return clients;
  }

  private Path newKey() throws Exception {
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    String text = Base64.getMimeEncoder().encodeToString(key);
    return write("-----BEGIN %2$s-----\n%s\n-----END %2$s-----\n".formatted(text, "PRIVATE KEY"));
  }

  private void start(String program, String... arguments) throws IOException {
    team.start(program, command(program, arguments));
  }

  /** No variable is inherited, so that no program finds a real cluster around this test. */
  private ProcessBuilder command(String program, String... arguments) {
    ProcessBuilder command = new ProcessBuilder(program);
    Stream.of(arguments).forEach(command.command()::add);
    command.environment().clear();
    command.environment().put("HOME", folder.toString());
    return command;
  }
}
