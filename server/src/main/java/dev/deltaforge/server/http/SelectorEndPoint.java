package dev.deltaforge.server.http;

import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.concurrent.Executor;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.io.SocketChannelEndPoint;
import org.eclipse.jetty.util.thread.Scheduler;

/** A socket that knows which thread watches it. Under load that thread is awake in any case. */
final class SelectorEndPoint extends SocketChannelEndPoint {
  private final ManagedSelector selector;

  SelectorEndPoint(
      SocketChannel channel, ManagedSelector selector, SelectionKey key, Scheduler timer) {
    super(channel, selector, key, timer);
    this.selector = selector;
  }

  /** Returns the thread of a connection that {@link HealingConnector} made. No task may wait. */
  static Executor threadOf(EndPoint peer) {
    if (peer instanceof EndPoint.Wrapper tls) {
      return threadOf(tls.unwrap());
    }
    ManagedSelector selector = ((SelectorEndPoint) peer).selector;
    return task -> selector.submit(unused -> task.run());
  }
}
