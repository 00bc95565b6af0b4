package dev.deltaforge.connect;

import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.protocol.ConnectorSpec;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives a connector its password only if the environment also names its URLs. Whoever may add a
 * connector could otherwise send the password to a host of their own.
 */
record PasswordGrant(ConnectorSpec spec, UnaryOperator<String> environment) {
  ConnectorConfig config() {
    return new ConnectorConfig(spec, isGranted() ? password() : null);
  }

  /** Adds to a failure that the password was withheld, if it was. */
  DeltaForgeException explain(DeltaForgeException failure) {
    if (isGranted() || password() == null) {
      return failure;
    }
    return new DeltaForgeException(
        failure.code(),
        "%s The password was not used. If it is meant for this %s, set %s='%s' beside it."
            .formatted(failure.getMessage(), spec.kind(), variable(), String.join(" ", urls())),
        failure);
  }

  private boolean isGranted() {
    String named = environment.apply(variable());
    return named != null
        && urls().stream().allMatch(url -> (" " + named.strip() + " ").contains(" " + url + " "));
  }

  /** An option may name a second server, such as the one that takes the login. */
  private List<String> urls() {
    return Stream.concat(
            Stream.of(spec.url()),
            spec.options().values().stream().filter(it -> it.matches("(?is)https?://.*")))
        .toList();
  }

  private String password() {
    return environment.apply(spec.passwordVariable());
  }

  private String variable() {
    return spec.passwordVariable() + "_FOR";
  }
}
