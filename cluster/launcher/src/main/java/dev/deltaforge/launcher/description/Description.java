package dev.deltaforge.launcher.description;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What {@code cluster.toml} says. A part that the file leaves out is null, so that descriptions can
 * be laid over each other.
 *
 * @param store the name of the store's folder, at the top of HDFS; or {@code s3://BUCKET/PREFIX},
 *     for a cluster without HDFS
 * @param params as {@code init --param}
 * @param files as {@code init --file}
 * @param initOptions further arguments of {@code init}, such as {@code --secret=KEY}
 * @param onPoison as {@code serve --on-poison}
 * @param quarantineLimit as {@code serve --quarantine-limit}
 * @param serveOptions further arguments of {@code serve}
 * @param hosts for each role, the list of hosts that run it
 * @param zones for each zone or rack, the list of hosts that can fail together
 * @param settings for Spark or ZooKeeper if the name starts with theirs, and otherwise for Hadoop
 * @param jvm for each role, and for {@code executor}, further JVM options
 */
public record Description(
    String store,
    String pipeline,
    List<String> jars,
    @JsonInclude(value = Include.NON_EMPTY, content = Include.ALWAYS) Map<String, String> params,
    Map<String, String> files,
    List<String> initOptions,
    Integer partitions,
    String every,
    String onPoison,
    Integer quarantineLimit,
    List<String> serveOptions,
    Integer workerCores,
    Integer firstPort,
    Map<String, String> hosts,
    Map<String, String> settings,
    Map<String, String> jvm,
    Map<String, String> zones) {

  static final Description DEFAULTS =
      new Description(
          "store",
          "webindex",
          List.of(),
          Map.of(),
          Map.of(),
          List.of(),
          null,
          "30m",
          null,
          null,
          List.of(),
          1,
          9000,
          null,
          null,
          null,
          null);

  public Description {
    hosts = hosts == null ? Map.of() : hosts;
    settings = settings == null ? Map.of() : settings;
    zones = zones == null ? Map.of() : zones;
    jvm = jvm == null ? Map.of() : jvm;
  }

  /** Returns a description that says only where daemons run. */
  public static Description ofHosts(Integer firstPort, Map<String, String> hosts) {
    return new Description(
        null, null, null, null, null, null, null, null, null, null, null, null, firstPort, hosts,
        null, null, null);
  }

  /** Returns this description with the paths of the job's jars and files taken from a folder. */
  public Description withPathsFrom(Path folder) {
    Map<String, String> places = files == null ? null : new TreeMap<>(files);
    if (places != null) {
      places.replaceAll((name, path) -> folder.resolve(path).toString());
    }
    return with(
        ofPaths(
            jars == null ? null : jars.stream().map(jar -> folder.resolve(jar).toString()).toList(),
            places));
  }

  private static Description ofPaths(List<String> jars, Map<String, String> files) {
    return new Description(
        null, null, jars, null, files, null, null, null, null, null, null, null, null, null, null,
        null, null);
  }

  /** Returns a description that says only how daemons are tuned. */
  public static Description ofTuning(Map<String, String> settings, Map<String, String> jvm) {
    return new Description(
        null, null, null, null, null, null, null, null, null, null, null, null, null, null,
        settings, jvm, null);
  }

  /** Returns a description that says only which hosts are in each zone. */
  public static Description ofZones(Map<String, String> zones) {
    return new Description(
        null, null, null, null, null, null, null, null, null, null, null, null, null, null, null,
        null, zones);
  }

  /** Returns this description with all that {@code changes} says. */
  public Description with(Description changes) {
    return new Description(
        last(store, changes.store),
        last(pipeline, changes.pipeline),
        last(jars, changes.jars),
        last(params, changes.params),
        last(files, changes.files),
        last(initOptions, changes.initOptions),
        last(partitions, changes.partitions),
        last(every, changes.every),
        last(onPoison, changes.onPoison),
        last(quarantineLimit, changes.quarantineLimit),
        last(serveOptions, changes.serveOptions),
        last(workerCores, changes.workerCores),
        last(firstPort, changes.firstPort),
        merged(hosts, changes.hosts),
        merged(settings, changes.settings),
        merged(jvm, changes.jvm),
        merged(zones, changes.zones));
  }

  private static <T> T last(T old, T changed) {
    return changed == null ? old : changed;
  }

  private static Map<String, String> merged(Map<String, String> old, Map<String, String> changed) {
    Map<String, String> merged = new TreeMap<>(old);
    merged.putAll(changed);
    return merged;
  }
}
