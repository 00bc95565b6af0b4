package dev.deltaforge.connect;

import dev.deltaforge.protocol.ConnectorSpec;

/**
 * Moves rows between the store and one other system. Any number of processes may run the same
 * connector at once, as when a frozen leader wakes, so its safety must rest on no lock.
 */
public interface Connector {
  /** Makes the connectors of one kind. */
  interface Factory {
    /**
     * Throws {@code BAD_USAGE} if this connector can never work. It does not ask the other system.
     */
    void check(ConnectorSpec spec);

    /** Returns a connector without reaching the other system. */
    Connector create(ConnectorConfig config);
  }

  /** Returns whether {@link #catchUp} may have work. Cheap enough to ask every second. */
  boolean seemsBehind();

  /**
   * Moves all that there was when the call began. One thread calls this at a time.
   *
   * @param order what the operator has asked for
   */
  void catchUp(SyncOrder order);

  /** Makes the work under way, and all later work, fail soon. Any thread may call this. */
  void stop();
}
