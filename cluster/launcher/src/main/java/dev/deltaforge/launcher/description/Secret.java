package dev.deltaforge.launcher.description;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.errors.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The one secret of a cluster. Every password is derived from it, and none reveals another. */
public final class Secret {
  private static final int BYTES = 32;

  private final String text;

  private Secret(String text) {
    this.text = text;
  }

  /** Returns where the secret of the cluster described in {@code description} is kept. */
  public static Path beside(Path description) {
    return description.resolveSibling("cluster.secret");
  }

  public static Secret generate() {
    byte[] random = new byte[BYTES];
    new SecureRandom().nextBytes(random);
    return new Secret(HexFormat.of().formatHex(random));
  }

  public static Secret read(Path file) throws IOException {
    String text = Files.exists(file) ? Files.readString(file).strip() : "";
    Usage.require(
        text.length() >= BYTES,
        """
          The cluster's secret %s is missing or too short. Nothing was started.
          'cluster new' makes one. Copy it to every machine, beside the description."""
            .formatted(file));
    return new Secret(text);
  }

  public void write(Path file) throws IOException {
    DiskFiles.writeDurably(file, text + "\n");
  }

  public String password(String purpose) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(text.getBytes(UTF_8), mac.getAlgorithm()));
      return HexFormat.of().formatHex(mac.doFinal(purpose.getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has HMAC-SHA256", e);
    }
  }
}
