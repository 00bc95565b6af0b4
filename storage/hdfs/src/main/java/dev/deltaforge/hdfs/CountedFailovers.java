package dev.deltaforge.hdfs;

import java.net.URI;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider;
import org.apache.hadoop.hdfs.server.namenode.ha.HAProxyFactory;

/**
 * Talks to one NameNode at a time, and counts each failover. While the count stands still, all
 * calls go to the same NameNode. Hadoop makes these by reflection, so the count is the process's.
 */
public final class CountedFailovers<T> extends ConfiguredFailoverProxyProvider<T> {
  static final NameNodeHint HINT = new NameNodeHint();

  private static final AtomicLong COUNT = new AtomicLong();

  public CountedFailovers(
      Configuration settings, URI uri, Class<T> api, HAProxyFactory<T> factory) {
    super(settings, uri, api, factory);
  }

  static long count() {
    return COUNT.get();
  }

  @Override
  public synchronized ProxyInfo<T> getProxy() {
    ProxyInfo<T> plain = super.getProxy();
    if (!(plain.proxy instanceof ClientProtocol nameNode)) {
      return plain;
    }
    String name = plain.proxyInfo;
    ClientProtocol hinted = HINT.before(NameNodeGate.before(nameNode, name), name, this::named);
    return new ProxyInfo<>(getInterface().cast(JournalledBlocks.before(hinted)), name);
  }

  private synchronized Optional<ClientProtocol> named(String name) {
    return proxies.stream()
        .filter(it -> it.proxyInfo.equals(name))
        .findFirst()
        .map(it -> (ClientProtocol) createProxyIfNeeded(it).proxy);
  }

  @Override
  public void performFailover(T current) {
    COUNT.incrementAndGet();
    super.performFailover(current);
  }
}
