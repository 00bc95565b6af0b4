package dev.deltaforge.connect.deliver;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.deltaforge.connect.ConnectorConfig;
import dev.deltaforge.store.Signer;
import dev.deltaforge.store.Store;
import dev.deltaforge.store.io.Storage;
import java.io.Serializable;

/** An address as a task carries it. Only a process that can read the store learns its password. */
final class SealedAddress implements Serializable {
  private static final long serialVersionUID = 1;
  private static final String PURPOSE = "sink's password";

  /** Null in any process but the one that made this. */
  private final transient SinkAddress whole;

  private final SinkAddress bare;
  private final byte[] password;

  SealedAddress(SinkAddress address, Store store) {
    ConnectorConfig config = address.config();
    whole = address;
    bare = new SinkAddress(new ConnectorConfig(config.spec(), null), address.owner());
    password =
        config.password() == null
            ? null
            : new Signer(store.secret()).encrypt(PURPOSE, config.password().getBytes(UTF_8));
  }

  SinkAddress unseal(String location) {
    if (whole != null || password == null) {
      return whole != null ? whole : bare;
    }
    try (Store store = Store.open(Storage.at(location))) {
      byte[] plain = new Signer(store.secret()).decrypt(PURPOSE, password).orElseThrow();
      return new SinkAddress(
          new ConnectorConfig(bare.config().spec(), new String(plain, UTF_8)), bare.owner());
    }
  }
}
