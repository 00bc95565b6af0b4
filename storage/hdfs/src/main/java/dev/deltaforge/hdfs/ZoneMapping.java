package dev.deltaforge.hdfs;

import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Properties;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.net.DNSToSwitchMapping;

/**
 * Tells the launcher's NameNodes each DataNode's zone, by its name in the description. Hadoop's own
 * mappings go by address, which changes when a machine is replaced. It runs in the NameNode, and so
 * may use no other module.
 */
public final class ZoneMapping extends Configured implements DNSToSwitchMapping {
  private final Properties zoneByHost = new Properties();
  private long readAt;

  /** Returns null if a host is unknown, as Hadoop asks. The file grows as workers are added. */
  @Override
  public synchronized List<String> resolve(List<String> hosts) {
    File file = new File(getConf().get("deltaforge.zones"));
    long modified = file.lastModified();
    if (modified != readAt) {
      try (InputStream in = new FileInputStream(file)) {
        zoneByHost.load(in);
        readAt = modified;
      } catch (IOException lostScratchFolder) {
        // The hosts that are known stay so, and the launcher writes the file again.
      }
    }
    List<String> zones = hosts.stream().map(zoneByHost::getProperty).toList();
    return zones.contains(null) ? null : zones;
  }

  @Override
  public void reloadCachedMappings() {}

  @Override
  public void reloadCachedMappings(List<String> hosts) {}
}
