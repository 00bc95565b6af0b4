package dev.deltaforge.engine.plan;

import dev.deltaforge.api.graph.Node;

/** The nodes that feed the one being planned. */
interface Upstream {
  /** Returns a node's flow, and plans the node if this is the first to ask. */
  <T> Flow<T> flowOf(Node<T> node);

  /** Sends the rows of the groups into a channel, routed by their key. */
  default <K, S> void feed(Node.Grouped<K, S> groups, Feeds.Value<S> value, int channel) {
    flowOf(groups.from()).into(Feeds.keyed(groups, value, channel), channel);
  }
}
