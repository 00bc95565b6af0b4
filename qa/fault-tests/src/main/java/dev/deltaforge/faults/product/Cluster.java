package dev.deltaforge.faults.product;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What {@code cluster up} starts: each daemon a process of this machine. */
public final class Cluster implements Deployment {
  public static final int WORKERS = 3;

  private static final Pattern BLOCK = Pattern.compile("blk_\\d+");
  private static final Duration PROBE = Duration.ofSeconds(5);

  private List<String> poisonOptions = List.of();
  private List<String> storeOptions = List.of();
  private List<String> zoneOptions = List.of();
  private final Cli cli;
  private final Path folder;
  private final Shape shape;
  private final List<String> settings;
  private final Http http = new Http(null);
  private List<String> jobOptions = List.of();
  private double failingShare;
  private volatile JsonNode status;

  /** The options of {@code cluster up} and {@code serve} that have these names. */
  public record Shape(int workers, int partitions, String every, int keep) {}

  /** Describes the usual small cluster, with further settings given as {@code NAME=VALUE}. */
  public Cluster(Cli cli, Path folder, String... settings) {
    this(cli, folder, new Shape(WORKERS, PARTITIONS, "now", KEPT_VERSIONS), List.of(settings));
  }

  public Cluster(Cli cli, Path folder, Shape shape, List<String> settings) {
    this.cli = cli;
    this.folder = folder;
    this.shape = shape;
    this.settings = settings;
  }

  /** Keeps the store at this URL, and starts no HDFS. Call it first. */
  public void storeOnS3(String url) {
    storeOptions = List.of("--store=" + url);
  }

  /** Spreads the machines over zones, and returns false if the release has none. Call it first. */
  public boolean useZones(int count) {
    boolean hasZones = cli.attempt("cluster", "up", "--help").output().contains("--zones");
    zoneOptions = hasZones ? List.of("--zones=" + count) : List.of();
    return hasZones;
  }

  /** Gives the job a parameter, as {@code NAME=VALUE}. Call it first. */
  public void defineJobWith(String parameter) {
    jobOptions = List.of("--param=" + parameter);
  }

  /** Has this share of task attempts fail, under each server that starts from now on. */
  public void failTasks(double share) {
    failingShare = share;
  }

  @Override
  public void quarantineAbove(String budget) {
    poisonOptions = List.of("--on-poison=quarantine", "--record-budget=" + budget);
  }

  @Override
  public void start(Map<String, String> environment) {
    List<Object> up = new ArrayList<>(List.of("cluster", "up", folder, "--wait", 240));
    up.addAll(List.of("--workers", shape.workers(), "--partitions", shape.partitions()));
    up.addAll(List.of("--every", shape.every(), "--serve-option=--keep=" + shape.keep()));
    settings.forEach(setting -> up.add("--set=" + setting));
    up.add("--set=spark.deltaforge.faults.fail=" + failingShare);
    up.addAll(poisonOptions);
    up.addAll(storeOptions);
    up.addAll(jobOptions);
    up.addAll(zoneOptions);
    status = cli.with(environment).json(up.toArray());
  }

  @Override
  public List<String> servers() {
    return status.required("servers").valueStream().map(JsonNode::asText).toList();
  }

  @Override
  public StoreAccess access() {
    Map<String, String> variables = new HashMap<>();
    cli.json("cluster", "env", folder)
        .forEachEntry((name, value) -> variables.put(name, value.asText()));
    return new StoreAccess(cli.with(variables), variables.get("DELTAFORGE_STORE"));
  }

  @Override
  public List<Daemon> daemons() {
    return status.required("processes").valueStream().map(Cluster::daemon).toList();
  }

  @Override
  public List<Path> stateFiles() {
    Set<String> blocks =
        Stream.of(askActiveNameNode("/fsck?ugi=test&path=/store&files=1&blocks=1").split("\n(?=/)"))
            .filter(file -> file.lines().findFirst().orElse("").contains("/state/"))
            .flatMap(file -> BLOCK.matcher(file).results().map(MatchResult::group))
            .collect(Collectors.toSet());
    return daemons().stream()
        .filter(daemon -> daemon.role().equals("datanode"))
        .flatMap(daemon -> Folders.files(daemon.folder()).stream())
        .filter(file -> blocks.contains(file.getFileName().toString()))
        .toList();
  }

  /** Returns whether HDFS has made good every lost replica, and so can afford to lose two more. */
  public boolean isFullyReplicated() {
    String metrics = askActiveNameNode("/jmx?qry=Hadoop:service=NameNode,name=FSNamesystem");
    return Stream.of("LowRedundancyBlocks", "PendingReconstructionBlocks")
        .allMatch(name -> metrics.contains("\"" + name + "\" : 0,"));
  }

  public int liveWorkers(Daemon master) {
    return http.get(master.url(), "/json/", Http.PATIENT).json().required("aliveworkers").asInt();
  }

  @Override
  public void close() {
    cli.attempt("cluster", "down", folder).output();
  }

  private String askActiveNameNode(String path) {
    return daemons().stream()
        .filter(daemon -> daemon.role().equals("namenode"))
        .filter(daemon -> http.get(daemon.url(), "/isActive", PROBE).isOk())
        .map(daemon -> http.get(daemon.url(), path, PROBE).body())
        .findFirst()
        .orElse("");
  }

  private static Daemon daemon(JsonNode process) {
    return new Daemon(
        process.required("name").asText(),
        process.required("role").asText(),
        process.path("state").asText(),
        process.required("pid").asLong(),
        Path.of(process.path("folder").asText("/nowhere")),
        "http://" + process.path("host").asText() + ":" + process.at("/ports/http").asInt());
  }
}
