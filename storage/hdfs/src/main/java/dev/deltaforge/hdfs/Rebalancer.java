package dev.deltaforge.hdfs;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FsStatus;
import org.apache.hadoop.hdfs.HdfsConfiguration;

/**
 * Runs Hadoop's balancer until each DataNode is within a tenth of the mean. Its own command takes
 * no tolerance under 1% of a disk, and so would leave a new worker empty while the disks are large
 * for the store. It runs on the launcher's HDFS, and so may use no other module.
 */
public final class Rebalancer {
  private static final String BALANCER = "org.apache.hadoop.hdfs.server.balancer.Balancer";
  private static final double TOLERANCE = 0.1;

  private Rebalancer() {}

  public static void main(String[] unused) throws IOException, ReflectiveOperationException {
    Configuration settings = new HdfsConfiguration();
    FsStatus disks = FileSystem.get(settings).getStatus();
    Method parse = Class.forName(BALANCER + "$Cli").getDeclaredMethod("parse", String[].class);
    parse.setAccessible(true);
    Object parameters = parse.invoke(null, (Object) new String[0]);
    Field percent = parameters.getClass().getDeclaredField("threshold");
    percent.setAccessible(true);
    percent.setDouble(parameters, 100 * TOLERANCE * disks.getUsed() / disks.getCapacity());
    Method run =
        Class.forName(BALANCER)
            .getDeclaredMethod("run", Collection.class, parameters.getClass(), Configuration.class);
    run.setAccessible(true);
    List<?> services = List.of(FileSystem.getDefaultUri(settings));
    System.exit((int) run.invoke(null, services, parameters, settings));
  }
}
