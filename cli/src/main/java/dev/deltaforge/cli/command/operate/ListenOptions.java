package dev.deltaforge.cli.command.operate;

import dev.deltaforge.server.http.AccessCheck.Tokens;
import dev.deltaforge.server.http.ListenAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Where a server or an ingest process listens. */
final class ListenOptions {
  @Option(names = "--port", paramLabel = "P", description = "Default: 8080. 0 takes a free one.")
  int port = 8080;

  @Option(names = "--host", paramLabel = "H", description = "Default: 127.0.0.1.")
  String host = "127.0.0.1";

  @Option(
      names = "--advertise",
      paramLabel = "H",
      description = "Where others call it. Default: --host, or for 0.0.0.0 the machine's name.")
  Optional<String> advertised;

  @Option(
      names = "--tls-keystore",
      paramLabel = "FILE",
      description = "Speak HTTPS, with the key in this PKCS #12 file.")
  Optional<Path> keystore;

  /** Takes the tokens and the keystore's password from the environment. */
  ListenAddress address() {
    Map<String, String> environment = System.getenv();
    // Setting DELTAFORGE_TLS_PASSWORD: opens the file of `--tls-keystore`.
    String password = environment.getOrDefault("DELTAFORGE_TLS_PASSWORD", "");
    return new ListenAddress(
        host,
        port,
        new Tokens(environment),
        keystore.map(file -> new ListenAddress.Tls(file, password)),
        advertised);
  }
}
