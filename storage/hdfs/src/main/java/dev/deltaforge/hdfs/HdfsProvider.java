package dev.deltaforge.hdfs;

import dev.deltaforge.store.io.Storage;
import dev.deltaforge.store.io.StorageProvider;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.HdfsConfiguration;

/** Opens {@code hdfs://} locations, as {@code HADOOP_CONF_DIR} describes them. */
public final class HdfsProvider implements StorageProvider {
  @Override
  public String scheme() {
    return "hdfs";
  }

  @Override
  public Storage connect(String location) {
    // Setting HADOOP_CONF_DIR: the folder with the settings for `hdfs://`.
    return new HdfsStorage(location, settingsIn(System.getenv("HADOOP_CONF_DIR")));
  }

  /** Takes what the folder lacks, or all if that is null, from the class path. */
  static Configuration settingsIn(String folder) {
    Configuration settings = defaults();
    for (String site : List.of("core-site.xml", "hdfs-site.xml")) {
      if (folder != null && new File(folder, site).isFile()) {
        settings.addResource(new Path(new File(withoutDots(folder), site).toURI()));
      } else {
        settings.addResource(site);
      }
    }
    return settings;
  }

  /** Hadoop would strike out {@code link/..} as text, and so read another folder. */
  private static File withoutDots(String folder) {
    try {
      return folder.contains("..") ? new File(folder).getCanonicalFile() : new File(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns Hadoop's defaults under ours. Resources that are added later win over both. */
  static Configuration defaults() {
    Properties ours = new Properties();
    try (InputStream in = HdfsProvider.class.getResourceAsStream("client.properties")) {
      ours.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Configuration layer = new Configuration(false);
    ours.stringPropertyNames().forEach(name -> layer.set(name, ours.getProperty(name)));
    Configuration settings = new HdfsConfiguration();
    settings.addResource(layer);
    return settings;
  }
}
