package dev.deltaforge.hdfs;

import java.util.List;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.net.DNSToSwitchMapping;

/**
 * Tells the launcher's NameNodes each DataNode's zone, by its name in the description. Hadoop's own
 * mappings go by address, which changes when a machine is replaced. It runs in the NameNode, and so
 * may use no other module.
 */
public final class ZoneMapping extends Configured implements DNSToSwitchMapping {
  /** Returns null if a host is unknown, as Hadoop asks. */
  @Override
  public List<String> resolve(List<String> hosts) {
    List<String> zones = hosts.stream().map(it -> getConf().get("deltaforge.zone." + it)).toList();
    return zones.contains(null) ? null : zones;
  }

  @Override
  public void reloadCachedMappings() {}

  @Override
  public void reloadCachedMappings(List<String> hosts) {}
}
