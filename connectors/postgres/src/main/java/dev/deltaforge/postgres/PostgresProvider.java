package dev.deltaforge.postgres;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.connect.sink.Sink;
import dev.deltaforge.connect.sink.SinkProvider;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.ErrorCode;
import dev.deltaforge.errors.Usage;
import dev.deltaforge.protocol.ConnectorSpec;
import java.util.Set;
import java.util.regex.Pattern;
import org.postgresql.Driver;

/** Serves {@code jdbc:postgresql://HOST:PORT/DATABASE?user=USER}. */
public final class PostgresProvider implements SinkProvider {
  private static final String PREFIX = "prefix";
  private static final String INSTANTS = "instants";

  /** The driver makes an object of any class that such a parameter names, with any argument. */
  private static final Pattern NAMES_CODE =
      Pattern.compile("(?i).*(factory|classname|verifier|callback|executor)");

  private static final Set<String> DRIVERS_OWN =
      Set.of(
          "sslfactory=org.postgresql.ssl.DefaultJavaSSLFactory",
          "sslfactory=org.postgresql.ssl.LibPQFactory",
          "sslfactory=org.postgresql.ssl.NonValidatingFactory",
          "sslfactory=org.postgresql.ssl.SingleCertValidatingFactory",
          "sslhostnameverifier=org.postgresql.ssl.PGjdbcHostnameVerifier");

  @Override
  public String prefix() {
    return "jdbc:postgresql:";
  }

  @Override
  public Set<String> options() {
    return Set.of(PREFIX, INSTANTS);
  }

  @Override
  public void check(ConnectorSpec spec) {
    Usage.require(
        new Driver().acceptsURL(spec.url()) && !spec.url().matches("[^?]*@.*"),
        "Write the sink's URL as jdbc:postgresql://HOST:PORT/DATABASE?user=USER.");
    Usage.require(
        spec.options().getOrDefault(INSTANTS, "exact").matches("exact|cut"),
        "The option 'instants' is exact or cut.");
    Driver.parseURL(spec.url(), null)
        .forEach(
            (name, value) -> {
              if (NAMES_CODE.matcher(name.toString()).matches()
                  && !DRIVERS_OWN.contains(name + "=" + value)) {
                throw new DeltaForgeException(
                    ErrorCode.BAD_USAGE,
                    "The sink's URL may not have the parameter '%s', since no request may choose the code that a server runs. Add the sink without it."
                        .formatted(name));
              }
            });
  }

  @Override
  public Sink open(ConnectorConfig config, String owner) {
    // An earlier release may have saved the definition.
    check(config.spec());
    return new PostgresSink(
        new Database(config),
        owner,
        config.option(PREFIX).orElse(""),
        config.option(INSTANTS).filter("cut"::equals).isPresent());
  }
}
